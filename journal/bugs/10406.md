# 10406: A directory demands a file of set-offs that are booked already

- **Status:** fixed.
- **Found by:** a tester, which is a model.
- **Symptom:** After a removal, an export and a new set-up, 300 were booked twice.
- **Cause:** The pending file was in no record.
- **Fix:** The removal records it as an export. A new set-up withdraws it if another export has its set-offs, and otherwise still asks for it.
- **Cost:** None measured.
- **Test:** `test_new_setup_keeps_a_pending_file_unless_an_export_has_replaced_it`, checks/finds/payrun/directory_offers_booked_set_offs_again.py.
