# 10611: Xero may refuse `summaryOnly` with a filter or an order

- **Status:** fixed, without a reproduction.
- **Found by:** a tester, which is a model.
- **Symptom:** Users report HTTP 400 for some such queries.
- **Cause:** The specification does not say which combine.
- **Fix:** No query has it. Responses are larger, which was not measured.
- **Test:** None.
