# 201: A payment erased the dispute of the rest of its invoice

- **Status:** fixed.
- **Found by:** the independent test of the page, by a model.
- **Symptom:** With 300 of 1,000 disputed and 700 announced, an unannounced payment of 700 ended the dispute. The 300 was then set off.
- **Cause:** `trim_shares` kept one side's holds within the remainder, and cut disputes first.
- **Fix:** Each hold is cut to the remainder by itself. Part of [ledger version 4](../ledger-version-4.md).
- **Test:** `unannounced_payment_leaves_the_dispute_and_the_announcement` pins the old and the new result. The checker's property test
  asserts for every entry that other holds stay. The reproduction `payment_erases_dispute` passes. With an older peer the payment is a
  question: `finds_the_hold_that_a_payment_would_erase_under_the_rules_of_version_3`.
- **Cost:** Needs ledger version 4 at both ends, and format 4. Each entry is 2 bytes longer. One side's holds can add up to more than an
  invoice's remainder.
