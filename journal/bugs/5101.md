# 5101: An attested day ended the hold of a reduced row beside unrelated money

- **Status:** fixed.
- **Found by:** an independent test of the bookkeeping (a model).
- **Symptom:** With `bank` or `typed`, a file shows 600 of 1,000 as open, and the cash payment of 400 is never entered. A transfer of 100
  that names no invoice is. The next attested day made the paid 400 clearable.
- **Cause:** The check of an attested day asked only if no entry at all could be the missing money.
- **Fix:** Each booked cent covers news once, and what is not covered is a question. The amounts book nothing. Other money of the same
  amount still passes, because the inputs then equal those of a true attestation. See [unbooked-credits.md](../unbooked-credits.md).
- **Test:** `reduced_row_stays_out_of_set_offs_beside_other_money`, `posted_day_ends_news_of_money_only_if_enough_is_booked`. The model
  has such rows only from before a change of source. Its seed 950004071 found a question about one that an export had closed.
- **Cost:** A reduction that is not money, such as a discount without a credit note, is a question.
