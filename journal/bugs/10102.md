# 10102: The slowest holder decides the recovered outbox

- **Status:** fixed.
- **Found by:** a tester, which is a model, on real nodes of 3634e900.
- **Symptom:** 6,987 of 10,000 queued invoices vanish with a ledger, although two holders have them.
- **Cause:** Only the outbox of the record with the latest stamp was taken.
- **Fix:** [The union of the records](../merged-records.md).
- **Cost:** A recovery keeps each fetched outbox in memory, encoded. The time was not measured.
- **Test:** `record_with_the_latest_stamp_hides_no_document_of_another`, `late_holder_returns_its_document_whatever_its_stamp`; `core/slowest_holder_decides_the_recovered_outbox`.
