# 11313: A run whose file was never downloaded looks sent

- **Status:** fixed.
- **Found by:** a tester, which is a model.
- **Symptom:** Its bills stay unpaid.
- **Cause:** As in [10411](10411.md).
- **Fix:** The same. The page shows it too.
- **Cost:** Not measured.
- **Test:** `records_the_download_of_a_file_and_refuses_an_outdated_one`.
