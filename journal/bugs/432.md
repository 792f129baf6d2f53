# 432: A firm's name in a title was read as a currency

- **Status:** fixed for names. `Balance in USD equivalent` still gives the currency USD, because the rows may be converted
  too.
- **Found by:** the second independent test of payments and imports, by a model.
- **Symptom:** `Account: CAD Services Ltd` made every credit `wrong_currency`.
- **Cause:** Any code in a title with a word such as `Account` was the currency.
- **Fix:** The node gives its own name to the readers. A code that stands beside the same word as in that name is no
  currency. A first fix guessed from words of trades, caused 435 and was undone: the title alone cannot tell `SEK Hochbau
  GmbH` from `SEK Stonemill Ltd`.
- **Test:** `takes_no_currency_from_the_name_of_the_account_holder` was expected to fail before. It now gives the firm's
  name.
- **Cost:** A node whose name differs from that in the title still asks.
