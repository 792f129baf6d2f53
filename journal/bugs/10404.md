# 10404: A bill is paid twice after the supplier's import misreads the run's text

- **Status:** fixed.
- **Found by:** a tester, which is a model.
- **Symptom:** Of `SBK… 41, 42` only 42 was read and paid in full, so the next run paid a part of 41 again.
- **Cause:** The numbers of the text preceded those of the quoted announcement.
- **Fix:** The announcement's own invoices come first.
- **Cost:** Not measured.
- **Test:** `prefers_the_reference_of_a_run_to_names_and_numbers`, and checks/finds/payrun/run_pays_bill_again_after_misread_transfer.py.
