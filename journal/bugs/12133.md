# 12133: Tryton keeps a bill payable that its set-off overpays

- **Status:** fixed.
- **Found by:** a tester, which is a model.
- **Symptom:** 300 stayed on account beside a bill with 200 open.
- **Cause:** Tryton links no line that overpays an invoice.
- **Fix:** The draft splits the line. A bill that is entered later, with less open than the posted line, still needs the bookkeeper, and gets a warning.
- **Cost:** Not measured.
- **Test:** `payrun/tryton_leaves_overpaid_bill_open`.
