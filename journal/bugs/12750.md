# 12750: A later customer's run pays typed invoices despite `--collected-customers all`

- **Status:** fixed.
- **Found by:** a review of the code, by a model.
- **Symptom:** Before the next import, only its set-offs were off. Found by reading.
- **Cause:** Only an import wrote the document that runs look up.
- **Fix:** A typed invoice writes it too.
- **Cost:** Not measured.
- **Test:** `answer_all_keeps_a_typed_invoice_of_a_later_customer_out_of_its_runs`.
