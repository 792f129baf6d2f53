# 495: A document that names a corrected invoice by its other number held nothing

- **Status:** [statements](../stated-accounts.md) replace the code described below; what remains is a [stated limit](../../docs/promises.md#what-no-input-shows). In release 0.4.0: partly fixed: see the open case below. It is a further case of [483](483.md).
- **Found by:** a model that tested the fixes of 480 to 485 on real nodes.
- **Symptom:** `INV-102` of 700 corrects `INV-101`, and the node has the 700 as `INV-101`. A credit note, a second correction or a paid row
  of `INV-102` held nothing, and 700 was set off. After two corrections, an older export posted the first number beside the last.
- **Cause:** The notes of corrections were read only for open rows, and followed in one direction only.
- **Fix:** `corrections.rs` follows the chain in both directions. A credit note for any of the numbers is held. A closed or reduced row of
  an unposted correction holds its original in full, unless the export has that too.
- **Test:** `holds_an_original_that_a_document_names_by_the_number_of_its_correction` and
  `resolves_the_number_of_an_original_to_its_posted_correction`. Both failed before the fix.
- **Cost:** A part payment under the correction's number holds all of the original. A paid row of an original does not hold its posted
  correction, because programs close the original when they replace it.
- **Open:** An export shows a posted correction as paid under the number of its original. The correction stays clearable. Expected to fail:
  `holds_a_posted_correction_that_is_paid_under_the_number_of_its_original`.
