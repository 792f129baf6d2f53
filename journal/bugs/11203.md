# 11203: With `bank`, another payment under a used reference is answered `saved`

- **Status:** fixed.
- **Found by:** a tester, which is a model.
- **Symptom:** Its invoice is set off.
- **Cause:** Only the amounts were compared.
- **Fix:** The invoices and the date are compared too.
- **Cost:** Not measured.
- **Test:** `checks/finds/clients/other_payment_under_a_number_is_a_repeat.py`.
