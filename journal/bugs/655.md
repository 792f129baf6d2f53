# A restored node did not announce its profile

**Status:** Fixed.

**Found by:** The independent test of the operator's tools (by a model).

**Symptom:** The peers kept a name or an address that the restored settings do not have, until the next restart.

**Cause:** The node compared its settings with the backup's log, before the catch-up.

**Fix:** A node that starts with an unconfirmed restore compares them once each log has caught up.

**Test:** `restored_node_announces_the_profile_of_its_settings`. It failed before the fix.

**Cost:** A name that was changed after the backup returns to that of the backup at once, like every other setting.
