# 11319: The audit list shows a repeat as an issue

- **Status:** open.
- **Found by:** a tester, which is a model.
- **Symptom:** A request that changed nothing is listed as an issue by the person who repeated it.
- **Cause:** Not traced.
- **Not fixed:** Not attempted yet.
- **Test:** None yet. It was seen in Chromium on real nodes.
