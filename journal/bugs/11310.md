# 11310: "Forgot it" takes any login name

- **Status:** fixed.
- **Found by:** a tester (a model), in a browser on real nodes of 3634e900.
- **Symptom:** With the phrase and the name "Anna" for the owner "Anna Müller", the node added a second owner, and the old password stayed valid. A read-only colleague's name made that login an owner.
- **Cause:** `set_up_password` made any name an owner.
- **Fix:** The phrase sets the password of an existing owner. Any other name gets 409 with the owners' names, which whoever has the phrase may know. It adds a login only while no person is an owner.
- **Cost:** A program that added owners with the phrase must use `POST /v1/logins`.
- **Test:** "sets a single node up, and resets the owner's password" in `crates/server/web/tests/logins.test.js`.
