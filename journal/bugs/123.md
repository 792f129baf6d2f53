# A blocked invoice is not retried once it fits

**Status:** fixed

**Found by:** core (a model)

**Symptom:** An invoice kept waiting for a reservation after an opposite invoice had made room.

**Cause:** No invoice unblocked any document.

**Fix:** An invoice unblocks the documents that it can make valid, and a `mature` entry all. Unblocking all after every invoice
made a waiting hold impossible to withdraw for a round trip.

**Test:** simulation `answers::blocked_invoice_is_saved_once_a_counterclaim_makes_it_fit`. It failed before the fix.

**Cost:** One more proposal for each such document and batch of entries.
