# After `--lost-key`, a partner can forge the firm's entries

**Status:** With its phrase, a firm gets all keys from the [recovery record](../recovery-record.md). Without, this is a [documented outcome](../split-attribution.md#second-reading-of-the-proofs).

**Found by:** The journal (by models).

**Symptom:** The partner approves a key of its own for the firm, issues a credit note with it, and the recovered firm accepts that
log.

**Cause:** A firm without any file knows only its first public key. It cannot tell a `replace_key` entry that it made from one
that the partner made.

**Fix:** None. A prototype refused every key of this firm that the node does not have, and made a sequencer check the fetched
heads under the first key and the keys that it has. The forged log was then refused. But so was the log of an honest firm that had
lost a later key, and the trustline never connected again: 2 of the 8 other tests of keys timed out, both documented recoveries.
It was reverted. To tell the two apart, the owner would have to list the lost public keys, which is a new option. Even then a
dishonest sequencer could forge a follower's entries under the first key, because only the lost key can check their codes. What
limits the harm: clearing is off until the owner confirms the recovery.

**Test:** `firm_with_a_lost_key_takes_the_log_of_its_partner_and_sets_nothing_off_before_its_owner_confirms`.

**Cost:** None.
