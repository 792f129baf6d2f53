# 722: Sending again after a lost response was not harmless

**Status:** fixed

**Found by:** the independent test of the page, a model

**Symptom:** The page advises sending a form again. That made a second invitation, and after Replace key the page signed out
without a cause.

**Cause:** An invitation without an account code had no identity. The new token exists only in the lost response.

**Fix:** `POST /v1/invitations` takes a `request_id`, which the page draws for each form. Treating an equal label and terms
as a repeat lost: two firms may have one name. The tab notes that it has asked for a new key, and its sign-in form then says
that the key has changed and what to do.

**Test:** In `crates/node/web/tests`, `invitations.test.js`: "makes one invitation if its form is sent again after a lost
response", "says that the key has changed if the response to its replacement is lost". The browser tests failed with the
binary of 0.3.0.

**Cost:** One optional field in `contacts.json`.
