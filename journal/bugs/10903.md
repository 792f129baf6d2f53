# 10903: An invoice that is queued over a weekend is set off without its delay

- **Status:** fixed.
- **Found by:** a tester, which is a model.
- **Symptom:** The delay has passed before the customer has the invoice.
- **Cause:** It counted from the booking time.
- **Fix:** The sequencer allows no set-off while an invoice is mature only by the lag of its acknowledgement.
- **Cost:** Not measured.
- **Test:** `checks/finds/lifts/invoice_is_set_off_without_its_delay_after_a_weekend.py`, `delay_counts_from_when_both_ends_have_the_invoice`.
