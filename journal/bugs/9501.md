# 9501: A change of terms or a statement that waits for holders stops invoices

- **Status:** open. It is the remainder of [7751](7751.md).
- **Found by:** a second reading (by a model).
- **Symptom:** A firm restarts with a queued change of terms or statement, while two of its three holders are off. Changed set-off terms or a closure then stop its own invoices to that connected peer, any change of terms stops the peer's documents, and a statement stops imported invoices. That lasts until a holder returns or is replaced, or the owner confirms the item `unconfirmed_documents`.
- **Cause:** The node cannot tell whether a lost run has withdrawn the waiting document, and [that document decides the later ones](../ended-documents.md#passing-the-waiting-documents).
- **Fixed in part:** An own invoice passes waiting limits if it fits the lowest of them together with the waiting invoices.
- **Not fixed:** Other documents could pass if they have the same result with and without the waiting one. For the peer's documents that needs the waiting terms on the wire, where `Precedence` has only their position. A statement would have to spare the invoices that were submitted after it.
- **Considered:** The peer's documents could pass a waiting `granted_limit`, which decides only the split of its credits into `over_limit`. That gives up the documented precedence of terms after each restart, and was not built.
- **Test:** `waiting_terms_and_statements_stop_no_invoice_for_days` has the three cases, and is expected to fail.
