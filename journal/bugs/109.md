# A lift cancels SEK against EUR

**Status:** fixed

**Found by:** core (a model)

**Symptom:** After a change of `currency` in `config.toml`, a loop over trustlines in two currencies was cancelled.

**Cause:** Nothing compared a trustline's currency with the node's.

**Fix:** A trustline in another currency stays out of clearing, with the state `other_currency`. A node does not start if its
trustlines in use have another currency and none has its own, because an import would book the wrong one.

**Test:** node `answers::node_does_not_start_with_another_currency_than_that_of_its_trustlines` failed before the fix.
`trustline_in_another_currency_stays_out_of_clearing` covers a lost ledger.

**Cost:** A node that already has trustlines in two currencies starts and clears only one. Its totals still add both, and its
imports still check only the node's currency.
