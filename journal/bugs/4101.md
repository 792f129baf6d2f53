# 4101: A bank row confirms the wrong one of two equal announcements, and its own books it again

- **Status:** fixed by a question.
- **Found by:** the [model test](../payment-model.md) of payments and imports, written by a model (seed 900407).
- **Symptom:** Two announcements of 200 hold one invoice. The row of the second payment names only that invoice, and confirms the first
  announcement. The owner then confirms the second one by hand, with the row's date. The debt falls by 400, although only 200 is known to have arrived.
- **Cause:** `find_duplicate` takes two payments with different announcements for distinct money, also if a statement has chosen one of those.
- **Fix:** `find_exchanged_announcement` in `transfers/questions.rs`. The confirmation gets 409 `needs_confirmation` if a booked row has its amount, one of
  its invoices and a near date, and was saved while its announcement was open. `duplicate` is not offered, because that announcement now holds the other money.
- **Test:** `asks_about_an_announced_payment_whose_row_has_confirmed_an_equal_announcement`, which failed before.
  `asks_about_an_announcement_only_if_a_booked_row_may_be_its_money` has the ordinary cases.
- **Cost:** That question, also if the row has named the other announcement. The payment does not keep the row's text.
