# 12008: `limit` answers "as requested already" while a raised limit is unconfirmed

- **Status:** fixed for its only known trigger.
- **Found by:** a tester, which is a model.
- **Symptom:** The limit is 50,000 after the reconnection.
- **Cause:** `build_change` does not read the unconfirmed tail, where [10112](10112.md) left a raise.
- **Fix:** That credit note now gets 409 `needs_confirmation` before any raise. `build_change` is unchanged.
- **Cost:** Not measured.
- **Test:** `checks/finds/core/limit_misses_an_unconfirmed_raise.py`.
