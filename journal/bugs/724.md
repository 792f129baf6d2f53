# 724: Without the books' file, `entry-counts.json` falls behind

**Status:** fixed. **Found by:** the independent test of the operator's tools (a model).

**Symptom:** After one loss of `ledger.sqlite*` and a kill, an old copy of the ledger passed as complete, and a journal lacked a saved invoice.

**Cause:** The task that records the counts ran only if the books existed, but the old counts were still trusted.

**Fix:** The task also runs if an earlier run has recorded counts.

**Test:** `entry_counts_follow_a_ledger_without_books`, which fails without the fix, and the reproduction `stale_entry_counts_pass_export`.

**Cost:** A restarted node without books writes that file up to once a second while it saves documents.
