# A lying initiator takes the amount from a node that fails during the lift

**Status:** Fixed for pauses, crashes, cut links, and a lost disk that the node knows of. Open if an owner confirms a restore that lacks a trustline, and for an old disk that no holder or peer shows.

**Found by:** The journal and the documents (by models).

**Symptom:** The initiator sends Cancel one way and Reveal the other way. A node that pauses for 3 s then loses its receivable and
keeps its payable.

**Cause:** Without the paused node, the loop is a path, and the initiator is the only connection between its two arcs. The
upstream arc sees exactly an honest abort, and the downstream arc an honest commit. The upstream arc aborted after 2 s of silence.

**Fix:** The upstream arc only unlocks its reservations, and can still commit ([unlocked-reservations.md](../unlocked-reservations.md)).
A node with a recovered lift and no record of forwarding it answers Cancel with an abort. For a week after the evidence of a lost disk, it first waits
until all of its trustlines have caught up, and only unlocks meanwhile. In restored mode it also waits, because it may lack whole trustlines. A holder or the owner ends that.

A node that has lost its upstream edge together with that partner sends Cancel too, so three disk losses in one lift can replace the liar. Seed 3,003,215 of
`lost_directories_within_a_week` has that, with an old disk that nothing shows.

| Not built | Why not |
|---|---|
| Wait after every restart | It would close the undetected old disk. But one absent partner would then keep the amount out of lifts for up to a week after each crash during a lift |
| Name the downstream trustline in the upstream reservation | The claim travels downstream, so the upstream node cannot learn such a tag without one more message a hop |
| Without a record, never abort before the deadline | Tried. The open test passes, but honest lifts of one lost disk stay open, in one seed for a week, and five tests of the campaign fail the bound of 30 s |

**Test:** `lying_initiator_takes_nothing_from_a_firm_that_pauses_or_crashes` and `lying_initiator_takes_nothing_from_a_firm_that_loses_its_disk`.
`lying_initiator_takes_nothing_from_a_firm_whose_restore_is_not_confirmed` has no record.
`lying_initiator_takes_nothing_from_a_firm_without_a_recovery_record` is expected to fail.

**Cost:** None without faults. On a one-way trustline, a stalled lift's amount stays out of other lifts until the failed node returns.

No argument excludes a fix for the open cases. The first and the last row above close them within P4, and break only the bound of 30 s. Since [5203](5203.md), that wait would also delay payments.
