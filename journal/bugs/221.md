# A credit with a word for a return was skipped

- **Status:** fixed.
- **Found by:** The independent test of the clients (a model).
- **Symptom:** A peer's credit `replaces the returned payment` opened no transfer, and its invoice was set off.
- **Cause:** The word alone made it the return of this firm's own payment.
- **Fix:** It is skipped only if it names an invoice of the peer or an announcement of this firm, and is otherwise open.
- **Test:** In `tests/node/transfers`: `returns::credit_with_a_word_for_a_return_is_open_unless_it_names_a_debt_of_this_firm`,
  which failed with 0.3.0.
- **Cost:** A true return of an own payment without such a number needs a `dismiss`.
