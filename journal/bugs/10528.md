# 10528: "Paid twice" shows money that was paid once

- **Status:** fixed.
- **Found by:** a tester, which is a model, at 3634e900.
- **Symptom:** The customer's debit of a part payment counted as an overpayment.
- **Cause:** The export had posted the invoice net of that payment.
- **Fix:** As [10523](10523.md). A file without totals cannot show that part.
- **Cost:** The part payment counts as an early one, which can end the customer's window. The daily approval limit counts the total.
- **Test:** `books/false_paid_twice_after_part_payment` in checks/finds.
