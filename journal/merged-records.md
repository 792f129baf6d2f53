# Merging the records of all holders

## Problem
A recovery took the outbox of the record with the latest stamp. A stamp is the time of sending, so the holder that lagged had it
([10201](bugs/10201.md)), or the one that had seen a wrong clock ([10103](bugs/10103.md)).

## Options

| Option | Result |
|---|---|
| Mark complete records, and take the latest of those | Still compares clocks, and drops what only an incomplete or late record has |
| A counter instead of the stamp | Two runs from one old disk use the same values |
| **The union** (chosen) | Needs no order. A stale holder returns documents that have ended, so each ending must be provable |

The log proves `saved`. Every other end is a setting under the document's position, so no stored document leaves the outbox silently any more.

| Ending | A copy of the document |
|---|---|
| Withdrawn | Is deleted. One with the same number at a lower position is listed as refused |
| Refused, with the document | Is listed once, also by a disk that has lost the list |
| Dismissed | Is deleted |
| Resubmitted | Stays. A new position would put an invoice behind its credit note |
| Pruned | Is listed as refused |

## Pruning
Endings that stay for good filled the holders' quota ([11102](bugs/11102.md)), and deleting one lets a stale holder send its document. So pruning leaves one position for
each trustline, below which an unknown document is listed instead of sent. Withdrawals are not pruned.

## Not chosen
- An ending for the lower of two copies. It could reach a holder before the higher copy does, and a second loss would then delete both.
- A second setting for each listed refusal. It doubles the writes, and the ending already reaches most holders before the listing.
- Skipping the imported rows of a covered day without a listing. A bank row that the posted day lacks would vanish.
