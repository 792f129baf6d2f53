# `init` resumed a restored document, or left clearing on

**Status:** Fixed.

**Found by:** The independent test of the operator's tools, and a review of the code (by models).

**Symptom:** `init` after `restore` sent a withdrawn invoice. An `init` from the key that failed late needed no confirmation.

**Cause:** It reset the end of the paused outbox to 0, and wrote `config.toml` before the need for a confirmation.

**Fix:** `init` locks the directory, pauses the whole outbox of an existing ledger, and writes `config.toml` last. A node with an
unconfirmed restore switches clearing off at its start.

**Test:** `init_pauses_the_documents_of_an_existing_ledger`, `init_from_a_key_needs_a_confirmation_after_a_fault_at_any_write`.
The tests of real nodes fail with the program of 0.3.0.

**Cost:** A new directory whose `init` is killed between its last two renames counts as a recovery, and needs a confirmation.
