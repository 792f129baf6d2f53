# 10309: The audit list omits numbers, amounts and limits

- **Status:** fixed.
- **Found by:** a tester (a model), on real nodes of 3634e900.
- **Symptom:** A dispute of 20 invoices had no number, a removed approval limit was missing, and a body that was a JSON array was executed without any value.
- **Cause:** `record_change` dropped values over 256 bytes and nulls, and parsed only objects.
- **Fix:** Values of up to 32 KiB are kept, and the size of a longer one. A null is kept where it removes a value. An array is refused with 400. The missing set-off terms are recorded too.
- **Cost:** A record can be 32 KiB for each value.
- **Test:** `checks/finds/hosting/audit_omits_values.py`.
