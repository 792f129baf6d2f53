# 143: An invoice passes a credit that is proposed again, and is refused

- **Status:** fixed.
- **Found by:** an independent test of the core's fixes on real processes, by a model.
- **Symptom:** In one outage the follower queues a credit note with `raise_limit`, and an invoice that fits only after it. The sequencer queues
  an invoice. The credit note is saved, and the follower's invoice is listed as refused. 0.3.0 refuses both.
- **Cause:** The fix of [129](129.md) proposes the credit note again, but the invoice has been rejected by then.
- **Fix:** A follower does not propose an invoice that exceeds the limit in its own log, while a credit with `raise_limit` has no answer.
  Repeating the invoice after its rejection was not chosen, because it would then pass the later documents.
- **Test:** `invoice_that_needs_an_earlier_credit_is_saved_although_that_is_proposed_again`, which failed before.
- **Cost:** One round trip before such an invoice. An invoice that needs the credit only because of the sequencer's concurrent entries can
  still pass it (read, not tried).
