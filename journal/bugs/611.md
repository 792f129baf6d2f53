# After `--lost-key`, a partner can forge the firm's entries

**Status:** Open.

**Found by:** The journal (by models).

**Symptom:** The partner approves a key of its own for the firm, issues a credit note with it, and the recovered firm accepts that
log.

**Cause:** A firm without any file knows only its first public key. It cannot tell a `replace_key` entry that it made from one
that the partner made.

**Fix:** None. No code was tried; these designs were rejected. Checking the fetched heads under the keys that the log names stops
nothing, because the forger adds a key. Refusing every unknown key needs the owner to list the lost keys, and a follower also
needs the sequencer to show the follower's signature, which is a new message. What limits the harm: clearing is now off until the
owner confirms the recovery.

**Test:** `firm_with_a_lost_key_refuses_entries_that_its_partner_has_forged`, expected to fail.

**Cost:** None.
