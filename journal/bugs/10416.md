# 10416: A recorded transfer loses the run's reference

- **Status:** fixed.
- **Found by:** a tester, which is a model.
- **Symptom:** After 120 characters of other text, `record` paid other bills and left the announcement open.
- **Cause:** The text of a pending credit is cut to 200 bytes.
- **Fix:** A quoted announcement that the cut text lacks is put at its start.
- **Cost:** Not measured.
- **Test:** `prefers_the_reference_of_a_run_to_names_and_numbers`, and checks/finds/payrun/recorded_transfer_loses_run_reference.py.
