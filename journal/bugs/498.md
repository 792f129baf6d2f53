# 498: A correction that was imported again held its original again and suggested a payment

- **Status:** fixed.
- **Found by:** a model that tested the fixes of 480 to 485 on real nodes.
- **Symptom:** After the difference was issued and the hold released, the same e-invoices held the original again. With both in one command,
  the import printed a payment command for it.
- **Cause:** A correction held its original at every import. Beside the original's e-invoice, that row stood for both, and lacked the mark
  that no payment ends the hold.
- **Fix:** A correction that is noted already is skipped once credit notes have lowered its original to its amount. The original's e-invoice
  gets that mark.
- **Test:** `holds_no_settled_original_again_and_suggests_no_payment_for_one`, which failed before the fix.
- **Cost:** A correction that does not lower its original still holds that at every import.
