# 10304: A clerk's import switches set-offs on against the owner's stop

- **Status:** fixed.
- **Found by:** a tester, which is a model, at 3634e900.
- **Symptom:** 7,000 were set off for good.
- **Cause:** The owner's stop was not logged, because a note had switched set-offs off already. `collected_customers` needed no role.
- **Fix:** On a trustline that a note has stopped, the owner's stop is always logged. Only an owner may give the option, and no other role is asked for it.
- **Cost:** A repeated stop on such a trustline adds an entry.
- **Test:** `hosting/clerk_import_enables_set_offs` in checks/finds.
