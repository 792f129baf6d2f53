# 13902: The second attempt after a failed debit is dropped

- **Status:** fixed.
- **Found by:** a tester, which is a model.
- **Symptom:** It is taken for the dismissed first one, and a run pays the bill again.
- **Cause:** The fix of [12134](12134.md), as in [13901](13901.md).
- **Fix:** That fix is undone.
- **Cost:** [12134](12134.md) is open again.
- **Test:** `checks/finds/payrun/second_attempt_after_failed_debit_is_dropped.py`. Also `counts_the_second_attempt_of_a_failed_debit_once`.
