# A written-off firm blocked JSON statements after `--lost-key`

**Status:** Fixed.

**Found by:** The independent test of the operator's tools (by a model).

**Symptom:** Each statement with a set-off of that firm answered 503 for good.

**Cause:** The log names the lost key, and the absent peer never signs one with the new key.

**Fix:** Such a statement is written without evidence, as with `evidence=false`.

**Test:** `written_off_firm_blocks_no_statement_after_a_lost_key`. It failed before the fix.

**Cost:** That statement cannot be verified. Those of single other trustlines can.
