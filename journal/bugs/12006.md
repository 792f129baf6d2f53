# 12006: A holder without its disk counts for the quorum

- **Status:** fixed, within the limit under Fix.
- **Found by:** a tester, which is a model.
- **Symptom:** Of two holders with a withdrawal, one loses its ledger and one is off. The supplier returns to an old directory, and the invoice is saved.
- **Cause:** `has_quorum` counts the answer of a holder that has lost its segments.
- **Fix:** A holder that reports a lost disk, has no segment, or lacks one that it has confirmed counts for no quorum. The list is stored without it, because the next upload hides its loss. A holder with an old disk still counts if neither it nor the firm's disk knows of a later segment, because it then equals one that lags.
- **Cost:** With one such holder and one that is off, the documents of earlier runs wait for that one or for the owner.
- **Test:** `holder_that_has_lost_the_record_counts_for_no_quorum`, `checks/finds/core/holder_without_its_disk_counts_for_the_quorum.py`. `holder_with_an_unnoticed_old_disk_counts_for_no_quorum_of_an_empty_disk` is expected to fail.
