# 11434: A firm that is away for minutes loses its loop where no lift can be corrected

- **Status:** open.
- **Found by:** the limits in `docs/discovery.md`. It is the rest of [5201](5201.md).
- **Symptom:** A short loop with a final link shares edges with a longer one, of which one firm is away for over 130 s. The short loop is lifted for good.
- **Cause:** The other nodes cannot know whether the firm returns. If it stays away, P5 needs the short loop within 600 s. If it returns just after that lift, P5 needs the longer one. So each finite wait has an absence that breaks one of the two.
- **Not built:** A wait of up to about 450 s while the link stays down would narrow it. But in a network in which some firm is always absent, each loop with a final link would then have only 150 s left, and a slow loop of 100 hops needs 250 s.
- **Test:** `short_loop_that_cannot_be_restored_waits_for_a_firm_that_is_away_for_five_minutes` is expected to fail.
