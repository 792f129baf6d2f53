# 11104: A truncated name is listed for only 10 firms

- **Status:** fixed.
- **Found by:** a tester, which is a model.
- **Symptom:** The twelfth branch's paid invoice was set off.
- **Cause:** `find_approximate_links` truncated its matches, as did the look-ups of invoices and announcements.
- **Fix:** All matches count.
- **Cost:** Not measured.
- **Test:** `lists_each_peer_and_invoice_that_fits`, and checks/finds/stress/truncated_payer_name_lists_only_10_firms.py.
