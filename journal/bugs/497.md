# 497: A correction with long numbers left no note

- **Status:** [statements](../stated-accounts.md) replace the code described below; what remains is a [stated limit](../../docs/promises.md#what-no-input-shows). In release 0.4.0: partly fixed.
- **Found by:** a model that tested the fixes of 480 to 485 on real nodes.
- **Symptom:** The original of a correction whose number has 71 characters was posted after it.
- **Cause:** A note has 200 bytes, and the import ignored that this one was invalid.
- **Fix:** Both numbers are then noted by their hashes as closed, so that neither is posted without `--release`. A hash cannot be followed
  to the posted original: the protections of [495](495.md) do not apply, and `--release` posts the correction beside its original.
- **Test:** `posts_no_invoice_of_a_correction_whose_numbers_exceed_a_note`, which failed before the fix, and
  `posts_no_long_correction_beside_its_original_with_release`, expected to fail.
- **Cost:** The export's row of such an invoice needs `--release`.
