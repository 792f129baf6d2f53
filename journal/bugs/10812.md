# 10812: A firm that leaves cannot be settled

- **Status:** open.
- **Found by:** a tester, which is a model.
- **Symptom:** It closes, pays and switches off. The supplier's confirmation stays queued, and `write-off` reports the paid 1,000.00 as written off.
- **Cause:** No entry is saved without both ends, and there is no one-sided settlement.
- **Not fixed:** Not attempted yet.
- **Test:** `checks/finds/user/departed_firm_is_written_off_although_paid.py` is expected to fail.
