# A decision closed a transfer whatever was booked

- **Status:** fixed.
- **Found by:** The independent test of the page (a model).
- **Symptom:** 200 of 550 closed the transfer, `duplicate` of 1,000 against 600 dropped 400, and 2,000 was confirmed for a row
  of 1,970.
- **Cause:** A transfer had one document and no amounts.
- **Fix:** A transfer has parts, and what they leave stays open and held. A payment above the open amount is a question.
  `typed::short_transfer_and_its_announcement_are_one_payment_in_either_order` asserted that 500 is confirmed for a row of 485
  without one; it now asserts the question, and then the same result.
- **Test:** In `tests/node/transfers`: `conservation::payment_of_a_part_leaves_the_rest_open_and_held`,
  `conservation::duplicate_takes_only_what_each_payment_has`, which failed with 0.3.0.
- **Cost:** Format 2 of `transfers.sqlite`. A confirmation after an unstated bank charge needs `--yes`.
