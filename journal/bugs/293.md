# 293: An announcement without invoices overlapped the difference of an export

- **Status:** fixed.
- **Found by:** the model test of payments and imports, written by a model (seeds: 500158).
- **Symptom:** An export holds 400 of an invoice of 650. An announcement of 600 without invoices is placed on the same invoice, so
  350 of another one stay clearable.
- **Cause:** That of [266](266.md).
- **Fix:** The overlap counts as missing from the announcement, as in [267](267.md). A difference of exactly the announced amount, or
  of its share of that invoice, is taken for the same money.
- **Test:** `holds_an_announcement_without_invoices_beside_a_difference`.
- **Cost:** Money that both show with other amounts is held twice until the announcement ends.
