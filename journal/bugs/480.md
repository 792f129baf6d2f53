# 480: A credit note that names several unposted invoices lowered other debt

- **Status:** fixed. It is a further case of [405](405.md).
- **Found by:** a model that tested imports on real nodes.
- **Symptom:** Two e-invoices of 100 and 200 are refused as paid by card. A credit note of 300 that refers to both was posted, and
  lowered an unrelated invoice from 1,000 to 700.
- **Cause:** The reader dropped the references unless there was exactly one, so the credit note counted as a general credit.
- **Fix:** A row keeps all references, and a cell with commas or semicolons is split into them. The credit note is posted only if the
  trustline has each invoice. If it has some, the amount is held. If it has none, each is noted as covered by the credit note.
- **Test:** `posts_a_credit_note_of_several_invoices_only_if_all_are_posted` and
  `clears_no_credited_debt_if_a_credit_note_precedes_its_invoices`. Both failed before the fix.
- **Cost:** A rebate that also names an invoice from before the first import is held and issued by hand, unless its file has open amounts.
