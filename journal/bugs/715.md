# 715: An invitation showed a replaced key as "Its key"

**Status:** fixed

**Found by:** the independent test of the page, a model

**Symptom:** After a firm had replaced its key, the preview of its invitation showed the replaced key, which the inviter's
page no longer showed anywhere.

**Cause:** An invitation carries the first key, which identifies a firm for good. The page and the command line did not say
so.

**Fix:** Both call it the first key and say that it may be replaced. The inviter's page shows that key too, so the firms can
compare it. Adding the signing key to the invitation lost: earlier releases could not read such a string, and the claim would
need a check in the handshake. So a preview still does not show the current signing key; the trustline's page does.

**Test:** In `crates/node/web/tests`, `invitations.test.js`: "calls the key of an invitation the first key, which the inviter
can compare after a replacement". The browser tests failed with the binary of 0.3.0.

**Cost:** None.
