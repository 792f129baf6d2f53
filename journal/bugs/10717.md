# 10717: A run does not report a missing address

- **Status:** partly fixed.
- **Found by:** a tester, which is a model.
- **Symptom:** Banks require it outside the EEA.
- **Cause:** Nothing checked it.
- **Fix:** The preview and the run name it. The bill is still paid, because many banks accept such a transfer.
- **Cost:** Not measured.
- **Test:** `requires_an_address_only_outside_the_eea`, `checks/finds/outside/missing_address.py`.
