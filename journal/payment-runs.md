# The payment run

## Problem
A firm must pay only what set-offs leave, while lifts keep changing that amount, and a file that has reached the bank cannot be recalled.
So the question is at which moment an amount is fixed, and what the node may assume about a run that it finds unfinished.

## Decisions
The options were compared by reasoning and by the tests of `payment_runs.rs`. Only the chosen ones were built.

| Question | Chosen | Rejected |
|---|---|---|
| What fixes an amount | An ordinary announcement with an explicit amount, which the ledger refuses unless its invoices cover it. A refusal plans that supplier again | The default amount ignores pending credits, exclusions and the supplier's holds. A new kind of entry would leave out peers of 0.4.0 |
| An offline supplier | Nothing is queued | A queued announcement is saved after the file is written, and then holds a bill that no file pays |
| An open lift | Wait up to a second, and then pay what it leaves whether it commits or aborts | Paying at once often takes two transfers. Waiting for its end can take a week |
| A bill that is paid in part | It is the last of its announcement, so a second one gets a transfer of its own | An announcement fills its invoices in order, so it would hold the wrong parts, and the next run would pay the last invoice again |
| Where the file is kept | Its transfers are settings, 50 in a record, so the holders have them before the answer | `LocalSettings` is cloned by each change. The logs alone do not say which announcements were in a file, nor to which account |
| An interrupted run | The next preview or run gives it the file of its saved announcements, unless the node was restored since ([7655](bugs/7655.md)), or a new plan would pay less of one of its bills | Releasing them and taking its id was built first. It paid bills twice after a rollback that no holder showed |
| A repeat after the file exists | It writes nothing and names the run. `--output` must be new | Writing the file again makes a script send it twice. A mark "fetched" is lost with an old disk |
| The file after a cancellation | It is refused | Unchanged, it pays released bills. Shortened, it has the id of another content |
| Bank details | An entry without state, found by its number's prefix | A field of `Party` changes every stored record, and the memory of each trustline |
| An approval | It stores the details that the owner saw | Approving "the latest" lets a change arrive between reading and clicking |
| The reference | `SBK` and 15 digits | Mixed letters and digits contain parts such as `K17`, which the bank import takes for invoice numbers |

## What the ledger does not prevent
- A supplier ends an announcement with a payment of one cent, and its invoices are open again. The planner deducts the difference.
- `ItemLimits::pending` still counts a released announcement of several invoices for five posted days, so a cancelled run would have blocked its
  bills. The planner reads the pending credits themselves, and skips one that quotes an announcement, which counts already.
- An imported invoice that no attestation covers may have been paid long ago. Leaving out all of those would also stop each fresh invoice of a supplier
  with the source `bank`, so only one that arrived overdue waits.
- A supplier's unapplied credit is deducted even if it is the money of an open announcement, so one that books on account is paid too little until
  it applies that. Deducting only the credit beyond the announcements would let a repeat pay what the first run had deducted.
- A bank shows the account's holder, which need not be the firm's name, so each such credit became a question. A run's reference now identifies the payer.

## Wrong guess
The first cancellation released only the references in the run's record. A test rolled the disk back to the middle of a run: the log had a later
announcement, which stayed. A cancellation now also searches the logs for the run's id.

## Measurements
`crates/server/web/tests/payment-run-benchmark.js` with 3,000 supplier processes and 9,000 bills, all on 10 cores and one shared disk, in the `profiling`
build. Each time is from the preview to the saved file, and each run was cancelled before the next. The payer's peak was 158 MB.

| | Three runs, alternately (s) |
|---|---|
| Command line | 2.45, 2.65, 2.70 |
| API | 1.94, 2.27, 2.75 |
| Page, in Chromium | 2.24, 2.99, 3.45 |
| Cancelling a run | 1.18 to 1.32 |

Eight nodes traded for 35 s while two of them made concurrent runs, and a random node was killed every 3 to 4 s. Four such tests had 260 answered runs, 35 kills,
1,299 cancelling and 117 restoring reservations, and 1,379 bills. At the end, the files paid exactly the open amount of each bill.

The times of the table grow, probably because the planner reads every earlier announcement of a bill that is still open. That was not profiled.
