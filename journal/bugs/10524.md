# 10524: An exported provisional amount is deducted twice

- **Status:** fixed.
- **Found by:** a tester, which is a model.
- **Symptom:** After the written-off customer returned, its balance was 3,400 instead of 4,000.
- **Cause:** The books had the assumed payment, and the log deducted the same amount when it became final.
- **Fix:** A statement adds the attested exports' assumed payments, net of reversals, back to its rows. Connectors do so too.
- **Cost:** Not measured. It applies only to accounts with such payments.
- **Test:** checks/finds/books/written_off_set_off_deducted_twice.py.
