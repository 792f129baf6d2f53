# 11315: Cancelling one payment strands the others

- **Status:** partly fixed.
- **Found by:** a tester, which is a model.
- **Symptom:** The file is void, and nothing says that they stay announced.
- **Cause:** The node cannot know whether the bank has the file.
- **Fix:** The dialog and the command say so. The attention list has such a run if it was never downloaded, and its overdue bills after 12 days.
- **Cost:** Not measured.
- **Test:** None. The texts were only read.
