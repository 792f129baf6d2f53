# 12207: After `host import` of an old backup, a stolen phrase signs in

- **Status:** fixed, within the limit under Fix.
- **Found by:** a tester (a model), on real nodes of 3634e900.
- **Symptom:** It got an owner's session although the partner refused its key.
- **Cause:** The phrase was checked only against the restored key.
- **Fix:** A restored node with partners refuses the phrase until one of them has accepted its key. A partner that has missed the replacement still accepts it.
- **Cost:** An owner whose key is blocked, or whose partners are all off, needs a link from the operator.
- **Test:** `checks/finds/hosting/host_import_revives_replaced_phrase.py`, `host_import_without_partners_accepts_replaced_phrase.py`.
