# 10715: A separate charge is booked as paid

- **Status:** fixed.
- **Found by:** a tester, which is a model.
- **Symptom:** 302.35 were booked for a credit of 300.00.
- **Cause:** `sum_charges` counted a bare total, although the other level listed that charge as not included.
- **Fix:** A bare total is reduced by the other level's separate charges.
- **Cost:** Not measured.
- **Test:** `counts_no_charge_that_either_level_lists_as_separate`, and checks/finds/outside/camt_separate_charge.py.
