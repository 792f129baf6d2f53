# A firm's name in a title was read as a currency

**Status:** open. The fix below was tried and undone, because it caused 435.

**Found by:** the second independent test of payments and imports (a model).

**Symptom:** `Account: CAD Services Ltd` or `Balance in USD equivalent` made every credit `wrong_currency`.

**Cause:** Any code in a title with a word such as `Account` was the currency.

**Fix:** A code before a word of a trade, or in the form `Account: CODE Name Ltd`, starts a name, unless it is one of four major
currencies. A converted balance says nothing about the rows. Ignoring each code that a word follows was rejected: `CAD Operating`
is an account in dollars, and a missed currency books wrong money while a false one only asks.

**Test:** `takes_no_currency_from_the_name_of_the_account_holder` is expected to fail.

**Cost:** A name such as `RON Bakery` still gives the question.
