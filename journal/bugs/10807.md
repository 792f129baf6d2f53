# 10807: A mistyped invoice is set off, and its credit note is refused

- **Status:** partly fixed in [ledger version 11](../ledger-version-11.md). A credit that no later invoice takes is paid by no run, and is on the attention list of a firm that makes runs.
- **Found by:** a tester, which is a model.
- **Symptom:** A loop takes the wrong amount within seconds, and only the peer can allow the correction.
- **Cause:** The limit refused the credit note.
- **Fix:** It is saved, its answer names the amount that is set off, and the credit pays the next invoice.
- **Cost:** Not measured.
- **Test:** `checks/finds/user/mistyped_invoice_is_set_off.py`, `checks/finds/user/credit_after_bilateral_set_off_is_never_paid.py`.
