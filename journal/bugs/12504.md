# 12504: The remedy for a stolen key adopts the thief's bank accounts

- **Status:** fixed.
- **Found by:** a tester, which is a model, on real nodes of 30b8baef.
- **Symptom:** After `restore`, `replace-key` and the confirmation, a payment run paid the account that the thief had approved. A move had it too.
- **Cause:** The fix of 10202 merged every setting of a record under a replaced key by its stamp.
- **Fix:** `filter_untrusted_setting` refuses all but an allow-list. Blocks and write-offs are added, never deleted. A block returns without the approved key beside it, and so covers every key.
- **Cost:** The owner repeats the other settings since the backup, also the firm's IBAN. A returned payment run has no file, so its announcements are released one by one. A thief's account codes, trustlines and queued documents still return for the owner to check.
- **Test:** `record_under_a_replaced_key_returns_no_bank_account_and_no_login`; `operator/replaced_key_record_approves_account_of_thief`. The script of 10202 now expects no IBAN. `replaced_key_record_returns_code_of_thief` is expected to fail: the owner and the thief write with one key, and [10202](10202.md) needs the owner's codes.
