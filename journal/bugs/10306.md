# 10306: Restored holders vouch for each other

- **Status:** fixed.
- **Found by:** a tester, which is a model, on real nodes of 3634e900.
- **Symptom:** After the loss of a host, a withdrawn invoice is saved without a confirmation.
- **Cause:** The answer of a holder that had lost its disk too counted as a current record.
- **Fix:** Such an answer ends no restore, and counts towards no half of the holders. Partners on other machines replace holders on the same one.
- **Cost:** The owner of each firm whose holders were all on the lost host must confirm.
- **Test:** `holders_that_have_lost_their_disks_with_the_owner_vouch_for_nothing`, `partners_on_other_machines_replace_holders_on_the_same_one`; `hosting/host_restore_saves_withdrawn_invoice`.
