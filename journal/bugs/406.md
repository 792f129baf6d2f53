# A foreign amount was booked as the node's currency

**Status:** fixed.

**Found by:** files (a model).

**Symptom:** Only a title or another column's heading had the currency. Odoo's signed amounts are converted.

**Cause:** The currency came only from the amount's own column, or from a title with a keyword.

**Fix:** Any amount column gives the currency, also in a bank statement, and so does a common code in a title that is in brackets,
after `in`, or beside a label. An invoice row stops if it has two currencies, or if two columns of one amount differ.
In a statement, a credit with two currencies is open, and a section's heading, a footer and camt's `Acct/Ccy` give the currency too
(`reads_a_currency_from_a_section_or_a_footer_and_doubts_a_second_one`).

**Test:** `takes_a_currency_from_any_amount_column_or_a_title`, `refuses_a_row_with_two_currencies`. The second failed before the
fix, as did the file cases `balance-currency` and `odoo-foreign-invoice`.

**Cost:** `variants` has one more refusal on the fixtures: `$` typed into a file whose currency column says otherwise.
