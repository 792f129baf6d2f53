# 3209: A customer cannot announce or dispute a returned invoice by its number

- **Status:** fixed.
- **Found by:** an independent test of 9b7804b by a model.
- **Symptom:** After `returned`, an announcement that names the original invoice is refused as paid. The customer pays
  unannounced, and the restored debt can be set off meanwhile.
- **Cause:** Only the creditor's node read the notes that link a `return …` invoice to its originals.
- **Fix:** The customer's node reads them too, and names the restoring invoice for its part of each original. A repeat gets the
  invoices of the first request.
- **Test:** `customer_announces_and_disputes_restored_debt_by_the_numbers_of_its_invoices`, which failed before.
- **Cost:** Each request with an announcement or a dispute that names invoices reads the notes of its trustline. The time was not
  measured.
