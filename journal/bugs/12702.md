# 12702: A queued dispute passes the firm's own earlier announcement

- **Status:** fixed.
- **Found by:** a tester (a model), on real nodes, as a regression of the fix of [10107](10107.md).
- **Symptom:** The announcement waited for the peer's queued credit note. The later dispute took the whole bill, the announcement was refused, and a run paid that money again.
- **Cause:** Any later document passed one that waited for the peer.
- **Fix:** A hold waits behind such a document. It is not reported to the peer meanwhile, so the two ends cannot wait for each other.
- **Cost:** The peer's announcement or `finalize` can pass that hold, as in 0.5.0.
- **Test:** `checks/finds/payrun/dispute_passes_own_queued_announcement.py`.
