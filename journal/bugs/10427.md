# 10427: A reversal passes after a new set-up

- **Status:** fixed.
- **Found by:** a tester, which is a model.
- **Symptom:** The debt of a reversed set-off returned.
- **Cause:** `--exports-are-booked` ended the comparison for all exports.
- **Fix:** It goes on for each export of which the books have a line.
- **Cost:** Not measured.
- **Test:** `payrun/reconnected_connector_ignores_reversal`.
