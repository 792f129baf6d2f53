# 10429: An old copy pays an account that the owner has replaced

- **Status:** fixed.
- **Found by:** a tester (a model), on real nodes of 3634e900.
- **Symptom:** With all holders off, a run paid the mistyped account.
- **Cause:** A run checked only for restored mode, and an old copy looks like a restart.
- **Fix:** After any start, a run needs one holder's answer or the owner's confirmation.
- **Cost:** A firm whose holders are all off since its start must confirm before it pays.
- **Test:** `old_copy_pays_nothing_and_shows_no_secret_to_a_login_until_a_holder_answers`, `checks/finds/payrun/old_directory_pays_replaced_account.py`.
