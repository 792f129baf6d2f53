# 12202: An export is taken for the last state whenever it is restored

- **Status:** fixed, within the limit under Fix.
- **Found by:** a tester (a model), on real nodes of 3634e900.
- **Symptom:** A withdrawn invoice was saved, and a queued one lost.
- **Cause:** An export claims to lack nothing, and its new key could not read a later record.
- **Fix:** A marker beside the file makes a second restore fail with the advice to `recover`. If the old node has run again, the moved one reads that record with the replaced key, and waits for its owner. A copy of the file, or a read-only disk, has no marker, and the key of the first restore is then out of reach.
- **Cost:** One small file beside the export.
- **Test:** `firm_needs_its_phrase_after_its_creation_and_after_each_move`, `checks/finds/operator/export_restored_twice_saves_withdrawn_invoice.py`. `copy_of_export_is_restored_again.py` is expected to fail.
