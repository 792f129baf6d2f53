# A restore gave a moved account code back to its former firm

**Status:** Fixed.

**Found by:** The second independent test of the operator's tools (by models).

**Symptom:** C-7 had moved to an open invitation. After a restore beside the current files, its invoice was saved against the
former firm.

**Cause:** The merge of 601 took each code that no trustline had, and could not tell a removed code from one that was never set.

**Fix:** `contacts.json` records the trustlines whose code was removed. The merge takes no code for them, and none that an unused
invitation or a waiting acceptance has. It runs after the merge of the invitations, because a newer backup may have used one.
`restore` prints each code that it refuses or adds.

A release before 0.4.0 recorded no removal. Only a backup of such a release can precede one, and it has no checksum. So that backup adds no
code to a trustline that the directory knows, unless the directory has no `contacts.json` or was recovered, and so never had the codes.

**Test:** `restore_does_not_return_a_removed_or_promised_account_code`,
`restore_takes_the_code_of_an_invitation_that_the_backup_has_used`.
Seen to fail with the program from before the fix. `restore_does_not_return_a_code_that_an_earlier_release_has_removed` was expected to
fail, and now removes the backup's checksum to stand for that release.

**Cost:** One more optional field in `contacts.json`. Beside files that are older than a backup of an earlier release, the owner sets the codes
of the time between them again; `restore` prints each. A directory that an earlier release had recovered still gets a removed code.
