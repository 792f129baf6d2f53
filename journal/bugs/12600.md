# 12600: A debt far beyond a tiny limit is cleared in steps of that limit

- **Status:** open. It costs time and entries, and no amount is wrong.
- **Found by:** seed 748 of `blocked_keys_beside_other_faults` and seed 30,001,037 of `lost_directories_past_the_deadlines`, at 30b8baef.
- **Symptom:** Lifts of 0.36 and of 0.02 follow each other every 2 to 9 s, and the network is not idle after 10 minutes. The faults of these seeds play no part.
- **Cause:** The excess is `over_limit`. A lift cancels only the balance, the next `set_off` refills that up to the limit, and the next batch plans another lift. Statements and bank rows could always cause an excess. From ledger version 11 on, typed payments and credit notes can too.
- **Not fixed:** A cancel would have to take the excess too, which changes the capacity, the exposure and the commit in the ledger and in both checkers. Admitting the excess only once a day would end the traffic, but clear it over years. Neither was built. A higher limit ends it at once.
- **Test:** `payment_far_beyond_a_limit_of_two_cents_is_cleared_within_ten_minutes` is expected to fail.
- **Also seen:** Seed 44,001,349 of `blocked_keys_beside_other_faults` repeats a lift of 16.68 every 70 s. It was not traced further.
- **Probably the same:** Seeds 42,002,059, 53,000,149 and 53,000,459 of the sets with lost directories are not idle after 10 minutes. The first two repeat a lift of 5.27 and of 1.24; their limits were not read.
