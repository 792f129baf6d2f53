# 11324: "Pay on" defaults to the UTC day

- **Status:** open.
- **Found by:** a tester, which is a model.
- **Symptom:** In Tokyo at 01:00, the file has yesterday's date.
- **Cause:** The default is not the local day.
- **Not fixed:** Not attempted yet.
- **Test:** None yet. It was seen in Chromium on real nodes.
