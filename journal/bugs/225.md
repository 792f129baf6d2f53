# 225: A slow clock defeats the other firm's delay of set-offs

**Status:** fixed. The rest needed a follower of 0.3.0, which is no longer supported. **Found by:** the independent test of the core (a model).

**Symptom:** With `delay_hours` 48 and a follower that was 3 days slow, two invoices were set off as soon as the clock was corrected.

**Cause:** The delay counts from the booking time, which follows the slower clock. It must, because a follower refuses entries that are far ahead of its clock.

**Fix:** The sequencer stores by how much such invoices were behind the later of the two clocks. Once that lag has shrunk, it allows no set-off on the
trustline while one of them is mature only by the error. Entries keep their form, so a follower of 0.3.0 accepts them.
Two designs lost. Restarting the delay at each correction stops all set-offs of a device that boots with an old clock every day. Delaying only
the `mature` entry is not enough, because a credit or an approval frees its invoice too.

**Test:** `delay_lasts_its_hours_after_a_clock_is_corrected`, which fails without the fix; `clock_that_stays_slow_stops_no_set_off_in_steady_trade`,
`clock_that_was_far_ahead_pauses_set_offs_for_at_most_one_delay`, and the reproduction `slow_peer_clock_skips_delay`.

**Cost:** A field in the trustline's record of format 4. The trustline's other invoices wait too, for up to the delay. Differences of up to 15 minutes are ignored.
With a follower of 0.3.0, bilateral set-offs cannot be deferred, so a credit or an approval still frees its invoice early:
`credit_ends_no_delay_early_with_a_follower_of_ledger_version_3` is expected to fail. A sequencer of 0.3.0 keeps the whole bug.

That follower computes each entry's set-offs itself, so the sequencer can only withhold the entry. It would have to keep the firm's payments and credit notes out of the log for up to the delay,
which can be a year, and the balance would be wrong meanwhile. That was not built. An old sequencer chooses the booking times and appends `mature` alone, so a follower could only refuse its log.
