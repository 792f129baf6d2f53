# A recovery without a key started with clearing on

**Status:** Fixed.

**Found by:** The independent test of the operator's tools (by models).

**Symptom:** Debt with a written-off firm was set off.

**Cause:** `--lost-key` asked for no confirmation.

**Fix:** It does in a new directory.

**Test:** `new_directory_with_a_lost_key_needs_a_confirmation`. The tests of real nodes fail with the program of 0.3.0.

**Cost:** One more confirmation.
