# 440: Marked returns were skipped

- **Status:** fixed.
- **Found by:** the fourth independent test of payments and imports, by a model.
- **Symptom:** A camt debit with `RtrInf` and the customer as `Cdtr` was skipped, and so was `UNPAID CHQ 000123`. The invoice
  stayed paid.
- **Cause:** The other party of a return was always read from the role of the original transfer, even if that was this firm.
  The vocabulary lacked abbreviations.
- **Fix:** If that role has this firm's name, the other role counts. Both names are compared with the peers in any case. The
  vocabulary has the abbreviations and both word orders.
- **Test:** `recognizes_the_abbreviations_of_a_return` failed before. `finds_the_other_party_of_a_return_in_either_role`.
- **Cost:** Not measured.
