# 11217: The loss of one of two relays keeps a trustline down

- **Status:** open. No protocol without a directory can fix it.
- **Found by:** a tester, which is a model.
- **Symptom:** A partner is off while the second relay is added. After the loss of the first, it does not connect.
- **Cause:** Only the trustline's own connection carries announcements.
- **Not fixed:** Nobody can dial the partner, and it knows only the address of the first relay. That relay has failed before the partner returns, so no message with the second address can reach it. A common partner could carry the address, but would learn of the trustline. `sinbrook dial` ends it.
- **Test:** `checks/finds/clients/second_relay_stays_unknown.py` is expected to fail.
- **Second reader:** A tester, which is a model, accepts the argument: no path reaches the partner without disclosing the trustline.
