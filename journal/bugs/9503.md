# 9503: A receipt in Xero that quotes a set-off counts as its booking

- **Status:** open.
- **Found by:** a second reading (by a model), reproduced against the fake.
- **Symptom:** A set-off of 300 is booked. The customer pays the other 700, and the receipt's reference starts with that of the set-off. The connector finds 1,000 for the line of 300 and stops, so the 700 stay clearable in their window.
- **Cause:** `Payment::convert_to_line` reads only the reference, on any account.
- **Not fixed:** A filter by the clearing account would book the old set-offs again after a change of that account. A fix needs the list of earlier clearing accounts, which the node does not store.
- **Test:** `test_imports_a_receipt_that_quotes_a_set_off` is expected to fail.
