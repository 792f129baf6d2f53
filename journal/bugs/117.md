# A recovered node refuses a saved invoice, and `attention` shows a resolved refusal

**Status:** fixed

**Found by:** journal (a model)

**Symptom:** A day after a recovery, a document for a trustline whose peer had not dialed got 422. `attention` listed a refusal
whose number was queued again.

**Cause:** The node assumed that every peer dials within a day. The books cannot see the outbox.

**Fix:** A recovered node answers a document for an unknown trustline with 503 for good. The store dismisses the refusal, so both
lists agree, and both know other spellings of a saved number.

**Test:** node `answers::recovered_node_never_refuses_a_document_of_a_trustline_that_it_may_have_lost`,
`new_issue_of_a_number_removes_its_refusal_from_both_lists_for_good`. Both failed before the fix.

**Cost:** At a recovered node, a mistyped trustline id in a document gets 503 instead of 422 until the owner deletes the file
`recovered`.
