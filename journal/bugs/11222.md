# 11222: An older acceptance overwrites the account code of a newer one

- **Status:** fixed.
- **Found by:** a tester (a model), on real nodes of 3634e900.
- **Symptom:** Two acceptances waited for one inviter. The trustline got the limit of the second, and the code of the first.
- **Cause:** `complete_acceptance` always applied its code.
- **Fix:** It keeps the code of a later acceptance.
- **Cost:** None known.
- **Test:** `checks/finds/clients/older_acceptance_overwrites_account_code.py`.
