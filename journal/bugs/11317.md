# 11317: The preview of an export mislabels the invoices that it closes

- **Status:** open.
- **Found by:** a tester, which is a model.
- **Symptom:** They are "Skipped" or "Already saved", and an omitted one has no row.
- **Cause:** Not traced.
- **Not fixed:** Not attempted yet.
- **Test:** None yet. It was seen in Chromium on real nodes.
