# 543: Lifts that have waited for a paused firm start before its invoice is planned

- **Status:** ended by [correctable lifts](../correctable-lifts.md). In release 0.4.0: open. Release 0.3.0 has it too.
- **Found by:** an independent test of the core on real processes, by a model.
- **Symptom:** A firm pauses at the end of trade, and none of its links fails. It saves the invoice that closes a ring when it resumes. A triangle is lifted 1.5 s later: 38%.
- **Cause:** The flooded wait ends with the firm's acknowledgement, while the invoice is deferred under a new lease. That lease is longer than the rest of the planning if it closely follows
  other leases. Lifts await a running lease only after a link has failed.
- **Fix:** None. Treating an acknowledgement that is over 2 s late like the return of a failed link did not change the reported workload, in which it is 1.4 s late.
  A lower threshold was not tried: a busy host can exceed it, and each such answer could delay lifts by up to 120 s while trade continues.
- **Test:** `lifts_wait_for_the_invoice_that_a_paused_firm_saves_when_it_resumes` is expected to fail.
- **Cost:** None.
