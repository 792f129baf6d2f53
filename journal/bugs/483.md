# 483: A corrected e-invoice left replaced debt clearable, or doubled it

- **Status:** [statements](../stated-accounts.md) replace the code described below; what remains is a [stated limit](../../docs/promises.md#what-no-input-shows). In release 0.4.0: partly fixed: see the open case below.
- **Found by:** a model that tested imports on real nodes.
- **Symptom:** `INV-102` of 700 replaces `INV-101` of 1,000. An original that followed its correction was posted. Of two replaced invoices,
  only the first was held. An export that listed the debt as `INV-102` posted it a second time. The import suggested a payment of 1,000 for the hold.
- **Cause:** A correction became a closed row of its first reference, and nothing else of it was kept.
- **Fix:** It becomes such a row for each reference, and a note keeps both numbers and its amount. The original is then posted only from an
  export that has at most that amount and lacks the correction. The correction's own number is posted only if the original is unposted,
  cancelled, or in the export too. `--release` does not change that, because the hold of the original needs this option. No command is suggested.
- **Test:** `posts_no_invoice_after_its_correction`, `holds_each_invoice_that_a_correction_refers_to` and
  `posts_a_correction_only_in_place_of_its_original`. All failed before the fix.
- **Cost:** One entry for each reference, of which a correction may have 100. The rest of the original still stays held until `--release`
  after the difference is issued. A correction with a new number and no reference cannot be tied to its original.
- **Open:** A corrected e-invoice has a new number and no reference. All of the original stays clearable. Nothing in the file identifies the original.
  Expected to fail: `holds_an_invoice_whose_correction_has_a_new_number_and_no_reference`.
