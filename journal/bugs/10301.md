# 10301: A host's restore leaves every firm without a login

- **Status:** fixed.
- **Found by:** a tester (a model), on real nodes of 3634e900.
- **Symptom:** `GET /v1/logins` was empty after `host import`.
- **Cause:** That of [10203](10203.md).
- **Fix:** See there.
- **Cost:** None.
- **Test:** `checks/finds/hosting/restore_drops_logins.py`.
