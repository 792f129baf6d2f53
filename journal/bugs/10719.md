# 10719: An open amount that is rounded up stops a complete export

- **Status:** fixed.
- **Found by:** a tester, which is a model, at 3634e900.
- **Symptom:** 1200.00 exceeded the total of 1199.60.
- **Cause:** There was no tolerance.
- **Fix:** A whole open amount within 0.50 of the total is accepted.
- **Cost:** None.
- **Test:** `outside/erpnext_rounded_total` in checks/finds.
