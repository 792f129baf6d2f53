# 6301: A loop of small amounts has no longest wait in steady trade

- **Status:** open. It is the price of [fewer lift hops](../day-cost.md), and a regression: release 0.4.0 cleared such a loop within about 4,000 s.
- **Symptom:** Of 40 loops of one cent among 800 trading firms, half wait at most 2,700 s, and the last ones until trade ends after 7,700 s.
- **Cause:** A full batch lifts a small amount only on trustlines whose whole debt it is. The plan often uses a small debt for a longer loop, on whose other
  trustlines it is a small part of a large debt. P5 is not affected, and at night an idle check ends the wait.
- **Fix:** Lifting every cent in each full batch, as before, takes `uniform` from 7.6 to 22 hops per invoice. So the wait now ends for 400 s once it has lasted 24 hours without a pause.
  A network with nights never gets there and pays nothing, and one without them should pay about 2 hops per invoice, which was not measured. The 4,000 s of 0.4.0 are still missed.
  Not built: a walk from a small whole debt that may take any waiting edge. It needs dead ends for two thresholds, and a quarter of all invoices are small.
- **Test:** Expected to fail: `new_cycles_of_one_cent_clear_within_75_minutes_while_invoices_never_stop`. `small_amounts_wait_for_at_most_a_day_of_batches` passes.
