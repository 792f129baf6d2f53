# 13801: After one late recovery, later invoices wait for firms that are gone

- **Status:** fixed. The fix of [12220](12220.md) had caused it.
- **Found by:** a tester (a model), on real nodes of 8fc85212.
- **Symptom:** A week after a recovery, one holder lost its ledger. An invoice that was queued by then waited for two written-off firms, until the owner confirmed it.
- **Cause:** All lists of former holders shared one time, so each new list extended the old ones to all later documents.
- **Fix:** Each list has its own time, and is dropped once it has its quorum. The times are a second setting, so the lists of 0.5.0 still load.
- **Cost:** One more small setting for each change of those lists; not measured.
- **Test:** `checks/finds/operator/old_restore_makes_later_invoice_await_closed_firms.py`.
