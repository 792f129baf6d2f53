# 12005: A withdrawal after a restore misses the holders' copy

- **Status:** fixed.
- **Found by:** a tester, which is a model, on real nodes of 3634e900.
- **Symptom:** An invoice is repeated and withdrawn before the holders answer. Their copy is saved.
- **Cause:** An ending named only a position, and the repeat had another.
- **Fix:** A withdrawal has a hash of its kind and number. A document with those at a lower position is listed as refused.
- **Cost:** 8 bytes for each withdrawal.
- **Test:** `withdrawal_of_a_repeat_covers_the_copy_at_the_holders`; `core/withdrawal_after_a_restore_misses_the_holders_copy`.
