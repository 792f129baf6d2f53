# 11320: The page misreports the directory connector

- **Status:** open.
- **Found by:** a tester, which is a model.
- **Symptom:** A resting file is reported as missing, a success shows no file or counts, and a failure blames an unrelated customer.
- **Cause:** Not traced.
- **Not fixed:** Not attempted yet.
- **Test:** None yet. It was seen in Chromium on real nodes.
