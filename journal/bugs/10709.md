# 10709: An account number loses its prefix

- **Status:** fixed.
- **Found by:** a tester, which is a model.
- **Symptom:** `19-123457` becomes another valid account.
- **Cause:** Hyphens were removed.
- **Fix:** They are kept. A number that was stored without one must be entered again.
- **Cost:** Not measured.
- **Test:** `accepts_printed_spellings`, `checks/finds/outside/account_number_prefix.py`.
