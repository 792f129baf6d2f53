# 284: The warning of debt that the node lacks fires while the books lag

- **Status:** fixed. It was a regression of the fix for 276.
- **Found by:** an independent test of payments and imports, by a model.
- **Symptom:** A bank row without invoice numbers is recorded. An export of the same day lacks it, and the import advises to issue an
  invoice if that money was refunded.
- **Cause:** `compare/missing_credit.rs` allowed a delay only for credit that names its invoice.
- **Fix:** All credit has 14 days to reach the accounting program.
- **Test:** `warns_of_debt_that_the_export_has_and_the_node_lacks`. Its case of a warning on the first day now expects none, and
  the same file 30 days later expects it.
- **Cost:** A refund that the node lacks is reported up to 14 days later.
