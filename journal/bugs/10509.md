# 10509: A debit that quotes an ended announcement is skipped

- **Status:** fixed.
- **Found by:** a tester, which is a model.
- **Symptom:** 600.00 with the text of an earlier instalment of 400.00 were set off.
- **Cause:** `classify_debit` compared neither the announcement's amount nor its state.
- **Fix:** An announcement covers one debit of a file, of its own amount, that is dated before its end.
- **Cost:** Instalments of one announcement, and a debit that includes a charge, count beside it until their days are posted.
- **Test:** `skips_a_debit_only_if_an_announcement_has_its_money`, and checks/finds/books/debit_skipped_for_ended_announcement.py.
