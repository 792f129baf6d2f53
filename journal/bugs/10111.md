# 10111: A crash refuses a credit note whose invoice is queued before it

- **Status:** fixed.
- **Found by:** a tester, which is a model, on real nodes of 3634e900.
- **Symptom:** The cause says that the invoice is not on the trustline, and the invoice is then saved.
- **Cause:** A restart forgot that both had only waited.
- **Fix:** A document that names an earlier one from the disk waits for it instead.
- **Cost:** None.
- **Test:** `crash_refuses_no_credit_note_whose_invoice_waits_before_it`; `core/restart_refuses_a_credit_note_whose_invoice_is_queued_before_it`.
