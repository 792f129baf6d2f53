# 10718: The country `UK` is accepted

- **Status:** fixed.
- **Found by:** a tester, which is a model.
- **Symptom:** The file has a code that ISO 3166 lacks.
- **Cause:** Any two letters passed.
- **Fix:** The code must be assigned.
- **Cost:** Not measured.
- **Test:** `names_the_invalid_field`, `checks/finds/outside/unassigned_country_code.py`.
