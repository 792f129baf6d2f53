# 12209: After `recover`, a valid token gets 401 until the holders answer

- **Status:** fixed.
- **Found by:** a tester (a model), on real nodes of 3634e900.
- **Symptom:** A client took that for a revocation.
- **Cause:** An unknown token was refused before the check for a restore.
- **Fix:** It gets 503 while the node waits for its holders, and so does a failed sign-in.
- **Cost:** One turn of the engine for each request with an unknown token.
- **Test:** `restored_directory_writes_no_export_and_takes_no_unknown_token_for_a_revoked_one`, `checks/finds/operator/recovery_answers_401_to_logins.py`.
