# 530: A pruning that followed a `Restore` offer hid a cycle for good

- **Status:** fixed.
- **Found by:** seed 12,003,922 of the campaign's first set, run by a model. It also fails on commit 9b7804b.
- **Symptom:** After several restarts, a silent network of four firms left a cycle.
- **Cause:** The last link of a node came up with a retained plan. The node offered that plan, and then pruned the link. The peer took both. The answer to the offer
  reset the pruning only at the node, which therefore never withdrew it.
- **Fix:** The node announces that reset.
- **Test:** `campaign::pruning_that_crosses_the_answer_to_a_restore_hides_no_cycle`, which failed before, and
  `pruning_that_has_followed_an_offer_is_withdrawn_at_the_peer_too`, which depends on no seed.
- **Cost:** One message in that case.
