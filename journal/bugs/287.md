# 287: An invoice that a catch-up brought was set off before the hold of its open credit

- **Status:** fixed.
- **Found by:** the model test of payments and imports, written by a model, as a late hold (seeds: 200118, 201986).
- **Symptom:** A node is restored from a backup that lacks an invoice of 500, and reads a bank row of 200 for it while the peer is
  offline. The peer has a bill queued. After the catch-up, all 500 are set off.
- **Cause:** The review that derives the hold followed the catch-up by up to a second, and nothing deferred the set-off.
- **Fix:** A trustline that has an open transfer or a derived hold at the start, or gets one before its catch-up, is out of
  set-offs until its first review. See [overlapping holds](../overlapping-holds.md).
- **Test:** `sets_off_no_invoice_that_a_catch_up_brings_for_an_open_credit`.
- **Cost:** After a start, such a trustline joins clearing up to about a second later.
