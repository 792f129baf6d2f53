# 672: After an upgrade, the payment of a receipt released the hold of an export's difference

- **Status:** fixed. It was a regression of the attempt to fix bug 664.
- **Found by:** the independent test of the fixes of imports (a model).
- **Symptom:** 0.3.0 held 400 that an export showed as paid. After the upgrade, a receipt of 400 was imported and recorded for another invoice. The hold ended,
  and 2,400 was set off of a true 2,000.
- **Cause:** The import took an old hold of the receipt's amount for that receipt alone, and lowered its floor.
- **Fix:** The floor stays, which opens bug 664 again. The parts of bug 663 stay too, since they only add holds.
- **Test:** `keeps_the_hold_of_an_earlier_release_until_a_payment_names_its_invoice`. With the lower floor, its inputs gave 2,400 as clearable.
- **Cost:** Bug 664.
