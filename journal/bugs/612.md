# Concurrent lists or changes of the contacts aborted the node

**Status:** Fixed.

**Found by:** The independent test of the network (by models).

**Symptom:** Unread pages, or one thread for each waiting change, exhausted 1 GiB.

**Cause:** Responses had no budget, and a change waited for its lock on a blocking thread.

**Fix:** Unread responses over 8 KiB share 96 MiB. Beyond that a large page, and a change with a large body, get 503 `overloaded`.
Eight queries of one route run at once. Changes of the contacts wait without a thread, 1,024 at most.

**Test:** `unread_pages_are_refused_beyond_the_limit`, `concurrent_changes_of_the_contacts_share_a_thread`. The tests of real
nodes fail with the program of 0.3.0.

**Cost:** Clients that do not read keep others from large pages for up to 30 s. Speed not measured.
