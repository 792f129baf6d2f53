# 11318: Notifications omit a bill that awaits approval and a refused key

- **Status:** fixed.
- **Found by:** a tester, which is a model.
- **Symptom:** Neither was ever reported, although neither ends by itself.
- **Cause:** Their kinds, `held` and `peer_offline`, were omitted as routine.
- **Fix:** `AttentionItem::get_level` decides for each item, and each further bill raises the level.
- **Cost:** While a hold is listed, each check queries the books. Not measured.
- **Test:** `webhook_gets_each_bill_that_awaits_approval_and_a_refused_key`.
