# 5101: An attested day ends the hold of a reduced row beside unrelated money

- **Status:** open.
- **Found by:** an independent test of the bookkeeping (a model).
- **Symptom:** With `bank` or `typed`, a file shows 600 of 1,000 as open, and the cash payment of 400 is never entered. A transfer of 100
  that names no invoice is. The next attested day makes the paid 400 clearable.
- **Cause:** The attestation is false, and the check for that asks only if no entry at all can be the missing money.
- **Fix:** None. To tell the two apart needs a comparison of amounts; [unbooked-credits.md](../unbooked-credits.md) has the options.
- **Test:** Expected to fail: `reduced_row_stays_out_of_set_offs_beside_other_money`.
- **Cost:** None.
