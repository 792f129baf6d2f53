# A liar's late commit on paid debt leaves a claim over the limit

**Status:** Fixed, which caused [7752](7752.md). [A proof that no design avoids it](../split-attribution.md#three-more-proofs) [did not hold](../code-review.md#sixth-review).

**Found by:** The design of [unlocks](../unlocked-reservations.md) (by a model).

**Symptom:** An initiator cancels its lift, waits until a debtor on the loop has paid the unlocked debt, and then commits. The payment becomes
an overpayment. Where the opposite limit has no room, the debtor has a signed claim outside the balance, on a firm to which it gave no credit.

**Cause:** Documents could take the room that the late commit needs, although lifts could not.

**Fix:** The sequencer blocks an announcement, a typed payment, a credit note or an opposite invoice that would take that room, until the lift settles. So a debtor
that announces its payment never overpays. No rule of the log changes: a sequencer that omits the check is the victim's own neighbour. Invoices in the direction of the
debt never wait for it.

**What no design avoids:** A transfer that was not announced has left the bank whatever the nodes do. If the lift then commits, the debtor has paid twice, as it has when a
transfer crosses an honest lift. The lift cannot be refused, or a paused firm loses its amount ([802](802.md)). Recording the bank's row gives the debtor a signed claim, and
delaying it only hides that claim.

**Test:** `late_commit_on_paid_debt_changes_no_net_balance`, which was expected to fail. `late_commit_on_a_bank_payment_leaves_a_signed_claim_until_the_limit_has_room` has the bank row.

**Cost:** On a trustline without opposite credit, such a document is queued while a lift that needs its debt is stalled, which ends with the failure or after a deadline period.
The trustline's cut-off waits behind a queued announcement or credit. A silent initiator can cause that delay on purpose, where it could cause the overpayment before.
