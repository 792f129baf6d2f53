# Copies, old disks and wrong clocks

## Two instances
A restored backup beside its original took each connection from it in turn. The two gave different verdicts for one lift, which
changed the net positions of healthy firms.

| Option | Result |
|---|---|
| The newest instance wins | Rejected. A forgotten copy with an old disk would stop the working node, in the middle of its lifts |
| The peer tells the newcomer to stop | Rejected. Any neighbour could stop a hub |
| The connected instance signs a fresh nonce of the newcomer | **Chosen.** The newcomer's random instance id is that nonce, which saves a round trip |

Two peers may each refuse the other instance, which would stop both. So an instance ignores a proof from a later one against which it
has signed one itself. A copy whose peers accept no connections meets nobody, so a node also dials its own logged address.

With 90 firms during clearing, a restored copy of the largest hub was started five times in each of three runs. It exited after 0.03 to
0.07 s each time, no net position changed, and the hub and its 22 peers reported it.

The cost: after a power loss, a node whose old connection is silently dropped waits for the peer's timeout of 7 s.

## The outbox of a backup
A queued invoice was refused, issued again under another number, and came back with a restore, so it was booked twice.

| Option | Result |
|---|---|
| Log every refusal | Rejected. It costs an entry and two syncs, and a peer could fill the log with them |
| `restore` turns the outbox into refusals | Rejected. It misses copied files and disk snapshots, and stops documents that were never sent |
| Refuse the stored outbox whenever the disk proves to be old | Rejected. It also hits a document that was queued after the restore and before a restart |
| The same, only for documents older than the log's last entry | **Chosen.** The outbox position is the time of submission, so nothing more is stored |

## Conflicting logs
"The signature does not match" on every connection is a fork: both ends go back, continue, and one goes forward again to a disk of
the first history. Both histories carry both signatures, so no rule can choose, and adopting the longer one would let a peer erase entries.
Only the end that checked saw the error; a last frame now carries it to the other. A command that discards one log was left out: moving the
ledger away takes the tested path of an empty disk, and keeps the discarded history.

## A follower's clock
The sequencer capped booking times by the follower's protocol clock, which never steps, so a corrected clock stayed wrong until a restart.
Sending the wall clock was not enough, because an idle node sends nothing and does not wake when its clock is set. The sequencer now pings
before it lowers a booking time on a reading older than 10 s. Nodes with right clocks never pay that round trip.
