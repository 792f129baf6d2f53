# 11316: The Payments dialog shows the announced amount as received

- **Status:** open.
- **Found by:** a tester, which is a model.
- **Symptom:** It shows "Received 1,340.50" after a confirmation of 1,300.00.
- **Cause:** Not traced.
- **Not fixed:** Not attempted yet.
- **Test:** None yet. It was seen in Chromium on real nodes.
