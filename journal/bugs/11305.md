# 11305: A cancelled run still asks to send its file

- **Status:** fixed.
- **Found by:** a tester, which is a model.
- **Symptom:** The text stays, and a run whose announcement is released stays ready.
- **Cause:** The page kept the result, and the list read only the stored state.
- **Fix:** A cancellation reloads the preview, and the state follows the logs.
- **Cost:** Not measured.
- **Test:** `records_the_download_of_a_file_and_refuses_an_outdated_one`, `payment-runs.test.js`.
