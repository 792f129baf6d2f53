# Checking the upgrade to 0.5.0

## Problem
The fixtures pin each stored format, but the author of a conversion chooses their content, and no test runs an old program beside a new one.
The simulator's old peers are today's code with an earlier version number.

## Method
`checks/upgrade/run_all.sh NEW OLD...` runs real programs: 827700f (0.1.0), 4d469f9 (0.2.0), 992c475 (0.3.0), b020ed69 (0.4.0), and the
unreleased 15a433ea, 34cbbd64 and 9f61b21f. It is no part of CI, because each of them takes 4 to 7 minutes to build.

**Stored data.** Six firms run about 200 random commands of the old program: invoices, imports, bank rows, returns, payments, disputes and a
key replacement, with lifts, a refusal and a queued invoice. 0.1.0 accepts 55 of them. The check records ten lists and the set-off statement.

| Case | Condition |
|---|---|
| Directories, after a kill | Each old entry, invoice, hold, transfer, queued document and notice is unchanged. Cursors and statements stay valid. After a further loop has cleared and is final, each invoice still has its held part, and no net position has changed |
| Backups of all firms at once | The same, except for cursors and unused invitations, which a restore ends |
| A kill at a lift's first reservation, or its first commit | The logs agree, nothing stays reserved, and no net position changes. From 0.4.0 on, also if two of the five firms return with the old program. 0.1.0 must be refused, and start again |
| The first attested day, with `typed` and with `bank` | Each open transfer is still listed, and no more is clearable |

**A running network.** 36 firms on a ring with 108 trustlines get 15 invoices a second. One node after the other is killed or stopped, and returns
with the new program after 0.5 s. Three stay old until the others have cancelled 90% of their cyclic debt, as a greedy solver counts it. Each invoice must
be in a log once, within 30 s of both ends running. Each net position must be the sum of the firm's invoices.

## Results
On two cores of a machine with a load average of 60 to 150, all cases pass. The stored data of 0.4.0 passed with five seeds, of 0.3.0 with three,
of 0.2.0 with two, and of the others with one.

| From | To | Nodes | Invoices | Longest delay (s) | Stops with an open lift | 90% beside three old nodes (s) | After those (s) |
|---|---|---|---|---|---|---|---|
| b020ed69 | 6ad1e0a0 | 36 | 1,181 | 0.5 | 4 | 7 | 7 |
| b020ed69 | The static program of 6c1b099b | 60 | 1,825 | 0.5 | 1 | 7 | 118 |
| 9f61b21f | 6ad1e0a0 | 15 | 551 | 1.5 | 11 | 131 | 2 |
| b020ed69 | a0257c11 | 36 | 1,139 | 0.5 | 3 | 2 | 5 |
| 9f61b21f | a0257c11 | 15 | 491 | 0.7 | 12 | 5 | 131 |

A separate run killed one firm's first start at each sync and at every 20th or 45th write: 49 kills, from 0.3.0, 0.4.0 and 9f61b21f.
The next start showed the same lists each time. The comparison can fail: it reported a deleted `transfers.sqlite`, and one released dispute.

## What the check reported
| Report | Cause |
|---|---|
| The clearable amount rose, in 3 of 7 seeds of 0.4.0, for example from 273 to 405 | 0.4.0 took the net debt less the holds, so held invoices of the opposite direction lowered it too. Now it is the lower of the net debt and the unheld invoices. No held invoice is paid. The changelog lacked this, and the check now allows a rise by the opposite holds |
| An announcement of 14.00 of 0.1.0 ended | Its invoice had no room for it. The node lists that as `uncovered_announcement`, and the check allows exactly the listed amounts |
| Four documents stayed queued with a peer of 0.4.0 | They are the pending credits of converted transfers, with the reason `peer_upgrade`. The old holds stay meanwhile |
| A set-off's row has a `document_number` | It is the notice, which the changelog lacked |

## What failed
- Waiting for an open lift under steady load found none in 36 stops, because 0.4.0 defers new debt for 500 s. A backlog and slow syncs at every third node
  provide some, but 0.4.0 starts no further lift once the invoices begin. So the kills of the small loop cover open lifts better than the network does.
- Net positions that are read during a lift differ, since the ends commit at different times. The expected ones now come from the invoices.
- With a program that has sources, the first attestation rightly makes imports clearable, so that case is only for the releases.

## Installation
`packaging/build amd64` of 6c1b099b links with fat LTO and a static glibc: 33.6 MB, or 13.0 MB packed. The Debian package passes its test, with a hosted firm.
It has no `demo`, so the network above stands in for that. `cargo install --locked --git`, without LTO, ran `demo` with 200 firms to 99.97% of the optimum.

The README's steps failed twice when pasted: `invite` ran before the node listened, and `import --complete` asked nothing without `source books`.
The commands of 0.4.0's pages for users kept their exit status, except `restore`, which needs the phrase, and `resolve-transfer ID duplicate`, which now dismisses.
A comparison of both programs' help and OpenAPI documents found one removed field that the changelog lacked, `credit_note_number`.
