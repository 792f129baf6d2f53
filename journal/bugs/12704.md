# 12704: A stalled lift stops announcements once the supplier attests a day

- **Status:** fixed.
- **Found by:** a tester (a model), on real nodes, as a regression of the fix of [10107](10107.md).
- **Symptom:** The posted day waited behind an invoice that waited for a third firm, and the customer's announcement waited with it.
- **Cause:** The blocked attestation was reported to the peer as a hold.
- **Fix:** A blocked posted day is not reported. A blocked statement still is, because it may lower the debt.
- **Cost:** None known.
- **Test:** The script `stalled_lift_stops_announcements_through_a_posted_day.py` in `checks/finds`.
