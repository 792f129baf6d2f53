# 12135: The payment that a held row asks for lowers its cap again

- **Status:** open.
- **Found by:** a tester, which is a model.
- **Symptom:** A list shows 600 of 1,000, and the 400 are recorded. A run pays 200, by the code until a later day is posted.
- **Cause:** `lower_remainder` lowers the cap also by a payment that is dated before the row's import.
- **Not fixed:** Not attempted yet.
- **Test:** `checks/finds/payrun/recorded_part_payment_lowers_its_own_cap.py` is expected to fail.
