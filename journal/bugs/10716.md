# 10716: A run pays a QR-IBAN without its reference

- **Status:** fixed.
- **Found by:** a tester, which is a model.
- **Symptom:** Such an account takes no transfer with a text.
- **Cause:** Only the checksum was checked.
- **Fix:** It is refused when it is entered or approved.
- **Cost:** Not measured.
- **Test:** `names_the_invalid_field`, `checks/finds/outside/qr_iban.py`.
