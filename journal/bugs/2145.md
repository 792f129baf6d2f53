# 2145: A raised hold lost the date of its older part

- **Status:** fixed.
- **Found by:** the model test of payments and imports, written by a model (seed 804658).
- **Symptom:** An export holds 400, and another raises that to 530 eight days later. Payments of 130 and 200 lower it to 200, although
  the second is dated over 5 days after the first import, and cannot be a part of the 400.
- **Cause:** All holds of an invoice counted as one, with the date of the last import.
- **Fix:** Each older part has a floor, which only the credits of its own time lower (`list_dated_floors`). The holds that replace them
  after a credit keep their dates.
- **Test:** `keeps_the_older_part_of_a_raised_hold_beside_a_later_payment`, `lowers_each_part_of_a_raised_hold_only_by_payments_of_its_time`.
- **Cost:** A cheque that clears over 5 days after its import needs `--release` also if a later import has raised the hold.
