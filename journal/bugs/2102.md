# 2102: Fresh seeds of the model test fail
- **Status:** open. It stands for all failing seeds that have no row of their own.
- **Found by:** the [model test](../payment-model.md) of payments and imports, written by a model.
- **Symptom:** 64 of the seeds 800000..810000 fail on a release build of 1f908b0, with 5 s for background holds and the exclusions of 243
  and 378. The run took 15 minutes, and raised 37,325 questions, none in a plain history.

  | First broken invariant | Count | Seeds |
  |---|---|---|
  | The final debt is wrong | 26 | The first 20: 800868, 800873, 800928, 801098, 801548, 802012, 802202, 802481, 802529, 803969, 804083, 804672, 805298, 805702, 805841, 806018, 806052, 806119, 806236, 806342 |
  | Paid debt is clearable | 16 | 801377, 801868, 804313, 804651, 804658, 804839, 806147, 806993, 807201, 807524, 807929, 807943, 808652, 809531, 809573, 809821 |
  | Money is booked twice | 13 | 801756, 802279, 802473, 802886, 804514, 806502, 806523, 806529, 806797, 807356, 808003, 808803, 809487 |
  | A hold is left over | 8 | 800553, 800911, 801117, 801342, 801577, 803323, 805969, 807341 |
  | A paid invoice is clearable | 1 | 800382 |

- **Cause:** Not traced. Some may be other open bugs, or errors of the model. The model has checked the debt after the return of a
  deducted payment only since b6fc084, so this rate is not comparable with earlier ones.
- **Fix:** Not tried.
- **Test:** `ends_with_the_true_debt_in_seed_800868`, `leaves_no_paid_debt_clearable_in_seed_801377` and
  `books_no_money_twice_in_seed_801756`, expected to fail. Each broke its invariant in 16 of 16 runs on 2 cores.
- **Cost:** None.
