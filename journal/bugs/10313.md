# 10313: A host's restore forgets `host stop` and the count of invited firms

- **Status:** fixed.
- **Found by:** a tester (a model), on real nodes of 3634e900.
- **Symptom:** A stopped firm ran, and invitation links created firms beyond the limit.
- **Cause:** No backup had `hosting.toml`.
- **Fix:** A host's backup has it, and `host import` restores it and prints any limit that it sets. Exports have none.
- **Cost:** Whoever writes a file that the operator imports can choose those limits, so the command shows them.
- **Test:** `backup_of_a_host_returns_its_settings_for_each_firm`, `checks/finds/hosting/host_restore_drops_firm_settings.py`.
