# 11113: Legal exports abort a hosted firm

- **Status:** fixed: its script passed once, with all five exports, at 60c57ffd. Several such exports at once (11425) are not measured.
- **Found by:** a tester, which is a model.
- **Symptom:** The third export of 200,000 rows and 30 MiB ends the process with a failed allocation. It restarts and continues.
- **Cause:** A plan took 4.2 KB for each row, of which the index of numbers had 1.3 KB. And `RLIMIT_DATA` counts what glibc keeps free in the
  arena of each thread: between two exports the node had 956 MB of data, of which 128 MB were resident.
- **Fix:** The index shares its strings, and is freed before the statement is applied. A host starts each firm with one arena.
  The peak of data was 1,036 MB in three exports before, 821 MB with the first change, and 601 MB in two exports with both.
- **Cost:** The threads of a hosted firm share the allocator's lock. Two exports took 83 and 42 s against 76 and 26 s, on a machine too busy to tell the cause.
- **Test:** `checks/finds/stress/legal_exports_abort_hosted_firm.py`. It is not in CI.
