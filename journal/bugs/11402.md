# 11402: An old directory saves an invoice whose withdrawal no holder has

- **Status:** open.
- **Found by:** a tester, which is a model.
- **Symptom:** The invoice is saved after "Withdrawn: the other firm never got it".
- **Cause:** The withdrawal was only on the lost disk.
- **Not fixed:** With no holder online, [no node can know of it](../split-attribution.md#second-reading-of-the-proofs).
- **Test:** `checks/finds/core/old_directory_saves_a_withdrawn_invoice.py` is expected to fail.
