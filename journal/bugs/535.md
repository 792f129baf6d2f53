# 535: A firm that started and invoiced at once lost its ring

- **Status:** fixed.
- **Found by:** an independent test of the core on real processes, by a model.
- **Symptom:** A firm without debt restarted, and its first invoices closed a ring and a triangle. The triangle was lifted after 3 s: 37.5%.
- **Cause:** A restarted node moves no excess for 10 s. Its neighbours wait for that only on links that had debt when they failed.
- **Fix:** The restarted node floods a wait itself while it holds excess.
- **Test:** `lifts_wait_for_a_firm_that_starts_and_invoices_at_once`, which failed in 14 of 18 runs before.
- **Cost:** Those lifts start up to 10 s later.
