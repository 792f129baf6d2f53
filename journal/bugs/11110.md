# 11110: One entry stops both nodes for a time that is quadratic in the named invoices

- **Status:** reduced. The entry still runs in one step.
- **Found by:** a tester, which is a model.
- **Symptom:** An export ends 3,500 pending credits that name 100 invoices each. The tester measured 46 s without an answer.
- **Cause:** Each name was inserted at a hash position of a sorted buffer. That was read, not profiled.
- **Fix:** `buffer_named_rows` merges them once. One run then took 10 s on a busy machine, where the script allows 12 s.
- **Cost:** Not measured.
- **Test:** `checks/finds/stress/posted_day_freezes_both_nodes.py`.
