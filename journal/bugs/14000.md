# 14000: The command line refuses the cursor that it prints

- **Status:** fixed. The fix of [11215](11215.md) had caused it.
- **Found by:** a tester (a model), on real nodes of 60c57ffd.
- **Symptom:** `sinbrook ageing --cursor -2001_1` ended with `unexpected argument`.
- **Cause:** The keys of descending lists are negative.
- **Fix:** `--cursor` takes values that start with a hyphen.
- **Cost:** None.
- **Test:** `checks/finds/operator/list_cursor_is_refused_by_command_line.py`.
