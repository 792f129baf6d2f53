# 11001: Nodes exclude honest links while a slow plan converges

- **Status:** fixed, except at a node with five or more links, which keeps the old limit for returned pushes ([slow networks](../slow-networks.md)).
- **Found by:** a tester, which is a model, on real processes of 3634e900.
- **Symptom:** One loop of 62 honest firms with round trips of 100 ms cancelled 0.2% in 600 s. Two of its links were out of clearing.
- **Cause:** Two defences against liars fired. The count of returned pushes added up the rises of unrelated plans, and its limit ignored that slow links widen the gaps between levels. The stall check believed `Planning` floods for 150 s from the first one, whatever the links' delay, and knew nothing of batches, of slow lifts, or of the time that dead ends take to reopen.
- **Fix:** A series of returns ends when the link's plan changes. Both defences wait for one planning time, which grows with the link delay. The stall check takes batches and renewals as evidence too, and waits half as long again as that evidence has lasted.
- **Cost:** A liar is excluded later; [slow networks](../slow-networks.md) has the rates.
- **Test:** `slow_networks::long_loop_whose_bottleneck_moves_clears_without_exclusions` and `trade_beside_slow_links_clears_without_exclusions`, which failed in 6 of 16 and 2 of 10 runs, and `checks/finds/clearing/slow_planning_excludes_honest_links.py`.
