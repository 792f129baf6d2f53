# A liar's late commit on paid debt leaves a claim over the limit

**Status:** Open; [its proof does not hold](../code-review.md#sixth-review). It is the price of [unlocking](../unlocked-reservations.md).

**Found by:** The design of unlocks (by a model).

**Symptom:** An initiator cancels its lift, waits until a debtor on the loop has paid the unlocked debt, and then commits. The payment becomes
an overpayment. Where the opposite limit has no room, the debtor has a signed claim outside the balance, on a firm to which it gave no credit.

**Cause:** A booked payment is a fact, and a `settle` is never refused. Making payments wait would let one failed node delay them for a week.

**Fix:** None. No money is lost while the overpaid firm pays it back or invoices again.

**Test:** `late_commit_on_paid_debt_changes_no_net_balance` is expected to fail. The present outcome is asserted by
`late_commit_on_paid_debt_leaves_a_signed_claim_until_the_limit_has_room`.

**Cost:** None.
