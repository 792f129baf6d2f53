# 7651: A run paid a bill again after its money was booked to another invoice

- **Status:** fixed.
- **Symptom:** A run paid A. The supplier confirmed the announcement with `--invoice X`, or booked the money unannounced and ended the announcement with `--duplicate`. Each later run paid A again, also when X was excluded or beyond the daily approval limit. A short confirmation of an announcement that named no invoice had the same effect.
- **Cause:** The planner compared only the amounts of an announcement and of the payment that ended it.
- **Fix:** A payment confirms an announcement only by the part that cannot have paid other invoices, and only if it follows it. The rest is left out as `short_confirmation`, although the total may be owed: the payer announces that by hand. One row of the test had expected the second payment.
- **Test:** `pays_only_what_nothing_else_pays`, the rows with `ShortConfirmation`.
