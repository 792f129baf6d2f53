# The search of transfers missed capitals outside ASCII

- **Status:** fixed.
- **Found by:** The independent test of the clients (a model).
- **Symptom:** `müller` did not find `MÜLLER`.
- **Cause:** SQLite's `lower` changes only ASCII letters.
- **Fix:** The filter runs in Rust.
- **Test:** In `tests/node/transfers`: `doubts::search_of_the_transfers_ignores_the_case_of_any_letter`, which failed with
  0.3.0.
- **Cost:** None.
