# 10528: "Paid twice" shows money that was paid once

- **Status:** fixed.
- **Found by:** a tester, which is a model, at 3634e900.
- **Symptom:** The customer's debit of a part payment counted as an overpayment.
- **Cause:** The export had posted the invoice net of that payment.
- **Fix:** A correction records the total of an invoice that an export posts ([12414](12414.md)). A file without totals cannot show that part.
- **Cost:** One entry for each such invoice. It needs ledger version 11.
- **Test:** `books/false_paid_twice_after_part_payment` in checks/finds.
