# 719: "The same money" reported a recorded payment

**Status:** fixed

**Found by:** the independent test of the page, a model

**Symptom:** After that answer the page said "Payment T-1 is recorded", although only the announcement had ended.

**Cause:** The page named the kind of its request, not what the request writes.

**Fix:** It reports the end of the announcement, with no further payment.

**Test:** In `crates/node/web/tests`, `receipts.test.js`: "reports no payment after the answer that it is the same money".
The browser tests failed with the binary of 0.3.0.

**Cost:** None.
