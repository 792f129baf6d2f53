# 282: One credit explains a difference in each of two exports

- **Status:** open.
- **Found by:** the model test of payments and imports, written by a model (seeds: 300076).
- **Symptom:** A credit note without an invoice lies on one invoice, and an export shows that it has paid another. The next export
  lacks that one, and shows further credit on the first. The credit note is taken for a part of that, so 200 too much is
  clearable.
- **Cause:** No note says that the credit has explained an invoice. This is from reading the code; no fix has confirmed it.
- **Fix:** Not tried. An export with `--complete` or with the paid invoices compares both.
- **Test:** `counts_credit_once_over_two_exports`, expected to fail.
- **Cost:** None.
