# 10207: After `recover` at a new address, a firm never dials its relay

- **Status:** fixed.
- **Found by:** a tester (a model), on real nodes of 3634e900.
- **Symptom:** It waited for its portless holders for good.
- **Cause:** The locator had only the addresses of holders.
- **Fix:** It also has those of the firm's relays.
- **Cost:** Up to four more addresses in the locator.
- **Test:** `checks/finds/operator/recovery_at_new_address_never_dials_relay.py`.
