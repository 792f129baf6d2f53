# 11323: A listed credit hides its payer's name

- **Status:** open.
- **Found by:** a tester, which is a model.
- **Symptom:** Its dialog offers no other firm. An e-invoice that is chosen twice is also reported as "Queued".
- **Cause:** Not traced.
- **Not fixed:** Not attempted yet.
- **Test:** None yet. It was seen in Chromium on real nodes.
