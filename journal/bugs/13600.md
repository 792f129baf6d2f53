# 13600: A queued invoice vanishes behind another one with its number

- **Status:** fixed.
- **Found by:** a model's fuzzer of the outbox on real nodes (seed 503, with requests during a restore).
- **Symptom:** An invoice of 700.00 was answered as `queued`. It was neither saved nor listed in `refusals`.
- **Cause:** During a restore, a client queued 400.00 under the same number. A holder then returned the first invoice, which was refused as outdated. The lists omit a refusal once its number is saved, which the second invoice did at once.
- **Fix:** A returned document that is refused while a later one has its number is a conflict, which stays listed.
- **Cost:** None.
- **Test:** `returned_invoice_whose_number_is_reused_is_listed_as_a_conflict`.
