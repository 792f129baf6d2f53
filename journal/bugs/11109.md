# 11109: No signed head for the upload that fills the quota of logs

- **Status:** fixed.
- **Found by:** a tester, which is a model, on real nodes of 3634e900.
- **Symptom:** Five saved invoices are lost at both ends, and nobody is told.
- **Cause:** Heads were sent only if the quota was full before the upload.
- **Fix:** Each new entry reaches the holders within seconds, or else its signed head.
- **Cost:** See [recent entries](../recent-entries.md).
- **Test:** `head_reaches_the_holders_behind_entries_that_fill_their_quota`; `stress/signed_heads_missing_when_log_quota_fills`.
