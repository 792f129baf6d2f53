# A lift cancels SEK against EUR

**Status:** fixed

**Found by:** core (a model)

**Symptom:** After a change of `currency` in `config.toml`, a loop over trustlines in two currencies was cancelled.

**Cause:** Nothing compared a trustline's currency with the node's.

**Fix:** A trustline in another currency stays out of clearing, with the state `other_currency`, and takes no invoice, credit note
or payment. A node does not start if its trustlines in use have another currency and none has its own. The status, the cleared debt and
the signed total omit it. A statement or accounting export of all firms is refused if it has set-offs in the period.

**Test:** node `answers::node_does_not_start_with_another_currency_than_that_of_its_trustlines` failed before the fix.
`trustline_in_another_currency_takes_no_amount_and_stays_out_of_clearing` covers a lost ledger.
`totals_omit_a_trustline_in_another_currency` failed before the fix of the totals. `set_offs_in_another_currency_are_in_no_total` covers the books.

**Cost:** A node that already has trustlines in two currencies starts, and books and clears only the one in `config.toml`. It
must export a period with set-offs in the other currency by trustline.
