# 398: A transfer's hold stays after a restore and a statement in another format

- **Status:** fixed.
- **Found by:** the model test of payments and imports, written by a model (seeds: 200402).
- **Symptom:** Two rows hold 1,000. After a restore, one of them comes first in another format, and then both come again. After
  both decisions the 1,000 stay held, until a manual release.
- **Cause:** The hold is named after the newest transfer, whose row then joins a transfer with another id. So the node did not know the
  hold, and left it.
- **Fix:** A hold also counts as known if it is named after a row that has joined one of the reviewed transfers. It still stays if
  that transfer is finished before its holds can be released, such as while another payment is queued.
- **Test:** `ends_the_hold_of_a_row_that_comes_in_another_format_after_a_restore`.
- **Cost:** None.
