# 459: A currency in full-width brackets hid its column

- **Status:** fixed.
- **Found by:** a model that saved sample statements again with other brackets.
- **Symptom:** `Saldo （EUR）` was ignored without a question. In a statement whose amounts have no sign, a debit of 900.00 was then read as a
  credit, although the balance fell by it. `Betrag （EUR）` stopped the file with "no column for amount".
- **Cause:** Only a space, `(` or `[` separated a column's name from its currency.
- **Fix:** So do all white space and the full-width brackets, and a space may stand inside the brackets.
- **Test:** `reads_the_currency_of_a_column_name_in_any_brackets`. 1f908b0 shows both symptoms on the command line.
- **Cost:** None.
