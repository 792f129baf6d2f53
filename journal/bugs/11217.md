# 11217: The loss of one of two relays keeps a trustline down

- **Status:** open.
- **Found by:** a tester, which is a model.
- **Symptom:** A partner is off while the second relay is added. After the loss of the first, it does not connect.
- **Cause:** Only the trustline's own connection carries announcements.
- **Not fixed:** Not attempted yet.
- **Test:** `checks/finds/clients/second_relay_stays_unknown.py` is expected to fail.
