# 11221: Another document under its number hides a refusal from the feed

- **Status:** fixed.
- **Found by:** a tester, which is a model, on real nodes of 3634e900.
- **Symptom:** A client never learns that its queued invoice was refused.
- **Cause:** The feed compared only numbers.
- **Fix:** It omits a refusal only if the same content is saved or queued.
- **Cost:** A client that issues a correction before it reads the feed still gets the refusal.
- **Test:** `feed_omits_a_refusal_only_if_the_same_document_is_queued_again`, which asserted the omission for other content; `clients/refusal_is_hidden_by_another_document`.
