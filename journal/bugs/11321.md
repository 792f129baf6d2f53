# 11321: A firm that a `#join` link has created is not told its address

- **Status:** open.
- **Found by:** a tester, which is a model.
- **Symptom:** The used link is a dead end.
- **Cause:** Not traced.
- **Not fixed:** Not attempted yet.
- **Test:** None yet. It was seen in Chromium on real nodes.
