# 487: An unclear negative invoice whose first line is positive held nothing

- **Status:** fixed.
- **Found by:** a model that tested imports on real nodes.
- **Symptom:** A negative invoice has a fee of 10 and then a refund of -200 in cash. It was refused as an invoice of 10, so the 190 that it credits stayed clearable.
- **Cause:** Lines with different statuses were added up only if the first was negative or a credit note.
- **Fix:** Proven lines always add up, so the sign of their sum decides the kind.
- **Test:** `holds_the_sum_of_an_unclear_negative_invoice_whatever_its_first_line`, which failed before.
- **Cost:** None.
