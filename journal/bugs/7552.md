# 7552: Damage to the ledger's other tables goes unnoticed

- **Status:** open.
- **Symptom:** An inverted bit in a setting, an open item, a refusal, a split or the index of numbers is read as another value, if that
  still decodes. Damage to a page's structure can hide a row of any table. Only the setting was tried.
- **Cause:** The ledger's pages have no checksums. Those of blocks and of [some rows](7551.md) cover only their own content.
- **Next:** Open the ledger through the VFS of [the books](../books-checksums.md), which would replace the rows' checksums. That VFS assumes pages of
  4,096 bytes and one process, while the ledger has 1,024 and is read by `sinbrook backup`. The conversion needs a `VACUUM` that must not fail,
  and backups and restores write through plain connections.
- **Test:** `each_changed_byte_of_a_setting_is_detected`.
