# What a node that may be behind does

A restored node imported against old exports ([10209](bugs/10209.md)), wrote its old source into logs ([10212](bugs/10212.md)), blocked an old key
([10206](bugs/10206.md)) and ran with an old `config.toml` ([10204](bugs/10204.md)). Payment runs and connectors had each got a check of their own, and
everything else had none.

## One gate

`service::gate` ranks the node as restored, unverified (no holder has answered since the start), confirmed by its owner, or current. The server refuses
each change on a restored node unless its route is listed as exempt, so a new route is refused until somebody has thought about it.

| Option | Result |
|---|---|
| Queue the request until the holders answer | 10209 was queued: its documents were planned on old state |
| Refuse everything while restored | Refuses typed invoices, and the blocks and settings that the owner must repeat before a confirmation |
| Refuse all changes while unverified | A restart with three offline partners would refuse the invoices for all others |
| Payment runs need half of the holders | Office computers are often off, and an approval reaches only the connected holders anyway. One answer was chosen |
| The announcement of the profile always waits | `block_stops_a_thief_and_the_log_continues_from_an_old_backup` failed: the thief's name stayed. A firm with a replaced key does not wait |

A holder counts as heard once its log has caught up, which follows the merge of its record. Only the holders of the start count, since a later one knows of no other run.

## `config.toml`

Each key is a setting with a stamp, and `config-baseline.json` has the values of the last start. A value that differs from the baseline is an edit. `restore`,
`recover` and `init` write a baseline, so that their file is no edit.

- A baseline inside the ledger was rejected: an old ledger beside a current file would turn every difference into an edit, or revert the file.
- The locator carries the stamps, because the asked partner can be later than the holders.
- Merging the ports into every directory failed a test: an original that woke after its copy took the copy's port. Only a file from a backup or a partner takes ports and paths, and no hosted firm does.
- `replace-key` makes the profile and the ports count as edits, since a thief may have stored later ones. The cost is that `restore` and `replace-key` keep the backup's name.
- An edit and an override (`clearing on`, `off` or hours) are ordered by their stamps. Comparing only their values took a merged edit for a new one ([12507](bugs/12507.md)).
- A file that no start has stamped (in a backup, or from 0.5.0) gets the latest stamp of the ledger beside it. The stamp 0 lost to that ledger ([12500](bugs/12500.md)), and the
  present time overwrote later edits ([12503](bugs/12503.md)). The file's modification time was rejected, because copies change it.
- The restart refused connections for a moment, which a polling client took for a failure. The API's socket now stays open across it.

## What stays open

- **An old copy without a holder** ([11427](bugs/11427.md), and the blocks of [805](bugs/805.md)). Its disk and all messages are those of a restart after which the holders are off. The
  product promises that such a restart saves invoices with the other partners, so the copy does too, also for a key or a clerk's token that was revoked later. Only what is rare and cannot be
  undone waits: payment runs, and the routes that give a login the key or a further login. A named owner that was revoked can still confirm a run, or change an account.
- **A trustline that is newer than the backup** ([702](bugs/702.md)). Warning until every holder has answered adds nothing, because an unheard holder's own trustline is stale and already
  stops final exports. Without a holder, the node's inputs are the same whether or not that trustline exists, so it can only warn for ever or for a time.
- **A stale holder after a confirmation** returns no notification channel and no higher role ([10204](bugs/10204.md)). Its other settings return, because the node cannot tell it from a current one.

## The differential test

`checks/finds/operator/every_route_survives_each_way_back.py` takes the GET routes from the OpenAPI document, and compares 44 to 50 answers across seven ways back, each with a lagging, an
absent and a late holder. On 3634e900 it reports the old profile of a restore. Its exceptions are the audit list, the start of an outage, and after a
new key the logins, invitations and log heads. Two further ways return to a backup or a copy of 0.5.0. They need that release, so they run only by name.
