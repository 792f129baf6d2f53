# 10705: A day is posted although a statement between two others is missing

- **Status:** fixed.
- **Found by:** a tester, which is a model.
- **Symptom:** The debt that the missing day had paid was set off.
- **Cause:** `plan_statements` compared only the earliest day of all files.
- **Fix:** The statements of each account must follow each other by balance, sequence number or period, and each must start in time.
- **Cost:** An account whose bank issues no statement for empty days may need `--from`.
- **Test:** `finds_a_missing_statement_or_entry`, and checks/finds/outside/gap_between_statements.py.
