# 13901: A repeated bank file ends the report of a booked debit

- **Status:** fixed.
- **Found by:** a tester, which is a model.
- **Symptom:** A file with a failed transfer is imported again after its booked second attempt, and a run pays the bill again.
- **Cause:** The fix of [12134](12134.md) dismissed by row key, which both rows share without bank references.
- **Fix:** That fix is undone.
- **Cost:** [12134](12134.md) is open again.
- **Test:** `checks/finds/payrun/repeated_file_dismisses_second_attempt.py`. Also `counts_the_second_attempt_of_a_failed_debit_once`.
