# 713: A booked set-off could only be booked again

**Status:** fixed

**Found by:** the independent test of the page, a model

**Symptom:** The row of a set-off that was booked from the notices was held. Its message named an option that the page
lacked, and both buttons counted the set-off twice.

**Cause:** The page had no field for `set_offs_booked`, and the report did not say that a difference may be a set-off.

**Fix:** The page has the check box. `difference.remedy` is `document_unless_set_off` if the difference assumes that the file
lacks a set-off. Both forms then need the confirmation that the amount is no booked set-off, and the printed commands carry
that condition. Removing the buttons lost: the difference can really be a payment.

**Test:** In `crates/node/web/tests`, `differences.test.js`: "releases a row whose set-off was booked from the notices, and
books it no second time", "records a payment beside a set-off that is confirmed not to be booked". The browser tests failed
with the binary of 0.3.0.

**Cost:** One more click for a payment beside an unexported set-off.
