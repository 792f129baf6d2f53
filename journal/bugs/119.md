# Confirming a restore undoes newer terms

**Status:** fixed

**Found by:** core, clients, operator (models)

**Symptom:** A limit of 100 was saved, and `clearing on` then sent the backup's limit of 50,000.

**Cause:** New changes passed the paused ones, which were later sent unchanged.

**Fix:** A change that passes a paused one removes its own fields from that one. With nothing left, the older one is refused. The
first version refused it whole, which lost its other settings.

**Test:** simulation `answers::paused_change_of_a_backup_does_not_override_a_later_one`, and
`paused_change_keeps_the_settings_that_a_later_one_lacks`, which failed with the first version.

**Cost:** None.
