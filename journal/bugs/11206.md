# 11206: A repeated opening by key reopens a closed trustline

- **Status:** fixed.
- **Found by:** a tester (a model), on real nodes of 3634e900.
- **Symptom:** An unchanged `/v1/trustlines/batch` after `close` reopened the side, and the peer's invoice of 5,000 was saved.
- **Cause:** `add_trustline` always included `Setting::Open`.
- **Fix:** The request opens only a side that has never opened, and no side whose closure is queued. `reopen` is the one way to end a closure.
- **Cost:** A program that reopened by this route must call `reopen`.
- **Test:** `checks/finds/clients/repeated_opening_reopens_closed_trustline.py`, `checks/finds/clients/repeated_opening_passes_a_queued_closure.py`.
