# `restore` failed after its last write beside invalid settings

**Status:** Fixed.

**Found by:** The independent test of the operator's tools (by a model).

**Symptom:** Beside an empty `config.toml`, it wrote everything, exited with 1, and refused the repeat.

**Cause:** It parsed the resulting settings last.

**Fix:** It parses them before its first write.

**Test:** `restore_refuses_invalid_settings_before_its_first_write`. It failed before the fix.

**Cost:** None.
