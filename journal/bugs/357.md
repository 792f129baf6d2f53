# 357: The whole amount of a partly recorded transfer was typed without a question

- **Status:** fixed.
- **Found by:** the model test of payments and imports, written by a model (seed 502628).
- **Symptom:** 100 of a row of 200 is recorded. A typed payment of 200 with its date was saved, so 100 counted twice.
- **Cause:** A typed payment was compared only with the open amount of a transfer.
- **Fix:** It gets `needs_confirmation` if it has the whole amount of a partly recorded transfer, and neither another date nor other invoices.
- **Test:** `asks_about_the_whole_amount_of_a_transfer_of_which_a_part_is_recorded`.
- **Cost:** None.
