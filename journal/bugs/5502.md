# 5502: Fresh seeds of the campaign that clear too little or do not end

- **Status:** open, and not traced.
- **Found by:** 1,500 seeds from 77,000,000 and 8,500 from 78,000,000 of each of five sets, on commit 27c78101. The only other failure is [5501](5501.md).
- **Symptom:** Seeds 77,000,057, 77,000,168, 78,002,613, 78,002,707, 78,003,645, 78,003,760, 78,004,142, 78,004,276 and 78,005,936 end at 56 to 89%, as 50,001,588 did earlier. Some may be [5201](5201.md).
  77,000,739 and 78,002,925 still have timers when they should be silent. In 78,000,620 an amount is provisional after the last cut-off.
- **Fix:** None was tried.
- **Test:** The tests `network_of_seed_` and `no_amount_is_provisional_after_the_last_cut_off_of_seed_78000620` are expected to fail.
