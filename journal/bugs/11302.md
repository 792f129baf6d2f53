# 11302: "Replace key" can lock a hosted owner out

- **Status:** fixed.
- **Found by:** a tester (a model), on real nodes of 3634e900.
- **Symptom:** It voided the password and the phrase on paper, left the tab on the permanent token, and showed no phrase after a lost response.
- **Cause:** The response was the only carrier of a working secret.
- **Fix:** The request takes the owner's next password, which is stored for the new key before that is written, and sets `needs_phrase`. The page signs in with it, shows the phrase and checks three words.
- **Cost:** None.
- **Test:** `owner_signs_in_with_its_next_password_after_a_lost_response_to_a_key_replacement`, and "gives a hosted owner a password and the phrase for a new key" in `hosting.test.js`.
