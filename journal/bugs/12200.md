# 12200: A holder that is chosen again on one connection gets no snapshot

- **Status:** fixed.
- **Found by:** a tester, which is a model, on real nodes of 3634e900.
- **Symptom:** After `write-off` and its undoing, the holder has only later changes, and is shown as current.
- **Cause:** Its upload outlasted the discarding of its segments.
- **Fix:** An upload ends when its holder leaves the list.
- **Cost:** None.
- **Test:** `operator/returning_holder_gets_no_snapshot`.
