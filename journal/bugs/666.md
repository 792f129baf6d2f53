# 666: A restore forgot an open credit, and its hold ended with the invoice

- **Status:** fixed for a credit that holds debt when the trustline catches up. One that held nothing, such as another payer's credit that
  waits for its invoice, is in no log, so only its statement brings it back. That is bug 670. A payment before the catch-up is bug 671.
- **Found by:** the independent test of the operator's tools (a model).
- **Symptom:** A credit of 450 was open, and the backup lacked it. After the documented restore, other money paid the held invoice.
  Nothing was listed, and 2,300 was set off of a true 1,850. A new credit also shared that hold: 700 was held for 450 and 700.
- **Cause:** The hold of an unknown transfer was left alone, but nothing stood for its amount. No step of the restore named the statements.
- **Fix:** `transfers/lost_credits.rs` stores the amount of such holds by id. Each review holds it like an open credit that names no invoice,
  also of new invoices, and `attention` asks for the statement. It ends when the store has that id, or when the owner releases the holds.
  The output of `restore`, the item `restored` and the manual name the statements.
  A transfer without a row was rejected: the owner could record it, and its statement would then book it again.
- **Test:** In `transfers::restores`: `lost_credit_stays_held_when_other_money_pays_its_invoice`, `lost_credit_does_not_share_its_hold_with_a_new_one`,
  `owner_ends_a_lost_credit_by_releasing_its_holds`, `new_invoice_enters_the_log_with_the_hold_of_a_lost_credit` and
  `restore_asks_for_the_later_bank_statements`. All failed before.
- **Cost:** `transfers.sqlite` has a further table, which earlier builds ignore, so its format stays 2. If the credit comes back as a typed payment or
  in another file format, its amount stays held until the owner releases it.
