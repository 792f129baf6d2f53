# 2102: Fresh seeds of the model test fail

- **Status:** ended by [statements](../stated-accounts.md), which replace the code described below. In release 0.4.0: partly fixed. It stands for all failing seeds that have no row of their own.
- **Found by:** the [model test](../payment-model.md) of payments and imports, written by a model.
- **Symptom:** Three runs on fresh seeds, with the exclusions of 243 and 378. No plain history raised a question. The model had
  corrections between the first two runs, so a part of the change is not the product's.

  | First broken invariant | 1f908b0, 800000..810000 | 7b247f4b, 900000..904000 | 95aa2145, 910000..920000 |
  |---|---|---|---|
  | The final debt is wrong | 26 | 4 | 9 |
  | Paid debt or a paid invoice is clearable | 17 | 4 | 7 |
  | Money is booked twice | 13 | 5 | 2 |
  | A bank row is lost | 0 | 0 | 3 |
  | A hold is left over | 8 | 4 | 34 |
  | All | 64 of 10,000 | 17 of 4,000 | 55 of 10,000 |

- **Cause:** The seeds of the first two runs were traced, but for four of the first that had passed by then.

  | Run | Fixed, or narrowed until the seed passes | Open | Errors of the model |
  |---|---|---|---|
  | First | 267, 281, 2110, 2112, 2113, 2116, 2117, 2141 to 2146, 2170 to 2175 | 2111, 2114, 2115 | 7 |
  | Second | 2148, 4101, 4102 | 267, 2111, 2149, 2174, 4103 | 3 |

  Those of the last run are not traced, and some will be open bugs or errors of the model. Its first 12 seeds without a left-over hold
  also fail on 1f908b0. Of its first 13 with one, only 2 do. So most of those are regressions, and the five that were read have the
  hold of an open credit after a restore, as in [2149](2149.md).

  | First broken invariant | Seeds of the last run |
  |---|---|
  | The final debt is wrong | 910156, 911442, 914286, 914687, 915726, 916757, 917628, 917967, 918253 |
  | Paid debt or a paid invoice is clearable | 911324, 914313, 914419, 914608, 916253, 918196, 918297 |
  | Money is booked twice | 913033, 917044 |
  | A bank row is lost | 912391, 912741, 918672 |
  | A hold is left over | The first ten: 910928, 910983, 911102, 911401, 911418, 911703, 911899, 911967, 912042, 913078 |

- **Fix:** See the files of those rows.
- **Test:** `ends_with_the_true_debt_in_seed_910156`, `books_no_money_twice_in_seed_913033`, `leaves_no_paid_debt_clearable_in_seed_911324`
  and `books_or_lists_each_bank_row_in_seed_912391`, expected to fail. Each broke its invariant in 16 of 16 runs on 4 loaded cores.
- **Cost:** About 3.7 questions for each seed, as before the fixes.
