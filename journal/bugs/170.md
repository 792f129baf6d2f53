# 170: A refusal asked for a limit that its request had raised

- **Status:** fixed.
- **Found by:** a model that reviewed the checker of the load.
- **Symptom:** A credit note with `--raise-limit` also exceeded the peer's limit. The refusal said that this firm must raise its
  `accepted_limit`, which the request had just done.
- **Cause:** The message read the confirmed terms, and a sequencer's own change is confirmed after its refusal.
- **Fix:** The refusal of such a request names only the peer's limit. The raised limit stays, as the documents say.
- **Test:** `refusal_asks_for_no_limit_that_its_request_has_raised`, which failed before.
- **Cost:** None.
