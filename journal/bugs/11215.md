# 11215: Pages skip items that never changed

- **Status:** open.
- **Found by:** a tester, which is a model.
- **Symptom:** While other documents leave the outbox, 100 queued invoices are on no page of `/v1/outbox`.
- **Cause:** `PageQuery::select_page` uses an offset. By the code, so do ageing, supplier accounts, reservations, payment runs and logins.
- **Not fixed:** Not attempted yet.
- **Test:** `checks/finds/clients/outbox_pages_skip_documents.py` is expected to fail.
