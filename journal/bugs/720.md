# 720: A document was saved without a notice after "Withdrawn"

**Status:** fixed

**Found by:** the independent test of the page, a model

**Symptom:** After Withdraw anyway with a paused peer, the page said "Withdrawn". The invoice was saved later, and nothing
said so.

**Cause:** The page had one message for both kinds of withdrawal, and the node did not remember which document it had
withdrawn.

**Fix:** The page warns that the document may still be saved. The node keeps forced withdrawals in `contacts.json`, and lists
one whose document is in the log as the attention item `withdrawn_document_saved`.

**Test:** In `crates/node/web/tests`, `receipts.test.js`: "lists a withdrawn invoice that the other firm had saved". The browser tests failed with the binary of 0.3.0.

**Cost:** The item also appears if the same document is issued again on purpose, and stays for 30 days.
