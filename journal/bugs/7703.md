# 7703: An owner is not told that both ends have lost entries

- **Status:** fixed.
- **Symptom:** In 1,000 seeds with lost directories, 363 trustlines lost entries, and both owners were told of 277 (76%). In 73 of the other 86, both nodes knew of their own loss.
- **Cause:** The two losses were compared only at the first catch-up. A node that learned of its old disk later reported nothing, and a report ended with the next lost disk.
- **Fix:** A node reports its loss whenever it learns of it, also on trustlines that have caught up. The first end that knows of both sends its report to the other.
- **Result:** 349 of 364 (96%) on the same seeds. In 12 of the other 15, one node has no sign of its loss: it sends what it would send after a restart, so its peer could only warn after every
  single loss. The other 3 are not traced; the count of nodes that know includes earlier losses.
- **Test:** `both_owners_are_told_although_one_learns_of_its_old_disk_after_the_catch_up`.
- **Cost:** Two separate losses within three days can give a needless report.
