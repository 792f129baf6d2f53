# An open credit held nothing behind this firm's other holds

- **Status:** fixed. It was a remaining case of [345](345.md).
- **Found by:** the fifth independent test of payments and imports, by a model.
- **Symptom:** The only invoice was held by the owner or an import when an unnamed credit arrived. The release of that hold set
  the paid invoice off.
- **Cause:** The credit's hold never overlapped this firm's other holds.
- **Fix:** What no other debt covers overlaps them. A new invoice still gets its hold at once. With a peer before 0.4.0 the ledger
  allows no overlap, so the hold follows the release at the next review, and that peer can set the invoice off in between. That is
  [207](207.md) for a credit in place of an import. It has no test of its own, because a node of this tree cannot offer ledger version 3.
- **Test:** `sets_off_no_invoice_of_an_open_credit_after_the_release_of_an_own_dispute`.
- **Cost:** One more hold in that case.
