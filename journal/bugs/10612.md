# 10612: `smtp://` sends plain text

- **Status:** fixed.
- **Found by:** a tester, which is a model.
- **Symptom:** By reading: without a login, a server that offered no STARTTLS got plain text, a local relay with its own certificate failed, and only one address was tried.
- **Cause:** Opportunistic TLS.
- **Fix:** TLS is required, except to a loopback address without a login. One address of each family is tried.
- **Cost:** A relay on another computer now needs a trusted certificate.
- **Test:** `plain_text_stays_on_this_computer_and_has_no_password`.
