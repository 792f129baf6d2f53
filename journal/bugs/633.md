# `restore` mixed key generations

**Status:** Fixed.

**Found by:** The independent test of the operator's tools (by models).

**Symptom:** A replaced token worked with the new key, or the node ran with the stolen key.

**Cause:** Each file was chosen alone.

**Fix:** The later key prevails, with its tokens or new ones.

**Test:** `restore_adds_the_decisions_and_the_key_of_a_newer_backup`. The tests of real nodes fail with the program of 0.3.0.

**Cost:** None.
