# Numbered exports, and complete periods

This replaces the closings of [export-closings.md](export-closings.md).

## Problem
A complete import subtracts the set-offs that the accounts lack, so it must know which are booked. Nobody knows that as a day, and
in the model a false answer was the worst error: 13% of the cleared volume was not owed. Release 0.4.0 kept exported times for that, and
closings for late entries, which a restore, a rollback or a new trustline changed. Bugs 701 and 150 were what these missed.

## Options for the exports
| Option | Result |
|---|---|
| Export only days that have their closing entry on every trustline | Rejected. One absent peer blocks every export, which 0.4.0 allowed, and each of 300,000 idle trustlines needs a daily entry |
| Write the export's index into each log, so that the peer returns it after a restore | Rejected. A disk that is lost before the next connection loses it too, and that is exactly when an entry is late |
| Each export is the range after the previous index, whatever its dates | Rejected. A repeat, or January after its weeks, would be empty, and 0.4.0 documents both |
| Record the last set-off of each log, date later ones after a closed period, and refuse a set-off before the period that no record has | **Chosen** |

The refusal is the one mechanism for every case in which the node cannot know: a lost record, a stale log, an unfinished day and a
skipped period. It needs no knowledge of which of them happened. It also keeps the booked set-offs a prefix of each log, which the
ledger's S assumes. Its costs: a firm whose first export starts after its first set-off must say `--earlier skip` once, and an entry in flight on
a stale trustline needs that decision, where 0.4.0 moved it unless a peer proved a rollback.

A record has about 40 bytes for each trustline with a set-off, and all records stay in memory. That is an estimated 6 MB a year for a hub of 3,000 with weekly exports.

`--set-offs-through DAY` counts only recorded exports. Counting set-offs by date would suit owners who book from notices, but
errs in the harmful direction. With the strict rule a booked set-off is deducted twice, which the next import repairs.

## Complete periods of a journal
A journal has no record, so it must not be written too early. 0.4.0 guessed that a sequencer which left two hours before the period,
or whose trustline was closed, had no entry of it. Both guesses are gone. The period is complete if the log has a later entry, or
the sequencer has been connected since. A dormant sequencer therefore refuses the journal until it is written off, where it gave a warning.
