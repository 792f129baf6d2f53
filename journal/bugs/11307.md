# 11307: A typed payment with a run's reference leaves its announcement open

- **Status:** fixed.
- **Found by:** a tester, which is a model.
- **Symptom:** The money paid another invoice, and the confirmation of the announcement was then a conflict.
- **Cause:** Only the field `announcement` selected one.
- **Fix:** A number that has the reference of an open run's announcement confirms it.
- **Cost:** Not measured.
- **Test:** `prefers_the_reference_of_a_run_to_names_and_numbers`.
