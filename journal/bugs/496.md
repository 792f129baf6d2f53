# 496: An invoice that was posted net was not held when its row had another customer

- **Status:** fixed. It is a further case of [485](485.md).
- **Found by:** a model that tested the fixes of 480 to 485 on real nodes.
- **Symptom:** `INV-101` of 1,000 is posted as 600 for Bakery. The next export has it for Cafe as paid. Nothing was held, and 600 was set
  off.
- **Cause:** The row's total was compared with the posted amount, and not with the noted total.
- **Fix:** A row with the same number and date and a higher total is compared with the noted total too.
- **Test:** `holds_a_reduced_invoice_whose_row_has_another_customer`, which failed before the fix.
- **Cost:** An import reads the notes of such a trustline once more.
