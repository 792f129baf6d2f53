# 11312: "Approve new key" does not say that it saves what the firm has queued

- **Status:** fixed.
- **Found by:** a tester (a model), in a browser on real nodes of 3634e900.
- **Symptom:** An invoice that was queued under the blocked key was saved and set off at the approval.
- **Cause:** That documents queue until the approval is the documented behaviour, but only the dialog of Unblock named the consequence.
- **Fix:** The dialog names it, and the check to make first. The node's behaviour is unchanged: the documents are in the outbox of the firm that has the new key, and only that firm can tell which are its own.
- **Cost:** None.
- **Test:** "blocks a key, replaces it" in `crates/server/web/tests/keys.test.js`.
