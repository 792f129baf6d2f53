# 146: Set-offs and maturity waited for good on a link with a round trip of over 2 s

- **Status:** fixed with ledger version 6 at both ends. With a follower of version 4 or 5, which no release has, they still wait.
- **Found by:** a review of the fix of [144](144.md), by a model.
- **Symptom:** Documents were saved, but the sequencer pinged without end and appended no `mature` entry. Opposite invoices stayed open, and
  delayed invoices never became clearable.
- **Cause:** The sequencer needs a report of the follower's holds that is younger than the 2 s before the answer `queued`. No frame on such a link is.
- **Fix:** The sequencer requests a lease of 1.5 round trips, and appends the entry within it. During the lease the follower stores a hold, a credit
  or a restriction as usual, but does not answer it as `queued`. It stores the lease's end in the field `clock_proof`, which only a sequencer had used.
  Two designs lost. With the follower's consent in place of a lease, a hold can be answered `queued` while the consent is in flight, which is 144 again.
  A longer timeout for every hold would slow the answer wherever a peer is silent.
- **Test:** `set_offs_and_maturity_continue_on_a_link_whose_round_trip_is_always_over_two_seconds` and `repeated_leases_delay_a_hold_once_and_no_invoice`,
  which failed before. `no_set_off_passes_a_hold_that_is_queued_after_a_failure_during_a_lease` fails if the follower ignores the lease, or forgets it at a restart.
  In 10,000 seeds of `campaign::answers` with one link of a 2 to 5.8 s round trip, no set-off passed any of 61,455 queued holds. 23 seeds missed the time limits
  of lifts and of silence, which assume faster links.
- **Cost:** Ledger version 6, with one new message and no new stored format. On such a link, a set-off takes about three more round trips and one sync, and the answer
  to a hold can take up to 22 s instead of 2 s. A dishonest sequencer can cause that delay on its own trustline. A round trip that is always over 20 s gets no lease,
  but no connection can be made over it either. A second import that runs during the wait reports the first one's documents as queued, as it does in the first 2 s.
