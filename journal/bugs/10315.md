# 10315: A stale holder revives a withdrawn invoice after a confirmed restore

- **Status:** fixed.
- **Found by:** a tester, which is a model, on real nodes of 3634e900.
- **Symptom:** The invoice is saved, although two of three holders have its withdrawal.
- **Cause:** The confirmation ended the wait for documents that returned only later.
- **Fix:** Each returned document waits for half of the holders, or for a later confirmation.
- **Cost:** None.
- **Test:** `confirmation_covers_no_document_that_the_owner_has_not_seen`; `hosting/confirmed_restore_sends_withdrawn_invoice`.
