# 12125: A later bank row suppresses the question about a void invoice

- **Status:** fixed.
- **Found by:** a tester, which is a model.
- **Symptom:** Its 500.00 were set off.
- **Cause:** Any lasting pending credit explained a reduced row, also one dated after its list.
- **Fix:** Such a credit must name the invoice.
- **Cost:** Not measured.
- **Test:** `lets_only_money_that_a_file_can_have_explain_its_row`, and checks/finds/payrun/later_bank_row_suppresses_question_on_void_invoice.py.
