# 143: An invoice passes a credit that is proposed again, and is refused

- **Status:** open.
- **Found by:** an independent test of the core's fixes on real processes, by a model.
- **Symptom:** In one outage the follower queues a credit note with `raise_limit`, and an invoice that fits only after it. The sequencer queues
  an invoice. The credit note is saved, and the follower's invoice is listed as refused. 0.3.0 refuses both.
- **Cause:** The fix of [129](129.md) proposes the credit note again, but the invoice has been rejected by then.
- **Fix:** Not tried. A rejection could wait for the answers to earlier proposals, and be repeated with one of them.
- **Test:** `invoice_that_needs_an_earlier_credit_is_saved_although_that_is_proposed_again` is expected to fail.
- **Cost:** None.
