# 2111: `returned` restores nothing for an unnamed credit that was dismissed earlier, while its invoice has no total

- **Status:** open.
- **Found by:** a model, while it fixed [2110](2110.md).
- **Symptom:** An export without totals has deducted a credit that names no invoice. It is dismissed, and later returned. `returned` leaves the debt too
  low, unless an export with totals precedes the decision. The debit's message says so. A later export is refused as a conflict.
- **Cause:** The node has the same inputs if that credit has paid an invoice that was never posted. Its return reopens that invoice,
  which the next export posts in full.
- **Fix:** None. To restore it would count the debt twice in the second case, which the message of an unnamed credit itself recommends to dismiss. To
  open the credit again would break the promise that a decision is final. A further resolution for the debit would be needed.
- **Test:** `restores_a_dismissed_unnamed_payment_without_any_total`, expected to fail.
- **Cost:** None.
