# Repeats, withdrawals and changes of terms

## Problem
`saved` was also the answer to a repeat, and only the status code of a single request told them apart. A payer who announced,
released and announced again with the same reference saw `saved`, sent the money, and had the invoice set off too. A change of one
limit carried all three, so a second queued change undid the first.

## Decisions
- **A repeat of a hold that has ended is an error,** though every other repeat succeeds. A client that reads only `state` must
  never take it for permission to pay. Giving the hold a new identity instead would make a late retry hold the invoice again.
- **A change is a list of settings.** Merging with the queued changes at the API, as before, cannot see a change that an old disk
  lacks, which is why a partial change used to wait for the peer. A list also lets a later release append a field.
- **A document from before a restart counts as possibly sent.** A stored "was sent" flag would cost a sync before each proposal,
  and would still be wrong on a restored disk. So withdrawing it needs `force`, and the answer says what that cannot promise.
- **A resolved refusal is filtered when it is listed.** Deleting it when its number is saved would put a lookup into every
  invoice's commit.
- **A queued release without effect is listed as refused.** At first it was dropped silently, and the fault campaign rightly
  reported a document that was neither saved nor refused.
