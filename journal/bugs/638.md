# A restore gave a moved account code back to its former firm

**Status:** Fixed, except for the case whose test is expected to fail.

**Found by:** The second independent test of the operator's tools (by models).

**Symptom:** C-7 had moved to an open invitation. After a restore beside the current files, its invoice was saved against the
former firm.

**Cause:** The merge of 601 took each code that no trustline had, and could not tell a removed code from one that was never set.

**Fix:** `contacts.json` records the trustlines whose code was removed. The merge takes no code for them, and none that an unused
invitation or a waiting acceptance has. It runs after the merge of the invitations, because a newer backup may have used one.
`restore` prints each code that it refuses or adds.

**Test:** `restore_does_not_return_a_removed_or_promised_account_code`,
`restore_takes_the_code_of_an_invitation_that_the_backup_has_used`.
Seen to fail with the program from before the fix.

**Cost:** One more optional field in `contacts.json`. A code that a release before 0.4.0 removed, and that nothing else has, still
returns; `restore` prints it.
`restore_does_not_return_a_code_that_an_earlier_release_has_removed` shows that, and is expected to fail.
