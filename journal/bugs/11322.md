# 11322: The page shows a refused key as "Peer offline"

- **Status:** open.
- **Found by:** a tester, which is a model.
- **Symptom:** A blocked firm's notice also says "Can still grow", and falls to 0.00 after the approval.
- **Cause:** Not traced.
- **Not fixed:** Not attempted yet.
- **Test:** None yet. It was seen in Chromium on real nodes.
