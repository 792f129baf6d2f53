# 12800: The directory connector never imports an export that is sorted newest first

- **Status:** fixed.
- **Found by:** a tester (a model), on real nodes, as a regression of the fix of [11406](11406.md).
- **Symptom:** Each export had lost its last row, the oldest invoice, and so counted as cut. Paid invoices were set off.
- **Cause:** An export that followed a suspected cut was suspected again.
- **Fix:** No two exports in a row wait.
- **Cost:** Two cut exports in a row pass. The first export that loses its last row still waits for the next.
- **Test:** `checks/finds/payrun/directory_never_imports_newest_first_export.py`.
