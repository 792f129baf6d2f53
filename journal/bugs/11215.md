# 11215: Pages skip items that never changed

- **Status:** fixed.
- **Found by:** a tester, which is a model.
- **Symptom:** While other documents leave the outbox, 100 queued invoices are on no page of `/v1/outbox`.
- **Cause:** The cursor was an offset. So were those of trustlines, invitations, transfers, ageing, supplier accounts, reservations, splits,
  payment runs, exports and logins. Three kinds of `attention` items were keyed by their index.
- **Fix:** Each item has a key that no other item changes, and a cursor is such a key. An item whose own key changes, such as a trustline
  in the order of balances, can still move to another page.
- **Cost:** Not measured. The items `unpaid_bills` are now in the order of the trustlines, like the other kinds, and not by name.
- **Test:** `checks/finds/clients/outbox_pages_skip_documents.py`, and `unchanged_items_are_on_one_page_whatever_is_added_or_removed_between_pages`.
