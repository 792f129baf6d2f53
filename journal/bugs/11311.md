# 11311: An interrupted set-up never shows the recovery phrase

- **Status:** fixed.
- **Found by:** a tester (a model), on real nodes of 3634e900.
- **Symptom:** Nothing reminded an owner who had signed out at the first step.
- **Cause:** No state said that the phrase was unseen.
- **Fix:** A hosted firm starts with `needs_phrase`, and each section of the page reminds its owner.
- **Cost:** One more request when a section opens.
- **Test:** `firm_needs_its_phrase_after_its_creation_and_after_each_move`, and "reminds an owner who has left the set-up" in `hosting.test.js`.
