# Withdrawals and restores

## Problem
Two answers were wrong on real processes. A retry after a crash was `queued`, and could be withdrawn as "never got it" although the
first request had reached the peer. A restored backup set off 10,000 with a written-off firm after 0.3 s. In both, a node trusted
its own record of what had not happened.

## Withdrawals
| Option | Result |
|---|---|
| Store each document before it is sent | Rejected. It adds a sync to every invoice, and an old disk still lacks the record |
| Record a clean shutdown, and trust the next run | Rejected. A copy of a stopped directory has that record too |
| A cancellation entry in the log | Not built. It needs the peer, and the question arises only while the peer is absent |
| Any submission may be a repeat until the trustline has synced | **Chosen.** It costs `--force` for a typing error between a restart and the peer's return |

The same doubt follows a forced withdrawal, whose document can be submitted again. An old copy of the ledger also sent a withdrawn
document again, so withdrawals are appended to a file beside it.

## Restores
| Option | Result |
|---|---|
| Pause clearing when a peer shows that the disk is old | Rejected. `clearing off` writes no entry, so no peer can show that it is missing |
| Refuse the backup's queued documents | Rejected. The owner would have to issue all of them again |
| Switch clearing off, and pause those documents until the owner sets the switch | **Chosen** |

A block that was newer than the backup was still lost, until the [recovery record](recovery-record.md) brought it back.
