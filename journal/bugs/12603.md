# 12603: A short loop through an excess over a limit hides a longer one

- **Status:** fixed on trustlines with ledger version 11.
- **Found by:** seeds 42,000,554, 42,001,832 and 43,000,981 of `lost_directories_beside_open_restores`, which cancelled 75%, 81% and 41% of new debt.
- **Cause:** Loop detection took a trustline with `over_limit` for one on which a later lift can undo an earlier one. But the next `set_off` gives the freed room to the excess, so no restore fits. Version 11 makes an excess common, because no limit refuses a payment.
- **Fix:** `can_undo_lifts` is false while there is an excess.
- **Cost:** Loops through such a trustline are treated as those without corrections. Not measured.
- **Test:** `short_loop_through_an_excess_over_a_limit_does_not_hide_a_longer_one`.
