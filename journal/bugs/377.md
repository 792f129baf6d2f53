# An unnamed credit held an invoice that the payer disputes

- **Status:** fixed.
- **Found by:** a model, while it fixed [370](370.md).
- **Symptom:** With two invoices of 500, of which the payer disputed the first, an unnamed credit of 500 would hold the disputed
  one and leave the other clearable. This was read from the code, not observed.
- **Cause:** The allocation knew this firm's holds and the peer's announcements, but not the peer's disputes.
- **Fix:** It counts those too, and overlaps them only when no other debt is left.
- **Test:** `holds_an_undisputed_invoice_for_an_unnamed_credit`.
- **Cost:** One more query in a review with open credits; not measured.
