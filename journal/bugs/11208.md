# 11208: A retried acceptance is answered `waiting`, and is lost

- **Status:** fixed.
- **Found by:** a tester (a model), on real nodes of 3634e900.
- **Symptom:** A client repeated its request while the first was still dialing. The repeat got `waiting`, and nothing opened.
- **Cause:** The failure of the first request deleted the record of the second.
- **Fix:** A failed request deletes only the record that it has stored itself.
- **Cost:** None known.
- **Test:** `checks/finds/clients/retried_acceptance_is_lost.py`.
