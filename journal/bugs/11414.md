# 11414: A run deducts credit twice beside an announcement, and never pays a short confirmation

- **Status:** partly fixed.
- **Found by:** a tester, which is a model.
- **Symptom:** Bills are paid too little, and nothing lists them.
- **Cause:** See [10414](10414.md).
- **Fix:** The same. Each overdue amount that runs leave out is an attention item with its command. An imported invoice whose payment neither firm has reported is still paid.
- **Cost:** Not measured.
- **Test:** `account_caps_a_run_whatever_its_money_names`, `lists_overdue_amounts_that_runs_leave_out_with_a_command_that_ends_them`.
