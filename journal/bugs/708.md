# 708: The help says that a write-off stops all new set-offs

**Status:** fixed in the command line. **Found by:** page (a model).

**Symptom:** An invoice from a firm that was written off was set off bilaterally, although `--help` and the page denied that.

**Cause:** The texts. A write-off is a local note, and the peer's log applies the same rule as before.

**Fix:** The texts say that it stops loops, and that `close` stops the rest.

**Test:** `write_off_says_that_bilateral_set_offs_continue`, and the reproduction `write_off_allows_bilateral_set_off`.

**Cost:** None.
