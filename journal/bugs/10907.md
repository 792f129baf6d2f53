# 10907: A key that is approved after a week splits the partners

- **Status:** open.
- **Found by:** a tester, which is a model.
- **Symptom:** A node crashes in a lift and replaces its key. Its neighbours approve it after 8 days, ten minutes apart, and one loses 1,000.00.
- **Cause:** `get_key_status` lets no unapproved key settle, and `choose_late_verdict` waits only 2 minutes for the second neighbour.
- **Not fixed:** Not attempted yet.
- **Test:** `checks/finds/lifts/late_key_approval_splits_a_lift.py` is expected to fail.
