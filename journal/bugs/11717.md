# 11717: An unlocked restore keeps invoices queued for days

- **Status:** open.
- **Found by:** a tester, which is a model.
- **Symptom:** A third firm fails during a lift that restores. An invoice of 10.00 then waits at a balance of 0.00 and a limit of 1,000.00.
- **Cause:** A document must fit the limit for each outcome of the open lift, as in [7752](7752.md).
- **Not fixed:** Not attempted yet.
- **Test:** `checks/finds/lifts/unlocked_restore_blocks_invoices_for_a_week.py` is expected to fail.
