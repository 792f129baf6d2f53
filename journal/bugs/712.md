# 712: A voided or credited invoice offered only Record payment

**Status:** fixed

**Found by:** the independent test of the page, a model

**Symptom:** The row of a QuickBooks void, or of an invoice that a credit memo had lowered, had one button, which booked
money that never arrived.

**Cause:** `difference.kind` is `payment` for every lower open amount, and the page and the command line took that guess as
certain.

**Fix:** A total of zero beside an open amount gives `credit_note`. For `payment` both clients offer both documents, because
accounting programs also show a credited invoice as paid. The same mistake was in the hold for a later due date, which needs
no document: `difference.remedy` is `release` there, and nothing is offered.

**Test:** In `crates/node/web/tests`, `differences.test.js`: the three tests "offers ...". The one about the due date fails
on 0.3.0 only because that release has no such hold. The browser tests failed with the binary of 0.3.0.

**Cost:** One more field in the import report.
