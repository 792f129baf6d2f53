# 12124: Tryton's credit note hides the bill with its reference

- **Status:** fixed.
- **Found by:** a tester, which is a model.
- **Symptom:** The set-off stayed an open line, and the bill payable.
- **Cause:** A line was linked only if exactly one invoice had its number.
- **Fix:** It is linked to the first matched invoice that it pays.
- **Cost:** Not measured.
- **Test:** `payrun/tryton_credit_note_with_bill_reference_hides_the_bill`.
