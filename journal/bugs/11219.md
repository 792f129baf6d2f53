# 11219: A copy answers `queued`, and then stops for good

- **Status:** fixed, within the limit under Fix.
- **Found by:** a tester (a model), on real nodes of 3634e900.
- **Symptom:** The invoice was in no list of the original.
- **Cause:** The API took changes before the first handshake, at which a copy exits.
- **Fix:** A change waits until a peer has admitted the process or each first dial has failed, for at most 3 s after the start. A copy that meets its original only later can still hold queued documents.
- **Cost:** That wait, once for each start.
- **Test:** `checks/finds/clients/copy_answers_queued_and_exits.py`.
