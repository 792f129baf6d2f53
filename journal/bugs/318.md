# An old row confirmed a new announcement

- **Status:** fixed.
- **Found by:** The independent test of the clients (a model).
- **Symptom:** The hold ended while the second instalment was on its way.
- **Cause:** The match by invoice ignored the dates.
- **Fix:** An announcement that was saved over 5 days after the row matches only by its number.
- **Test:** In `tests/node/transfers`: `doubts::old_row_leaves_a_new_announcement_of_its_invoice`, which failed with 0.3.0.
- **Cost:** A very late announcement of that same money needs `confirm-payment --duplicate`.
