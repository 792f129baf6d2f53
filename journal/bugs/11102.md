# 11102: A large record deletes itself at all holders

- **Status:** fixed.
- **Found by:** a tester, which is a model, on real nodes of 3634e900.
- **Symptom:** After 800,000 queued invoices and a restart, no holder has a record, and nothing says so.
- **Cause:** A holder that had no room for a second snapshot was dropped, and told to discard the first. Endings were never pruned.
- **Fix:** A partner discards its record only once the connected holders have a complete one. One holder at a time may discard it to make room, while all others have one. The quota is 192 MiB, the outboxes have a common limit, old refusals are pruned, and `unstored_record` tells the owner. A record of over 192 MiB stays at its last complete state.
- **Cost:** A holder keeps up to twice as much for one partner, within the same total.
- **Test:** `holders_without_room_keep_the_last_record_and_the_owner_is_told`, `refusals_take_a_bounded_part_of_the_record_and_stay_refused`; `stress/large_outbox_deletes_recovery_record`.
