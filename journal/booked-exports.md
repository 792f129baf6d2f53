# One record of exported and booked set-offs

Eight bugs booked or deducted a set-off twice: 10205, 10211, 10406, 10425, 10518, 10524, 10527 and 10538. The options were compared by reasoning, and
nothing was timed.

| Question | Chosen | Rejected |
|---|---|---|
| The key of a record | An id: the time, or the last id plus one. Old records keep their number as the key, so no migration is needed | The number: a restored node repeats it. A random id has no order. Ordering by log sequence is partial, since exports cover different trustlines |
| Numbers after a merge | They stay as printed, and one that occurs twice is refused | Renumbering: the number on the bookkeeper's file would name another export |
| An export's range | From the highest earlier sequence to its own. A day is completed from the log | Storing each export's whole range: the records of 0.5.0 would stay wrong |
| A day within an export | Refused, except in a converted one | Always resolving it by the log: an owner who has booked the whole file would lose the rest twice |
| The exports of 0.4.0 | One record, as before, with its late entries and its gaps | One record for each period. That was the first guess, but 0.4.0 merged adjacent periods, and 0.5.0 has shown the owner one number |
| A booked assumed payment | The statement adds it back | Refusing the import: one departed firm would stop all clearing. Skipping that trustline: its payments would never be posted |
| A pending file at a removal | It becomes an export, and a new set-up keeps asking for it unless another export overlaps it | Deleting it: it may be booked. Withdrawing it at each set-up with `exports_are_booked`, which was the first version: a plain removal and set-up lost it |
