# 10211: A late holder interleaves two series of export numbers

- **Status:** fixed.
- **Found by:** a tester, which is a model.
- **Symptom:** An export vanished, and the import deducted its set-off again.
- **Cause:** Settings were keyed by number, and the higher number overwrote the higher sequence.
- **Fix:** Records have unique ids, and sequences merge by maximum. A number that occurs twice is refused. After a restore without holders, so is a day with a set-off that no export has.
- **Cost:** After such a merge the owner gives a day instead of that number.
- **Test:** `exports_of_a_restored_node_merge_with_the_lost_ones`, checks/finds/operator/late_holder_interleaves_export_numbers.py.
