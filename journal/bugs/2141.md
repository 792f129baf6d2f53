# 2141: An open bank credit overlapped an announcement without invoices

- **Status:** ended by [statements](../stated-accounts.md), which replace the code described below. In release 0.4.0: partly fixed: see the open case below.
- **Found by:** the model test of payments and imports, written by a model (seed 804651).
- **Symptom:** An announcement of 600 without invoices holds the oldest invoice of 1,200. A bank credit of 1,270 names that invoice and
  stays open. Only 1,270 of 1,800 are held, although 1,870 are paid.
- **Cause:** A credit may overlap other holds of its own invoices, because those may be about the same money. The ledger had only
  guessed the invoice of this announcement.
- **Fix:** The credit also holds that overlap of other invoices (`transfers/invoices.rs`). It does not if an open credit names the announcement,
  or if one or all of those that refer to it have its amount within 10%, or the sum of all such announcements.
- **Test:** `holds_an_announcement_without_invoices_beside_a_larger_open_credit`,
  `open_credit_of_another_amount_adds_to_an_announcement_without_invoices`.
- **Cost:** If the credit includes the announced money after all, that much too much is held until it is decided.
- **Open:** An open bank credit is other money than an announcement without invoices, but has its amount within 10%. Both share one hold, so paid debt
  is clearable. The announced money, less a charge, has the same inputs. Expected to fail:
  `holds_an_announcement_beside_another_open_credit_of_about_its_amount`.
