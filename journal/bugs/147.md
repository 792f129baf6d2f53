# 147: A release was answered as without effect because of an entry that was not saved

- **Status:** fixed, also with a peer of an earlier release.
- **Found by:** an independent test of the core on real processes, by a model.
- **Symptom:** A release or approval got `saved` with `no_effect` while the credit note that closed its invoice was being synced. After a power loss the
  credit note was gone, and the hold stayed.
- **Cause:** The sequencer validates against its unconfirmed entries. Every other rejection is a refusal, but the API reports this one as a success.
- **Fix:** The issuer accepts that rejection only if its own confirmed log gives it too. Otherwise the document waits for the next entries, and is sent again.
  That also covers the sequencer's own releases, the loss of its disk, and a sequencer that lies.
- **Test:** `release_has_no_effect_only_when_both_ends_have_the_entry_that_ended_its_hold`, which failed before.
- **Cost:** One more round trip for a release that is concurrent with the entry that ends its hold.
