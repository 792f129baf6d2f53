# Refusals and withdrawals that outlast a disk

## Problem
A queued document has copies at the holders and on old disks. Its refusal was listed before any holder had it ([6204](bugs/6204.md)), and an old disk sent
it after one second without an answer ([805](bugs/805.md)).

## Options

| Option | Result |
|---|---|
| Wait for all holders after each start | Safe once any holder has the ending. One firm on holiday then stops, for three days, every trustline that had a document queued overnight |
| Wait a longer fixed time | Moves the bug |
| Note each refusal in the log | Needs no holder, but does nothing for withdrawals, whose peer is away |
| Let new documents pass the waiting ones | Breaks the order of documents after an ordinary restart. It was [built later](#passing-the-waiting-documents) for invoices |
| **Quorums** (chosen) | A refusal is listed once a majority has it. Documents of earlier runs are sent once half have answered. One absent holder delays neither |

Until it is listed, a refused document stays in the outbox with the reason `holders`. It is never sent again, and restricts nothing. Its setting has the cause, so
a restart or a lost disk lists the true one. A client that submits a waiting document again releases it, because that is a new decision. The owner's confirmation releases all.

## What no design avoids
A withdrawal cannot wait for holders: it is needed while the peer is away, and that may be the only holder. Compare two runs. In the first, a node restarts with a queued
invoice, and holder H is away. In the second, the owner withdrew the invoice while only H was connected, the directory was rolled back, and H is away. The node
sees the same in both. So it either sends a withdrawn invoice, or lets one absent third firm stop an invoice between two running firms for as long as it is away.
`sinbrook withdraw` says when too few holders have the withdrawal.

For a block, a write-off or a revoked login, the same two runs have no queued document. The node would have to refuse every invoice, lift and login after each start
until the holders answer, which breaks P4 and P5 for loops whose nodes all run. So those decisions return with the first holder that has them.

## Replaced holders
The two quorums share a holder only while the list of holders is unchanged, so an absence of over three days sent a withdrawn document ([805](bugs/805.md)).

| Option | Result |
|---|---|
| Count only the holders of the start | A second restart, or a record that returns from the new holders, forgets them |
| Replace no holder while a document waits | Every later decision then has too few copies |
| Refuse the waiting documents at the replacement | A timeout would end documents that the owner was told are queued |
| **Store each replaced list as a setting** (chosen) | It is part of the record. Half of each list must answer, and the owner's confirmation deletes it |

The first version stored a list only while a document waited. But an old disk can precede the document, which one former holder then returns. So every list
without a quorum is stored, and applies to the documents from before its replacement.

The test with a second loss found another bug: the endings of a record were applied only if it was the newest so far. The newest can stem from an old disk.

## Holders that prove nothing
A holder that has lost segments ([12006](bugs/12006.md)), or that the lost run has replaced ([12220](bugs/12220.md)), answers without the ending. Both cases reuse the stored lists.

| Option | Result |
|---|---|
| Count only complete answers | A kill during an upload, or a new key, would make an honest holder count as lost. After the next upload and a restart, the lost one counts again |
| Replace no majority while it is away | Every later decision has too few copies |
| Keep the node restored while its records are old | The confirmation would end all passwords after each recovery that follows a long weekend |
| **Store the list without that holder, or the list of the unheard partners** (chosen) | All but one of a list must answer. For three holders that is the former half |

## Passing the waiting documents
Two absent holders stopped all later documents of a trustline ([7751](bugs/7751.md)). A waiting document now counts as blocked, for which rules of order exist.

| Later document | Rule | Why |
|---|---|---|
| An invoice | Passes if it fits the current and each waiting limit together with the waiting invoices ([9502](bugs/9502.md)) | Its order then decides nothing |
| An imported invoice behind a statement | Waits | The statement lacks it, and would end it |
| Any document behind set-off terms or a closure | Waits, at both ends | The owner has forbidden it before it was issued |
| The peer's documents behind any change of terms | Wait | Otherwise an invoice that needs a higher limit is refused, as in the first version |
| Every other document | Waits, and invoices pass it | Its amount or its effect may depend on the earlier ones. A waiting hold or payment stops set-offs as before |

All that wait resume together. In the first version an invoice waited in the list of blocked documents instead, and its bank payment passed it.
A bank payment is never rejected for an unknown invoice, so no document is now sent while one that it names is blocked or paused.
The waiting documents leave on no timeout. Once their peer is connected, `sinbrook attention` lists them as `unconfirmed_documents`.

## Wrong guess
The first version still sent the invoice. The withdrawal arrived on a synced trustline, where a document of an earlier run counted as possibly sent.

## Cost
No message or write is added. A stored document's refusal is listed one upload later.
