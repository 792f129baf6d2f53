# A hold's defaults ignore earlier items

**Status:** fixed

**Found by:** core (a model)

**Symptom:** A hold without `amount` held 50 of 5,050 after an approval in the same batch or outbox.

**Cause:** The API computed all defaults before it submitted any item.

**Fix:** The outbox record says which fields are defaults. The replica computes them when it sends the hold, and a follower first
waits for the answers to its earlier documents. See [the design](../document-decisions.md).

**Test:** node `answers::defaults_of_a_hold_follow_the_earlier_documents_of_its_batch_or_outbox`. It failed before the fix.

**Cost:** One round trip for each such hold in a follower's batch. The outbox shows a provisional amount.
