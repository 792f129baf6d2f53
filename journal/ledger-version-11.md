# Ledger version 11

Testers found that limits refused money that had moved, and that announcements passed lifts and queued holds. The fixes change the result of entries, so they share one version.
[ledger.md](../docs/ledger.md) has the rules. Old entries keep their meaning, and a trustline with a peer of 0.5.0 keeps version 10. Peers of versions 6 to 9 no longer connect, but their logs open.

## Decisions

- **No limit refuses a payment, a credit note or a return** ([10803](bugs/10803.md)). A refusal left a paid invoice clearable. The excess goes to `over_limit`, so the balance stays within the limit.
  The limit had also caught typing errors, so the service asks about an amount that no invoice or announcement explains.
- **No command undoes a lift** ([10906](bugs/10906.md)). The other firms of the loop rely on it. The answer to a hold says how much is set off.
- **A queued hold binds the peer** ([10107](bugs/10107.md)). A supplier that waits for its holders therefore delays its customer's payment runs.
- **A `correction` changes an invoice's dates or raises its total** ([10515](bugs/10515.md)). What lets a set-off take more needs the debtor's approval.
- **Clocks are the sequencer's policy** ([10903](bugs/10903.md), [10904](bugs/10904.md)), because no entry records when the follower had an invoice.
- **A part payment in an invoice's first statement is not early.** Complete exports post totals, so it would otherwise close the account's windows. A full payment still counts.

## Wrong guesses

- The debtor's list of payables was to end its bank debits, since the list bounds the same invoices. The statement model failed in 20 of 40,000 histories, and 17 of those passed once that rule was deleted.
  A debit now ends by the payments that cover it ([8101](bugs/8101.md)).
- Keeping a lifted credit from paying invoices ([12002](bugs/12002.md)) first left both the credit and those invoices clearable. The model found that too.

## What the statement model reports

No excuse was added to its oracle. Of the seeds 20,000 to 29,999, `histories_in_memory_satisfy_the_oracle` failed in 1 and `debtor_report_outlasts_other_credits_without_a_posted_day` in 4.
They had three causes ([13700](bugs/13700.md), [13701](bugs/13701.md), [13702](bugs/13702.md)), and all of those seeds pass now.

Seed 1814 of the second test still fails, with both versions, by an error of the oracle. A lift of 200 is unlocked, a credit of 200 arises later and is lifted, and the first lift then commits.
Each is allowed, but `check_account` takes the higher of the two allowances instead of their sum.

Of 10,000 fresh seeds from 7,000,000 in each test, five fail, with and without those fixes:

| Seeds | Cause |
|---|---|
| 7000739 | The same error of the oracle |
| 7005357, 7007006, 7009057 | The ledger refuses the first export after a change to `books`, because set-offs that it lacks have used credit. The model's owner ignores that refusal |
| 7005198 | [13703](bugs/13703.md) |

The speed of the new rules was not measured.
