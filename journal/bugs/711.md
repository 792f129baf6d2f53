# 711: The page reported the repeat of a queued payment as queued

**Status:** fixed

**Found by:** the independent test of the page, a model

**Symptom:** With the peer off, the payment "Rent" was recorded twice. The page showed two "Queued" messages, and there was
one payment. The node's message about the transfer that a payment records was not shown.

**Cause:** `reportReceipt` composed its own text from `state`, and looked at `effect` only for a saved document.

**Fix:** The page shows the receipt's `message`. Every `effect` other than `new` keeps the form open. The resolution of a
transfer also shows its receipt.

**Test:** In `crates/node/web/tests`, `receipts.test.js`: "reports the repeat of a queued payment as a repeat", "names the
open transfer that a typed payment records". The browser tests failed with the binary of 0.3.0.

**Cost:** Amounts and times in these messages have the API's format, not the browser's.
