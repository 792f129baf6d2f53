# 11213: A batch item is judged against items that are refused or only repeated

- **Status:** fixed.
- **Found by:** a tester, which is a model.
- **Symptom:** A payment became a `possible_duplicate` of one that does not exist, or that preceded its announcement.
- **Cause:** `plan_request` took each planned document for a later one.
- **Fix:** A repeat keeps its position, and an item that failed behind a refused one is planned again.
- **Cost:** Not measured.
- **Test:** checks/finds/clients/refused_batch_item_refuses_the_next.py.
