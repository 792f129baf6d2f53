# Detecting the rollback of a whole directory

A snapshot brings back old blocks, write-offs and queued documents ([805](bugs/805.md)). The node must ask its owner then, but not
after a restart, a move to another machine, or the return of an old ledger beside current files.

**Chosen.** `log-lengths` records the length of each log ahead of each commit, so it is never behind a signature that has left the
node. A peer with this node's signature on a longer log therefore proves that the side files are old. A sequencer gets that proof
with the entries that it fetches. A follower gets it in a new control message, ahead of `RolledBack`. The engine then stops before
it writes or sends anything more, and the node restarts as a restored one. So the rules of a restore apply unchanged, and a crash
before the mark is durable leaves the evidence with the peer.

The file is not synced, which would add a sync to each commit. After a power loss it may be behind, and the ledger's length
counts. Only a power loss together with an old or lost ledger can ask for a confirmation without need.

A trustline that has caught up in this run is not checked. At first it was, which also found a resumed snapshot of memory, but
switched clearing off at an original that woke after its copy had stopped ([659](bugs/659.md)).

A second model checked the design on real nodes, in 25 cases on each side of a trustline: kills, nine kinds of missing or damaged
`log-lengths`, old ledgers, restores, key replacements, and upgrades from and peers of 0.3.0 and 36c208b. Only the real rollback
asked for a confirmation. A proof cannot be forged without the node's key, and names its trustline (read, not tried). One from before a
restore does not count ([660](bugs/660.md)). A trustline that the snapshot lacks is a proof too ([661](bugs/661.md)).

These options were rejected by reasoning, without code:

| Option | Why not |
|---|---|
| Ask after every catch-up that finds lost entries | An old ledger alone must need no confirmation |
| Compare with `entry-counts.json` | It is written seconds later and only with books, so a kill and an old ledger would look like a rollback |
| Trust `RolledBack` without a signature | A dishonest sequencer could switch its neighbour's clearing off after each restart |
| Inode numbers or change times | A snapshot of a disk keeps them, and a move or a copy changes them |
| A counter of decisions outside the data directory | It shows a rollback without log growth, but not that of a whole machine, and the node would write outside its directory |
| A counter of decisions at the peers | It also covers logs that have not grown, if a peer was connected. It needs a stored field at both ends, and is the next thing to try |

## Second design: in the core

With all durable state in one database, an old ledger always means old decisions, so the file of lengths and the restart are gone. The
replica reports the proof, and the node writes its restored mode in the transaction of the first lost entry. The simulator now runs this
code: `restored_mode.rs` crashes the node at each step of the catch-up, and every campaign seed with an old disk passes through it.

| Question | Chosen | Instead of |
|---|---|---|
| How does the follower get its signature back? | The control packet that 0.4.0 has, as an output and an input of the core | A ledger message, which would have needed a second path for 0.4.0 |
| What dates a lost entry at the follower? | The unsigned time of the notice | Waiting for the entry at the proved head. A lie can only repeat a question after a real loss |
| Which documents wait? | Those that the disk had at the start | All pending ones, which held back what the owner had issued since |
| Are those documents older than every lost entry? | Only after `restore` | Always. A document that the old disk had queued one restart earlier would have been refused |

It also ended the last case of [142](bugs/142.md).
