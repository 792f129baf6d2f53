# 10526a: A return on an attested day is skipped

- **Status:** fixed.
- **Found by:** a tester, which is a model.
- **Symptom:** With `typed`, a returned payment of 1,000.00 was "already saved" and not listed.
- **Cause:** `choose_action` took the attestation of a day's payments for that of its returns.
- **Fix:** Only a complete export or a row in the log covers a return.
- **Cost:** Not measured.
- **Test:** `skips_a_debit_only_if_an_announcement_has_its_money`, and checks/finds/books/return_skipped_after_typed_attestation.py.
