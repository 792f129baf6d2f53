# 12207: After `host import` of an old backup, a stolen phrase signs in

- **Status:** fixed, within the limit under Fix.
- **Found by:** a tester (a model), on real nodes of 3634e900.
- **Symptom:** It got an owner's session although the partner refused its key.
- **Cause:** The phrase was checked only against the restored key.
- **Fix:** A restored node refuses the phrase while a partner refuses its key and none has accepted it. With all partners off, nothing tells the node of the replacement.
- **Cost:** An owner whose key is blocked needs a link from the operator.
- **Test:** `checks/finds/hosting/host_import_revives_replaced_phrase.py`.
