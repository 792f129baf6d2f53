# 13804: A confirmed restore keeps a replaced webhook

- **Status:** fixed. The fix of [10204](10204.md) had caused it.
- **Found by:** a tester (a model), on real nodes of 8fc85212.
- **Symptom:** The former recipient kept getting the firm's attention items, although a late holder had returned the later URL.
- **Cause:** A late holder's channel was skipped, also if it replaced one of the backup.
- **Fix:** It then deletes the backup's channel. Taking the later URL would reopen 10204, since the lost run may have removed that too.
- **Cost:** The owner sets the channel again.
- **Test:** `late_holder_deletes_a_channel_that_the_lost_run_has_replaced`; `checks/finds/operator/confirmed_restore_keeps_replaced_webhook.py`. The tester's script expected the later URL; it now expects none, which is the fix that the tester proposed.
