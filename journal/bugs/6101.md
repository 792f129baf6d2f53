# 6101: A kill separated an imported invoice from its hold for a peer of 0.4.0

- **Status:** fixed.
- **Found by:** reading the code; the test then reproduced it.
- **Symptom:** With `typed`, the invoice was clearable after the peer's upgrade unless the import was repeated.
- **Cause:** The invoice and its hold could be stored in different commits.
- **Fix:** They are stored in one.
- **Test:** `kill_does_not_separate_an_invoice_from_its_hold`, which failed before.
- **Cost:** None.
