# 702: Exports after a restore lack entries without a warning

**Status:** fixed, within the limit below. **Found by:** reports, and a tester of the operator's tools (models).

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| Exports lacked the entries that followed a reopening | Every closed and settled trustline was exempt from being stale, although that state may be the old disk's | It is exempt only if `entry-counts.json` confirms the length of its log | `trustline_that_the_backup_has_closed_is_stale_after_the_restore`, which fails without the fix; the reproduction `closed_trustline_not_stale` |
| The same, after a restore beside the files of a snapshot | The snapshot's `entry-counts.json` confirmed the restored log | `restore` marks each count as a lower bound, which still shows lost entries | `entry_counts_beside_a_restored_backup_confirm_no_log`; the reproduction `restore_trusts_old_entry_counts` |
| Exports lacked a trustline that is newer than the backup | The node cannot know of it until that peer dials | Until the restore is confirmed and a day old, an accounting export or a journal with `to` of all firms is refused, and other files have the warning | `export_after_a_restore_does_not_omit_a_newer_trustline_silently`, which failed before; `restored_node_refuses_a_final_file_of_all_trustlines` |

**Cost:** After a restore, a closed trustline whose peer is gone needs a write-off before exports go ahead, and final files need `allow_stale` for a day.
`entry-counts.json` can have `{"at_least": N}` in place of a number. An earlier release ignores such a file.

**Limit:** Nothing in a backup or at another peer shows a newer trustline. So once the owner has confirmed the restore and the day has passed, a peer
that has still not dialed is missing without a warning.
