# 10308: The remedy for a killed `host export` can delete the only copy of a firm

- **Status:** fixed.
- **Found by:** a tester (a model), on real nodes of 3634e900.
- **Symptom:** After a kill, the operator deleted the file as documented, and the repeat found no firm.
- **Cause:** The command deleted the directory before it exited. Any deletion has such a moment.
- **Fix:** The directory moves to `exported/ID`, from which a repeat writes the export.
- **Cost:** The operator must delete that directory.
- **Test:** `export_keeps_the_firm_until_its_operator_deletes_it`, `checks/finds/hosting/killed_export_deletes_firm.py`.
