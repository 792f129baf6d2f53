# 10720: `host init` does not say that a key is encrypted

- **Status:** fixed.
- **Found by:** a tester (a model), on real nodes of 3634e900.
- **Symptom:** It said "no items found" or "base64 decode error".
- **Cause:** The PEM parser knows no encrypted key.
- **Fix:** The error names the passphrase, and the command that removes it.
- **Cost:** None.
- **Test:** `checks/finds/outside/host_encrypted_key.py`.
