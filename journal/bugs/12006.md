# 12006: A holder without its disk counts for the quorum

- **Status:** open.
- **Found by:** a tester, which is a model.
- **Symptom:** Of two holders with a withdrawal, one loses its ledger and one is off. The supplier returns to an old directory, and the invoice is saved.
- **Cause:** `has_quorum` counts the answer of a holder that has lost its segments.
- **Not fixed:** Not attempted yet.
- **Test:** `checks/finds/core/holder_without_its_disk_counts_for_the_quorum.py` is expected to fail.
