# 11113: Legal exports abort a hosted firm

- **Status:** open.
- **Found by:** a tester, which is a model.
- **Symptom:** The third export of 200,000 rows and 30 MiB ends the process with a failed allocation. It restarts and continues.
- **Cause:** Not traced.
- **Not fixed:** Not attempted yet.
- **Test:** `checks/finds/stress/legal_exports_abort_hosted_firm.py` is expected to fail. It is not in CI.
