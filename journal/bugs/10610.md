# 10610: The advice for an unmatched Xero contact cannot be followed

- **Status:** fixed.
- **Found by:** a tester, which is a model.
- **Symptom:** The error asked for the contact's code, which only the API can set.
- **Cause:** It did not say that an exact name works as an account code.
- **Fix:** The error and the manual say so. `AccountNumber` is not read, because a new code on each contact would make matches by name ambiguous.
- **Test:** None.
