# 13600: A queued invoice vanishes behind another one with its number

- **Status:** fixed.
- **Found by:** a model, while it traced [a report of the outbox fuzzer](../load-checker.md#the-outbox-fuzzer). It was shown only in the simulator.
- **Symptom:** An invoice that was answered as `queued` is neither saved nor listed in `refusals`.
- **Cause:** During a restore, a client queues other content under the same number. A holder then returns the first invoice, which is refused as outdated. The lists omit a refusal once its number is saved, which the second invoice does at once.
- **Fix:** A returned document that is refused while a later one has its number is a conflict, which stays listed.
- **Cost:** None.
- **Test:** `returned_invoice_whose_number_is_reused_is_listed_as_a_conflict`.
