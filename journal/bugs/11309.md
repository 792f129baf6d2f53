# 11309: A limit refuses a payment that is entered on the page

- **Status:** fixed in [ledger version 11](../ledger-version-11.md). A trustline with a peer of 0.5.0 keeps the old rule. It was not run in a browser.
- **Found by:** a tester, which is a model.
- **Symptom:** As in [10803](10803.md).
- **Cause:** The same.
- **Fix:** The same.
- **Cost:** Not measured.
- **Test:** `credit_beyond_the_limit_is_saved_and_pays_the_next_invoice`.
