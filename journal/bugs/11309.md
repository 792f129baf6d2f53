# 11309: A limit refuses a payment that is entered on the page

- **Status:** fixed in [ledger version 11](../ledger-version-11.md). A trustline with a peer of 0.5.0 keeps the old rule. It was not run in a browser.
- **Found by:** a tester, which is a model.
- **Symptom:** As in [10803](10803.md).
- **Cause:** The same.
- **Fix:** The same.
- **Cost:** Not measured.
- **Test:** `credit_beyond_the_limit_is_saved_and_pays_the_next_invoice`.
- **The file of the same find:** It was offered after its bills or its account had changed. Its first download is now refused. A later one is unchanged, as promised, and the page and the command ask or warn. `records_the_download_of_a_file_and_refuses_an_outdated_one` and `payment-runs.test.js` show it.
