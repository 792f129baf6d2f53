# 540: `testnet run` ended during a lease, and reported P5 as broken

- **Status:** fixed.
- **Found by:** an independent test of the core on real processes, by a model.
- **Symptom:** A sparse burst that the simulator clears after 215 s got `P5 BROKEN` with 0% after 150 s.
- **Cause:** A network with timers counted as silent after 150 s. A lease can expire 300 s after its last message, and lifts then wait for an eighth of that.
- **Fix:** That takes 345 s.
- **Test:** `silence_needs_polls_after_the_last_invoice_and_waits_longer_for_timers` expected the wrong limit, and now expects no silence at 338 s.
- **Cost:** A run that ends with a timer lasts 195 s longer.
