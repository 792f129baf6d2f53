# 721: Two invoices showed as credited by one credit note

**Status:** fixed

**Found by:** the independent test of the page, a model

**Symptom:** A credit note named an invoice that was set off, and its credit paid the next one. Both showed "Credited", and
the note's history named only the second. The form said that a note without an invoice stays as credit.

**Cause:** The books counted every allocation of a credit note as a correction, and recorded the correction of a settled part
only at the invoice.

**Fix:** Only the named invoice counts as credited, and the other as paid. The note's history has both. The form says that
the oldest due invoices come first.

**Test:** In `crates/node/web/tests`, `states.test.js`: "shows only the invoice that a credit note names as credited, and
both in its history", "says that a credit note without an invoice pays the oldest due". The browser tests failed with the
binary of 0.3.0.

**Cost:** One more read of the ledger when old credit pays a later invoice; not measured.
