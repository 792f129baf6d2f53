# 11101: An import answers `held` although the cap is rejected

- **Status:** fixed.
- **Found by:** a tester, which is a model, at 3634e900.
- **Symptom:** A paid invoice was set off.
- **Cause:** The planner discarded rejections. The service also submitted an attestation behind documents that it had refused.
- **Fix:** A rejection refuses its row and its account, and withholds the attestation. A pending credit replaces a rejected cap. The service submits attestations once it has the results of all earlier documents.
- **Cost:** An attested import waits for its peers twice. Not measured.
- **Test:** `stress/held_row_is_set_off_after_scan_quota` in checks/finds, `attests_no_account_whose_pending_credit_is_rejected` and `separates_each_attestation_from_the_documents_before_it`.
- **The quota:** In [ledger version 11](../ledger-version-11.md), a payment scans no recent debit, optional scans get half of the quota, and no quota refuses a cap.
