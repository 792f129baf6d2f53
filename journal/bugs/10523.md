# 10523: A part payment is booked twice after the change from `books` to `bank`

- **Status:** fixed.
- **Found by:** a tester, which is a model, at 3634e900.
- **Symptom:** The balance was 400 for 800.
- **Cause:** With `books`, an invoice was posted at its open amount.
- **Fix:** A list posts the total with every source, if the file has it.
- **Cost:** The balance has the paid part until the next export.
- **Test:** `books/part_payment_booked_twice_after_change_to_bank` in checks/finds, and its scenario in crates/reconciliation/src/import/tests/scenarios.txt.
