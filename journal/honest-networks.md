# Honest networks in the campaign

## Problem

Testers (models) found five honest networks that missed P5 on real processes, and the campaign had passed 14,000 seeds of each set. It had no closed trustline on a short loop,
no long loop on slow disks, and no payment or restart after the last invoice.

## The set

| Option | Result |
|---|---|
| Add the conditions to `ordinary_histories` | Rejected on paper: it would change what each of its regression seeds tests |
| A new set, in which each of eight conditions applies to a quarter of the seeds | Chosen. Each has its own random numbers, so `CONDITION_MASK` removes one and keeps the others |

The score counts only the trustlines of the loops, since payments change the others. Slow disks are bounded to 36 s for one sync at each firm of a loop.
My first version demanded silence while invoices still had timers for their maturity, and so reported about 45 false failures in 300 seeds.

| Commit | Seeds | Miss P5 | Not silent | Exceed 30 s + 0.2 s a hop |
|---|---|---|---|---|
| 1e2493e6, before the fixes | 1,500 from 0 | 58 (3.9%) | 11 | 0 |
| 787d1ba9; the fixes were tuned on these | The same | 5 | 1 | 1 |
| a0a8a288 | 5,000 fresh ones from 140,000,000 | 16 (0.3%) | 1 | 4 |

Nine of the 16 are loops of 59 to 186 hops, at under 52% ([14102](bugs/14102.md)). Five end at 81 to 90% ([14103](bugs/14103.md)). In two, more debt had been restored than cancelled
after 600 s; one of those had an optimum of 0.30. None is traced. The four long reservations lasted 61 to 79 s; such lifts had probably aborted before the fixes.
The goal of 20,000 seeds without a miss is not met.

The other sets ran on fresh seeds from 141,000,000 at a0a8a288: 2,000 each, and 1,000 with lost directories. Three runs were not silent (141,001,290, and 141,001,498 in two sets).
They repeat lifts of one small amount, as in [12600](bugs/12600.md).
