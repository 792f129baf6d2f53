# 664: A receipt that release 0.3.0 had held stays held after its payment

- **Status:** ended by [statements](../stated-accounts.md), which replace the code described below. In release 0.4.0: open. Owed debt stays held until `--release`, if the payment names another invoice than the held one.
- **Found by:** the independent test of the operator's tools (a model).
- **Symptom:** The receipt's bank row names another invoice and is booked. The held 500 stays out of clearing. If that release also holds a difference
  on another invoice, the repeated day book holds the receipt a second time, and only that second hold ends.
- **Cause:** A hold of that release does not say whether it is for a receipt or for what an export has shown as paid.
- **Fix:** Tried and undone: to lower the hold's floor by the covered receipt caused bug 672. The inputs are equal in both histories: the hold of 400 is
  (1) for the receipt, or (2) wholly or partly for an export's difference. To keep it is the safe choice.
- **Test:** `ends_the_hold_of_an_earlier_release_when_its_receipt_is_recorded`, expected to fail.
- **Cost:** None.
