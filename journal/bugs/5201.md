# 5201: A short loop that cannot be restored takes the debt of a longer one

- **Status:** fixed for outages of up to 130 s outside steady trade. Release 0.4.0 waited for two minutes.
- **Symptom:** A ring of eight firms shares two edges with a triangle, whose third trustline has corrections off. A firm of the ring is down for a minute after
  the last invoice. The triangle is lifted, and under 90% of the optimum is cancelled.
- **Cause:** A lift starts without waiting for absent firms, because a later one can correct it. On such a trustline none can.
- **Fix:** A link with debt that goes down floods `Outage`, and walks stay off such trustlines until 130 s after it. An unconditional wait needs no message, but would
  delay every loop that follows one in the opposite direction on the same day (see [5502](5502.md)).
- **What failed:** The waiting link first counted as a dead end, and flooded `Planning` to excuse that. Those floods excuse only 150 s, so its path was excluded, each exclusion was a new
  outage, and 18 of 1,200 campaign runs failed. The link now stays open in reports, and only ends the walks that reach it.
- **Test:** `final_links.rs`.
