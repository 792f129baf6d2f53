# 2122: An announcement without invoices stays held after a row that is its money

- **Status:** ended by [statements](../stated-accounts.md), which replace the code described below. In release 0.4.0: open. No safe fix exists without a question for an ordinary payment.
- **Found by:** the tenth independent test of payments and imports, by a model.
- **Symptom:** Invoices are 1,000 and 600. The customer announces 600 without invoices, which holds the first, and pays 600 with the number
  of the second. The row is booked and the balance is right, but 600 stay held, and `attention` lists the announcement.
- **Cause:** A payment ends only an announcement whose number or held invoice it names.
- **Argument:** The node gets the same announcement and the same row if the announced 600 are an instalment of the first invoice that is
  still on its way. To end the hold then makes paid debt clearable, and a set-off is final. Release 0.3.0 removed the match by amount
  for that reason; see also [201](201.md). To open the row instead asks about a payment that names its invoice and has its exact
  amount. The rule of [298](298.md) accepts an equal amount only to add no further hold. No code was tried.
- **Remedy:** Confirm the announcement with `--duplicate`, which ends it and records nothing.
- **Test:** Expected to fail: `row_that_is_the_announced_money_ends_an_announcement_without_invoices`.
  `announcement_outlasts_a_row_of_its_amount_until_the_owner_decides` shows the remedy.
- **Cost:** Owed debt of the announced amount is not set off until then.
