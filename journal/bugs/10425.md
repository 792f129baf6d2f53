# 10425: An export repeats what an unreachable connector has booked

- **Status:** fixed.
- **Found by:** a tester, which is a model.
- **Symptom:** The next export had both booked lines again, without a warning.
- **Cause:** The removal ignored that it could not read the books.
- **Fix:** It fails if a final set-off is in no export and the books are unreadable or partly booked, and names the first reference. So does a change to other books. `connector remove --yes` confirms.
- **Cost:** During an outage the owner must check the books by hand.
- **Test:** `test_removal_needs_confirmation_if_unreadable_books_may_have_a_set_off`, checks/finds/payrun/export_repeats_set_offs_of_unreachable_connector.py.
