# 718: An invitation with a used account code replaced or repeated another firm's

**Status:** fixed

**Found by:** the independent test of the page, a model

**Symptom:** Inviting a firm with the code of an open invitation removed that one, or returned its string if the terms were
equal.

**Cause:** The code alone identified an invitation.

**Fix:** The request is refused with `conflict` if the open invitation has another label, or lacks the request's
`request_id`, which the page always sends. A file's row that replaces an invitation says so. Refusing every replacement lost:
it is documented, and files rely on it. So a program that sends neither a label nor a `request_id` still replaces by code.

**Test:** In `crates/node/web/tests`, `invitations.test.js`: "refuses the account code of an open invitation";
`accounts.test.js`: "gives no firm the open invitation of another, and names one that it replaces". The browser tests failed
with the binary of 0.3.0.

**Cost:** To change the name of an open invitation, revoke it first.
