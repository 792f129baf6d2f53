# 141: Stored refusals made each later write large

- **Status:** fixed.
- **Found by:** an independent test of the core's fixes on real processes, by a model.
- **Symptom:** After 100,000 refused invoices, each entry of the peer wrote 4.4 MB at the follower.
- **Cause:** The fix of [804](804.md) stored every refusal in the trustline's record until a document of the follower was saved.
- **Fix:** A repeated refusal replaces the earlier one. At 256, the follower proposes an entry without effect, whose nonce makes them final.
- **Test:** `stored_refusals_of_a_follower_are_bounded`, which failed before, and the reproduction `many_refusals`.
- **Cost:** One entry for each 256 or more refusals in a row.
