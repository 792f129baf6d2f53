# 12215: `restore --json` of a move shows neither the new key nor the new phrase

- **Status:** fixed.
- **Found by:** a tester (a model), on real nodes of 3634e900.
- **Symptom:** The output had only the paths.
- **Cause:** That of [10307](10307.md).
- **Fix:** See there.
- **Cost:** None.
- **Test:** `checks/finds/operator/restore_json_hides_new_phrase.py`.
