# 457: The lines of one invoice were compared without Unicode normalization

- **Status:** fixed.
- **Found by:** a model that saved the fixtures again with one accent as a separate character (NFD). The model that fixed it found
  the second and third symptom.
- **Symptom:** If the currency, the credited invoice or the payee of two lines differed only in that way, the file stopped with
  "another amount, date or currency". With the status `Payée`, the invoice was refused for "another status". A repeated line of 48.00
  whose description differed in that way was added, so the invoice was read as 96.00, although the clean file is refused as unclear.
- **Cause:** The merger of rows compared and hashed these texts as bytes. Only the counterparty and the number were normalized.
- **Fix:** It compares and hashes them in NFC, and a status is quoted in NFC. The whole file is not normalized, because that would change
  the numbers and references that earlier imports have stored.
- **Test:** `merges_lines_whose_terms_differ_only_in_unicode_normalization`, `merges_lines_whose_status_differs_only_in_unicode_normalization`
  and `does_not_add_a_repeated_line_that_differs_only_in_unicode_normalization`. 9b7804b shows each symptom on the command line.
- **Cost:** None.
