# 7552: Damage to the ledger's other tables goes unnoticed

- **Status:** fixed.
- **Symptom:** An inverted bit in a setting, an open item, a refusal, a split or the index of numbers was read as another value, if that
  still decoded. Damage to a page's structure could hide a row of any table.
- **Cause:** The ledger's pages had no checksums. Those of blocks and of [some rows](7551.md) cover only their own content.
- **Fix:** In format 9, [each page has one](../ledger-checksums.md).
- **Test:** `each_changed_byte_of_a_setting_or_of_any_other_page_is_detected` changes the file's bytes. It replaces a test that changed the setting with SQL.
  `damaged_page_stops_the_node_and_its_partner_returns_the_ledger` runs the recovery.
