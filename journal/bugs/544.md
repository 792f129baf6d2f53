# 544: A periodic batch just after the last invoice does not wait for a firm that is down

- **Status:** ended by [correctable lifts](../correctable-lifts.md). In release 0.4.0: open.
- **Found by:** simulated rings with one fault at the end of trade, by a model.
- **Symptom:** A firm is down for 30 s from just after the last invoice of 600 s of trade. A triangle is lifted 9 s after that invoice in place of a ring of 12: 25%.
- **Cause:** The periodic batch, 500 s after the start of the lease, falls into the outage. No node knows yet that trade has ended, and in steady trade no lift waits for an absent link.
- **Fix:** None was tried. It needs waits in steady trade, where some links are always absent. Those would delay every periodic batch of such a network.
- **Test:** `periodic_batch_after_the_last_invoice_waits_for_a_firm_that_is_down` is expected to fail. It ends at 38% in 4 of 8 seeds, and at 100% in all without the fault.
- **Cost:** None.
