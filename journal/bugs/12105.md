# 12105: The firm's own debit counts twice if two files print it differently

- **Status:** fixed.
- **Found by:** a tester, which is a model.
- **Symptom:** A run paid 200.00 of the open 600.00.
- **Cause:** `choose_action` compared only credits with the rows of earlier files.
- **Fix:** A debit is known if the log has one of its booking day and amount that its file lacks, unless their accounts or invoices differ.
- **Cost:** Two equal debits of one day in separate files count once, if neither names its account and their invoices do not differ.
- **Test:** `reports_each_debit_to_a_supplier_once`, and checks/finds/payrun/debit_in_two_formats_counts_twice.py.
