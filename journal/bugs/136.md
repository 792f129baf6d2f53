# 136: A long outbox of credit notes stalled the node

- **Status:** fixed.
- **Found by:** an independent test of the core on real processes, by a model.
- **Symptom:** While 30,000 queued credit notes were sent, invoices to other firms took 10 to 24 s. The fix of [204](204.md) caused this.
- **Cause:** Each entry searched the outbox for a hold on either debt, and visited every credit note and every note of an import.
- **Fix:** The outbox indexes its possible holds by the debt that they are about.
- **Test:** The reproduction `queued_credits_stall_engine`, which failed before. The repository has no test, because only a duration shows
  the bug.
- **Cost:** One index entry for each pending hold or credit.
