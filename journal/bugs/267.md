# 267: A credit note shrinks an announcement without invoices

- **Status:** open.
- **Found by:** the model test of payments and imports, written by a model (seeds: 201896).
- **Symptom:** An announcement of 400 without invoices holds the oldest invoice. A credit note of 200 lowers that invoice. Only
  200 stay held, although another invoice has 400 open.
- **Cause:** Not traced in the code. The ledger seems to place the announcement once, and nothing moves the part that its invoice
  no longer covers.
- **Fix:** Not tried.
- **Test:** `holds_an_announcement_in_full_after_a_credit_note_on_its_presumed_invoice`, expected to fail.
- **Cost:** None.
