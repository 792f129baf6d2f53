# 11114: A camt.053 file of 26 MiB is refused

- **Status:** fixed.
- **Found by:** a tester, which is a model, at 3634e900.
- **Symptom:** The error named too many nodes.
- **Cause:** The limit of 2 million nodes was below what 32 MiB of statements have.
- **Fix:** The limit is one node for each 8 bytes of the largest file.
- **Cost:** The tree may take about 300 MB instead of 150 MB, by the size of a node.
- **Test:** `stress/camt_below_size_limit_is_refused` in checks/finds.
