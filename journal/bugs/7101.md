# 7101: Most of a burst sometimes waits for the end of the hold

- **Status:** fixed.
- **Found by:** a test with one seed, which failed after [deferred settlements](../deferred-settlement.md) had changed the order of frames.
- **Symptom:** After 600 invoices in 30 s among 100 firms, 90% usually took 45 to 108 s. Of 100 seeds, 5 took 210 to 264 s before that change, and 6 took 196 to 549 s after it.
- **Cause:** The nodes disagreed on the period. Each takes the longer of its own and the flood's, so a longer one spread only downstream, and never to the starter. They first
  differ while some nodes still estimate a small network. A node with the short period then starts the next batch, and the others double theirs again.
  In four traced slow seeds, 4 to 74 nodes ended the burst with 32 s and the rest with 60 s. Their holds ended after 37 and 70 s. The early nodes took the others' waiting plan
  for stalled links, and excluded honest ones about 24 s later. A returning link could then start a further batch and hold. Of 64 seeds, exactly the 6 slowest had exclusions, all by that rule.
- **Fix:** A node whose period is over 1.2 times the flood's also sends the batch to its source. A node that gets such a period in a duplicate adopts it, moves the end of its
  hold, and floods its last batch again. No rule of exclusion and no message format has changed. A dishonest peer could already send the longest period, and an adoption admits no debt.
- **Result:** Each of seeds 0 to 127 takes under 48 s, without an outage flood. The median was 85 s.
- **Rejected without a run:** Stall checks that wait for the longest possible hold would exclude a dishonest link later. A period that doubles only after a whole period would let
  a peer keep it at 1 s.
- **Wrong guess:** that the batch plans too little. It does plan little, but so does that of a fast seed.
- **Test:** `burst_of_invoices_clears_within_140_seconds_of_its_end`, with 64 seeds. Five of them missed the bound before the fix.
