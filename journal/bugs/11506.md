# 11506: A payment is typed twice under two references

- **Status:** fixed for payments that name the invoices which they pay off.
- **Found by:** a review by a model of the stated limits.
- **Symptom:** The debt was too low, and nothing asked.
- **Cause:** Only the reference identified a typed payment.
- **Fix:** A payment needs a confirmation if one of the last 5 days has its amount and invoices, and has left less open of them. Equal amounts alone ask nothing, because standing orders and instalments have them.
- **Cost:** Not measured.
- **Test:** `books_money_that_is_entered_by_hand_exactly_once`.
