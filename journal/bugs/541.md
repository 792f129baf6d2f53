# 541: An outage during a lift took an honest link out of clearing for 400 s

- **Status:** ended by [correctable lifts](../correctable-lifts.md). In release 0.4.0: open.
- **Found by:** simulated rings with one fault at the end of trade, by a model.
- **Symptom:** One firm was cut off for 95 s just as a ring was being reserved. After its return a triangle was lifted in place of the ring: 25 to 37%.
- **Cause:** The lift aborted, but the nodes that it had not reached kept its claim. The last of them timed out after 30 s, counted the claim as lost,
  and excluded its link to the initiator. The plan then lacked the ring.
- **Fix:** None is in the code. In a prototype, the initiator released the claim toward those nodes when its own reservation aborted, or when it lost that link. That cleared the ring in all 96
  runs of the test's scenario. But a queued hold then aborted a lift that commits today. A form that needs a claim of 5 s for the second case was not validated by the full campaign.
- **Test:** `lift_that_an_outage_aborts_excludes_no_link_of_its_loop` is expected to fail.
- **Cost:** None.
