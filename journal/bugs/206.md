# `--release` set off the paid part

**Status:** fixed with a peer of ledger version 4; with an older peer the larger hold stays.

**Found by:** clients (a model).

**Symptom:** A file with 600 of 1,000 open released the whole hold, and an opposite invoice took all 1,000 before the hold of 400
followed.

**Cause:** `release_excess_holds` issued the release first, and the ledger refused a second hold on a fully held invoice.

**Fix:** `plan_import_hold` issues the smaller hold first, which the reason `Unreconciled` allows, and releases after it. With an
older peer it releases only whole holds that are not needed, and warns.

**Test:** `sets_off_no_paid_part_while_it_lowers_a_hold`, for both versions. It failed before the fix.

**Cost:** With an older peer, more stays held than the file requires.
