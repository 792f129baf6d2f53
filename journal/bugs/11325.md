# 11325: The page's messages name options and fields, and its input checks are uneven

- **Status:** open.
- **Found by:** a tester, which is a model.
- **Symptom:** Errors name `--confirm-layout` or `Execution_date`. A changed role does not reach an open page. The currency EUX is accepted; the name "Sean O’Brien" and a key in groups of four are refused.
- **Cause:** Not traced.
- **Not fixed:** Not attempted yet.
- **Test:** None yet. It was seen in Chromium on real nodes.
