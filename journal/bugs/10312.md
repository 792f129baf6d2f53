# 10312: A `#join` link returns an expired set-up link

- **Status:** open.
- **Found by:** a tester, which is a model.
- **Symptom:** The invitee names its firm and sets no password. On day 8 of 14 the link answers with the first set-up link, which gets 401.
- **Cause:** `add_invited_firm` returns the stored link for good.
- **Not fixed:** Not attempted yet.
- **Test:** `checks/finds/hosting/join_link_returns_expired_setup.py` is expected to fail.
