# 9605: A network of 400 firms is not idle 10 minutes after its history

- **Status:** open, and only partly traced. It costs messages. [545](545.md) had the same symptom.
- **Found by:** seed 22,007,778 of `ordinary_histories`, at 71cf9bc4.
- **Trace:** The last document is booked at 3,605 s, and all later lifts are reserved between 3,780 and 3,840 s. `Outage` floods follow at 3,880, 3,925, 3,977, 4,033, 4,107 and 4,249 s, although the seed injects no fault. The last frame is at 4,255 s, and the network is not idle at the check.
- **Not traced:** Which link causes the floods, which timer remains, and whether clearable debt is left.
- **Test:** `network_of_400_firms_with_repeated_outage_floods_is_idle_after_ten_minutes` runs the seed. It has passed since a change in the timing of batches, so no known seed shows the bug now.
