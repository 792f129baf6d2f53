# 10303: A clerk withdraws the owner's terms

- **Status:** fixed.
- **Found by:** a tester, which is a model, on real nodes of 3634e900.
- **Symptom:** A queued limit of zero, a stop of set-offs and a closure are deleted with 204.
- **Cause:** The route's role applied to each kind of document.
- **Fix:** The kinds that only an owner issues need an owner.
- **Cost:** None.
- **Test:** `clerk_withdraws_only_documents_that_a_clerk_may_issue`; `hosting/clerk_withdraws_owner_terms`.
