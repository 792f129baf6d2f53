# 11202: Another invoice under an imported number is answered `saved`

- **Status:** fixed.
- **Found by:** a tester, which is a model.
- **Symptom:** It is in no log.
- **Cause:** `is_same_import` took every higher amount for a repeat.
- **Fix:** A typed invoice with other content is a conflict.
- **Cost:** Not measured.
- **Test:** `checks/finds/clients/higher_invoice_under_an_imported_number_is_saved.py`, `typed_document_with_other_content_repeats_no_import`.
