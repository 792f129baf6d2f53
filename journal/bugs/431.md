# A credit note with the means of payment `Offset` was refused

**Status:** fixed.

**Found by:** the second independent test of payments and imports (a model).

**Symptom:** It was refused, and as it named no invoice nothing was held, so the credited debt was set off.

**Cause:** Credit notes were checked against the means by which a customer pays. Only a refused credit note that named an invoice
held anything.

**Fix:** The words for an offset are accepted for credit notes. An unknown word still stops the row, because it may be a refund.
An unclear credit note without an invoice now holds its amount of the open invoices.

**Test:** `posts_or_holds_a_credit_note_with_a_means_of_payment`, which failed before.

**Cost:** Such a hold ends by a credit that names its invoice, or by `--release`. As for a credit note that names its invoice, an
import's existing hold on that invoice counts toward it.
