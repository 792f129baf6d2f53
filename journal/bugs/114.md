# New invoices are refused after a restore and a new key

**Status:** fixed

**Found by:** operator (a model)

**Symptom:** An invoice that was queued after the restore was refused as "restored" when the peer approved the key.

**Cause:** The `replace_key` entry of the catch-up counted as a lost entry that was newer than the invoice.

**Fix:** Only the entries that the disk had lost count.

**Test:** node `answers::invoice_that_follows_a_restore_and_a_new_key_is_saved`. It failed before the fix.

**Cost:** None.
