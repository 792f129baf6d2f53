# 11303: A settled short confirmation is deducted again

- **Status:** fixed.
- **Found by:** a tester, which is a model.
- **Symptom:** The supplier confirmed 680.00 of 700.00 and credited 20.00, and runs then paid 280.00 of the other 300.00.
- **Cause:** `list_short_confirmations` ignored what had settled the difference.
- **Fix:** Later credit notes and announcements by hand for its invoices lower it, unless they exceed it.
- **Cost:** Not measured.
- **Test:** `pays_only_what_nothing_else_pays`.
