# A payment that was typed before the catch-up doubled a booked one

- **Status:** fixed.
- **Found by:** The independent test of the clients and the independent test of the operator's tools (models).
- **Symptom:** After a kill or a restore, both payments were saved.
- **Cause:** It was compared only with the confirmed log and the outbox.
- **Fix:** Typed payments are stored before they are issued, as rows are, and a trustline that has not caught up also compares
  with those that its log lacks. After a restore nothing on the node knows them, so each payment is a question until the first
  catch-up. A question after every start was rejected, because a restart with an absent peer is ordinary.
- **Test:** In `tests/node/transfers`: `doubts::payment_before_the_catch_up_is_compared_with_those_that_the_ledger_lacks`,
  `doubts::restored_node_asks_about_each_payment_until_it_has_caught_up_once`, which failed with 0.3.0.
  `doubts::node_with_only_its_key_asks_about_a_payment_on_a_trustline_that_it_opens_again` was added later.
- **Cost:** One more sync for each request with typed payments.
