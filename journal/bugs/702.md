# 702: A restored trustline that the backup has closed is never stale

**Status:** fixed (see Open for a related case). **Found by:** reports (a model).

**Symptom:** After a restore, exports answered 200 without the entries that followed a reopening.

**Cause:** `LinkStatus` exempted every closed and settled trustline, although that state may be the old disk's.

**Fix:** It is exempt only if `entry-counts.json` confirms the length of its log. A trustline that appears during an export counts as stale too.

**Test:** `trustline_that_the_backup_has_closed_is_stale_after_the_restore`, which fails without the fix, and the reproduction `closed_trustline_not_stale`.

**Cost:** After a restore, a closed trustline whose peer is gone needs a write-off before exports go ahead.

**Open:** A restored node cannot know of a trustline that is newer than its backup until that peer dials, so an export of all firms lacks it
without a warning. `export_after_a_restore_does_not_omit_a_newer_trustline_silently` is expected to fail.
