# 398: A transfer's hold stays after a restore and a statement in another format

- **Status:** open.
- **Found by:** the model test of payments and imports, written by a model (seeds: 200402).
- **Symptom:** Two rows hold 1,000. After a restore, one of them comes first in another format, and then both come again. After
  both decisions the 1,000 stay held, until a manual release.
- **Cause:** The hold is named after the newest transfer, whose row now joins a transfer with another id. So `is_accounted_for` in
  `node/src/transfers/holds.rs` probably never knows it. This is from reading the code; no fix has confirmed it.
- **Fix:** Not tried.
- **Test:** `ends_the_hold_of_a_row_that_comes_in_another_format_after_a_restore`, expected to fail.
- **Cost:** None.
