# 10302: `host export` deletes the firm although its phrase was discarded

- **Status:** fixed.
- **Found by:** a tester (a model), on real nodes of 3634e900.
- **Symptom:** With a closed pipe it exited with 0, and nothing opened the export.
- **Cause:** The phrase went through the output that ignores a closed pipe.
- **Fix:** Each command that prints a new phrase of an existing firm or of a host fails on a closed output. A pipe can also lose what it has taken, so the directory stays, as in [10308](10308.md).
- **Cost:** None.
- **Test:** `export_keeps_the_firm_until_its_operator_deletes_it`, `checks/finds/hosting/export_discards_phrase.py`.
