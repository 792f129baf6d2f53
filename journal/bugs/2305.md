# 2305: Receipts that the node had were held, with a command that booked them again

- **Status:** fixed. A receipt that is over 10 days from its payment needs a decision.
- **Found by:** the sixth independent test of payments and imports, by a model.
- **Symptom:** A receipt that was entered 18 days after its bank row was held, and the printed command booked it again. So were 500 + 500
  of one day after a payment of 1,000, if a payment of 500 followed.
- **Cause:** The message named no payment outside the 10 days. Single pairs of any distance preceded the sums.
- **Fix:** The nearest dates go first, whether single or summed. A free payment of the amount within 45 days is named, no command is
  printed, and a repeat with `--release` accepts it. See [receipt-matching.md](../receipt-matching.md).
- **Test:** `prefers_a_nearer_sum_to_a_single_payment`, `asks_whether_a_distant_payment_records_a_receipt`.
- **Cost:** A firm that enters its receipts at month end imports that day book twice. 0.3.0 asked nothing.
