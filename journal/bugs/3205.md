# 3205: A refund of a part of a credit restores all of it, or is skipped

- **Status:** fixed.
- **Found by:** an independent test of 9b7804b by a model.
- **Symptom:** A refund of 900 of a credit of 1,000 is paired, and `returned` restores 1,000. A refund of 100 is skipped, so the
  debt stays too low.
- **Cause:** A return always undid a whole credit, and a difference of up to 10% counted as a charge.
- **Fix:** `returned` undoes only the amount of the debit, and the rest of the credit can be recorded or returned later. A smaller
  debit is paired if it names an invoice of the credit or has a word for a refund. See [conserved
  returns](../return-conservation.md).
- **Test:** `refund_of_a_part_of_a_credit_restores_only_that_part` and `returns_of_one_credit_restore_at_most_its_amount`, which
  failed before, and `fee_of_a_return_leaves_the_credit_to_that_return`.
- **Cost:** Each refund to a peer with a larger credit of the last 60 days needs a decision. A refund without such a credit is
  still skipped.
