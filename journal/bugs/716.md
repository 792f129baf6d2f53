# 716: An accounts file hid that the old limit stays in force

**Status:** fixed

**Found by:** the independent test of the page, a model

**Symptom:** A file raised a limit above the peer's, and its row said only "Saved".

**Cause:** Only `PUT .../limits` computed the warning, and only for a new, saved change.

**Fix:** Each row's `message` has it, also in the preview. `PUT .../limits` adds it to a queued or repeated change too.

**Test:** In `crates/node/web/tests`, `accounts.test.js`: "says that the other firm's lower limit stays in force". The
browser tests failed with the binary of 0.3.0.

**Cost:** One more turn of the engine for a file.
