# 701: A set-off is booked into a day that was exported

**Status:** ended by [numbered exports](../provisional-reports.md). In release 0.4.0: partly fixed (see Open). **Found by:** reports, operator, journal (models).

**Symptom:** With a follower whose clock was 3 days slow, a set-off was in no export, and `attention` had no `wrong_clock`. An entry in flight at midnight had the same effect.

**Cause:** Exports and journals took a day as complete at 00:10 UTC. `add_wrong_clock` never compared the two clocks.

**Fix:** An accounting export with the full token closes a period that has ended, and a later entry of that period is in the next one, also on a trustline that is opened later. A journal, or an
export that closes nothing, is refused while a peer's clock shows its period or an entry of it is unconfirmed, or the sequencer has been away since that period. A stale trustline is closed too, if a rollback would be proved
([export-closings.md](../export-closings.md)). `attention` lists a connected peer whose wall clock differs by over a day.

**Test:** `report/tests/closings.rs`, `report/tests/completeness.rs`, `only_a_confirmed_export_with_the_full_token_moves_late_set_offs`,
`backdated_set_off_of_a_new_trustline_is_in_the_next_export_after_a_restart`, `journal_is_refused_while_an_entry_of_its_period_is_in_flight`, `wrong_clocks_need_attention`, and the reproduction `slow_peer_clock`.
They use the new interface, so only the reproduction ran before the fix. `late_entry_is_in_one_of_two_consecutive_journals` and
`late_entry_is_exported_after_an_export_of_a_stale_trustline` were expected to fail before the last two rules;
`export_of_a_stale_trustline_moves_late_set_offs_unless_a_rollback_has_lost_them` fails without them.

**Cost:** An export writes `contacts.json`, which has the new optional field `export_closings.initial`, and accounting exports run one at a time. A file of a period that has ended costs one more query for each
trustline without a later entry; not measured. A peer's slow clock delays journals by as much. The journal of the period in which a sequencer left
waits for its return, a write-off or `allow_provisional`. After a restart, so does each journal since the last entry with an absent sequencer.
The reproduction `journal_accrual_not_reversed` asks for such a journal if the cut-off neighbour is the sequencer; see [704](704.md).

**Open:** A late entry is only in a repeat of its own period in four cases.

| Case | Why it stays | Test, expected to fail |
|---|---|---|
| A sequencer resumes from a pause, appends an entry before it notices the lost connection, and stays away until a journal of that day is written | Only refusing every journal during any absence covers it. Jobs would then always set `allow_provisional`, which turns off the other checks. It gives a warning | `late_entry_of_a_resumed_sequencer_is_in_one_of_two_consecutive_journals` |
| A restore loses the closing | The restored node has the same files and logs whether the entry arrived before the export or after it, and the two need different answers | `late_entry_is_exported_after_a_restore_that_loses_the_closing` |
| A sequencer exports a stale trustline whose peer runs 0.3.0 | That peer proves no rollback, so the export closes nothing. It gives a warning. No fix was tried | `late_entry_is_exported_after_an_export_of_a_stale_trustline_without_rollback_proofs` |
| A slow clock appears after a journal was written | A journal closes nothing. It gives `wrong_clock` | None of its own |
