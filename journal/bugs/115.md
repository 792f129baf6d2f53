# Three wrong conflicts and refusals

**Status:** fixed

**Found by:** core, operator (models)

**Symptom:** Releasing a paid announcement got 409. A replaced refusal returned to the list. A saved `open` was listed as refused
after a lost ledger.

**Cause:** The peer's payment has the key of the release. A refusal was only hidden while its number was queued. The opening was
built again with a newer profile.

**Fix:** That conflict is "no effect". The store dismisses a refusal when its number is queued again. An opening with a saved
number is a repeat.

**Test:** node `answers::release_of_a_paid_announcement_has_no_effect`,
`new_issue_of_a_number_removes_its_refusal_from_both_lists_for_good`, `lost_ledger_lists_no_refusal_of_a_saved_opening`. All
failed before the fix.

**Cost:** Format 4 has a column for a refusal's number.
