# 12220: Two replaced holders complete a recovery

- **Status:** narrowed. [13802](13802.md), [13803](13803.md) and an old copy remain.
- **Found by:** a tester, which is a model.
- **Symptom:** A firm without an open port recovers from a replaced holder. It ends `running`, and saves a withdrawn invoice.
- **Cause:** `choose_holders` replaces a majority while that is away, so quorums of the old and the new list share no holder.
- **Fix:** Unless most holders have a record from the three days before the restore, the earlier documents wait until all partners but one have answered. An ending reaches two holders, so one of them answers. An old copy that only its replaced holders answer looks like a firm after a holiday, and still sends them.
- **Cost:** After such a restore with two partners off, the owner confirms `unconfirmed_documents`.
- **Test:** `replaced_holders_release_no_document_without_the_other_partners`; `checks/finds/operator/replaced_holders_complete_recovery.py`, which is not in CI.
