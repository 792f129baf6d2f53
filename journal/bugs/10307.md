# 10307: A move to a host replaces the recovery phrase without telling anybody

- **Status:** fixed.
- **Found by:** a tester (a model), on real nodes of 3634e900.
- **Symptom:** The owner's backups were encrypted with a phrase that nobody had seen.
- **Cause:** Only the text output of `restore` showed it.
- **Fix:** Restoring an export sets `needs_phrase`, which `restore` clears after it has printed the phrase, also as JSON. The page shows the phrase after the first password.
- **Cost:** Backups are plain until the owner has seen it.
- **Test:** `firm_needs_its_phrase_after_its_creation_and_after_each_move`, `checks/finds/hosting/move_hides_new_phrase.py`.
