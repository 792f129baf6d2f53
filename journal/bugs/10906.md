# 10906: A dispute answers "held" for debt that stays set off

- **Status:** fixed by reporting it. No command undoes a lift ([ledger version 11](../ledger-version-11.md)).
- **Found by:** a tester, which is a model.
- **Symptom:** The cut-off then pays another invoice, or goes on account.
- **Cause:** The answers of holds, exclusions and terms ignored provisional amounts.
- **Fix:** Receipts have `set_off_amount`, and `held_amount` omits that part.
- **Cost:** Not measured.
- **Test:** `checks/finds/lifts/dispute_holds_debt_that_stays_set_off.py`, `checks/finds/lifts/stricter_terms_miss_a_provisional_amount.py`.
