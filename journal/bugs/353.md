# 353: A credit whose hold was released left less for the next credit to hold

- **Status:** partly fixed. It remains if another credit holds a part of that invoice already.
- **Found by:** the model test of payments and imports, written by a model (seed 501881).
- **Symptom:** The hold of an open credit of 130 is released, by the owner or before a restore. A second credit of 340 for the same
  invoice of 270 held only 140, and the rest could be set off.
- **Cause:** The first credit still took its share of the invoice, although no hold was issued for it.
- **Fix:** A released part is counted for its own credit alone, while no transfer holds the invoice. To do so beside other holds was
  rejected without a trial: after a restore, the node's own release looks like the owner's, so a hold that two credits share would shrink.
- **Test:** `credit_whose_hold_is_released_takes_no_room_from_a_later_one`. Expected to fail:
  `holds_a_third_credit_in_full_beside_a_released_and_a_held_one`.
- **Cost:** Once the second credit holds that invoice, the first takes its share again. The second may then hold that much more of
  other invoices, until one of them is decided.
