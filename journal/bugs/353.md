# 353: A credit whose hold was released left less for the next credit to hold

- **Status:** fixed.
- **Found by:** the model test of payments and imports, written by a model (seed 501881).
- **Symptom:** The hold of an open credit of 130 is released, by the owner or before a restore. A second credit of 340 for the same
  invoice of 270 held only 140, and the rest could be set off.
- **Cause:** The first credit still took its share of the invoice, although no hold was issued for it.
- **Fix:** A released part is counted for its own credit alone, while no transfer holds the invoice. If transfers hold less of it than
  they claim, a released share passes to the credits that lack room (`reassign_released_shares`). The sum of the claims stays the same.
  That matters after a restore, where the node's own release looks like the owner's, and a hold that two credits share must not shrink.
- **Test:** `credit_whose_hold_is_released_takes_no_room_from_a_later_one`, `holds_a_third_credit_in_full_beside_a_released_and_a_held_one`.
- **Cost:** Once the later credits hold that invoice, the first takes its share again. They may then hold that much more of
  other invoices, until one of them is decided.
