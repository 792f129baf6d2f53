# 11401: Both ends lose saved invoices with their disks

- **Status:** narrowed. The last three seconds can still be lost, as can entries beyond the quota of 32 MiB or without a connected third holder. `splits` does not list a lift whose edge is lost.
- **Found by:** a tester, which is a model, on real nodes of 3634e900.
- **Symptom:** An invoice that was saved 20 s earlier is in neither log.
- **Cause:** Entries reached the holders every five minutes.
- **Fix:** [They do so within seconds](../recent-entries.md). Each head that a holder returns is compared with the log, also after the catch-up, and `lost_entries` names split lifts.
- **Cost:** See that entry.
- **Test:** `entries_of_seconds_ago_return_if_both_ends_lose_their_disks`, `late_holder_proves_the_loss_of_an_entry`; `core/both_ends_lose_saved_invoices_with_their_disks`.
