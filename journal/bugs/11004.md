# 11004: On slow disks, the claim of a long loop expires before its reservation arrives

- **Status:** fixed.
- **Found by:** a tester, which is a model, on real processes of 3634e900.
- **Symptom:** 30 firms with syncs of 0.8 s never cancelled their loop, and excluded honest links.
- **Cause:** Each node estimated the lifetime of a claim from its own links, and counted no sync but the origin's. The reveal timeout did not count the other disks either. A node with fast links also dropped its visit after 38 s, before a walk had gone around a slow loop.
- **Fix:** The origin renews its claim every 10 s until the reservation has returned, and a claim that is known to have returned excludes no link. The claim adds up the sync times of slow disks for the reveal timeout, which retries now raise to its maximum. A visit lasts at least 80 s.
- **Cost:** One message for each hop and each 10 s of a lift; none for a faster one. A dishonest firm on a loop can hold its claim for 400 s instead of 150 s, and make the reveal timeout 260 s instead of 100 s.
- **Test:** `slow_networks::long_loop_on_slow_disks_and_unequal_links_clears_without_exclusions`, which failed in 14 of 14 runs, and `checks/finds/clearing/slow_disks_expire_claims_of_long_loop.py`.
