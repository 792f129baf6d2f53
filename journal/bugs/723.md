# 723: Smaller false statements of the page

**Status:** fixed

**Found by:** the independent test of the page, a model

**Symptom, cause and fix:**

| Symptom | Cause and fix |
|---|---|
| The Refused total added currencies | Amounts and totals now have their currency. Skipped rows have none, and so no total |
| "No debt" beside equal held debts | `find_state` looked only at the balance. It now answers `held` or `not_due` |
| Preview rows said "is held" | They say "would be held", under the state "Would hold" |
| "Your answer is remembered" if nothing is posted | Only a post stores a layout. The preview offers Remember columns |
| A column's meaning failed with two files | Each file needed each named column. In a batch, one file that has it is enough |
| `i-2` was "not on this trustline" beside `I-2` | Only a document's own number was matched. Named invoices are too, if one spelling fits |
| A refused `BIG-2` stayed listed after `big-2` was saved | The fix of row 105 compares identities |
| Documents behind a block said "offline" | The new `reason` is `key_blocked` |
| A second invitation misstated "Approve per day" | The preview has the setting that stays, and the form shows it |
| Found meanwhile: the mark of a queued payment stood at the announcement with its number | The outbox has `announcement`, and the page compares that |

**Test:** In `crates/node/web/tests`, `previews.test.js`, `states.test.js`, and "shows the daily approval limit that a second
invitation keeps" in `invitations.test.js`. The browser tests failed with the binary of 0.3.0.

**Cost:** A program that lists every `reason` needs the new value. A request that names invoices takes one more turn of the
engine; not measured.
