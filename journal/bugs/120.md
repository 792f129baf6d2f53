# Documents pass the invoice or hold that they name

**Status:** fixed

**Found by:** core (a model)

**Symptom:** A payment, a credit note and a hold were refused while their invoice waited for the peer's opening. So was the
release of a hold that waited for a reservation.

**Cause:** Later documents pass a blocked one.

**Fix:** An invalid document that names an earlier blocked or paused one waits for it.

**Test:** simulation `answers::release_waits_for_its_blocked_hold` failed before the fix.
`documents_wait_with_their_invoice_for_the_opening_of_the_peer` was written after it.

**Cost:** The outbox gives `reservation` as the reason also for a document that waits for a paused one.
