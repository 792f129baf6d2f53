# Invitations, account codes and backups

Nothing here was chosen by speed. These are the options that were weighed, and the failure that ruled each out.

## Where the firm's own data lives
Account codes and invitations are in no shared log, so no peer can give them back.

| Option | Result |
|---|---|
| Tables in the ledger | Rejected. An old or empty ledger is a supported event, and would make a used invitation valid again and lose every account code |
| A second SQLite file | Rejected. Every node would pay for a connection, and most of the data is needed in memory anyway |
| One JSON file, replaced atomically | Chosen. It does not exist on a node that has neither. Each change rewrites it, which suits thousands of rows that rarely change |

## What an invitation proves
A signed, stateless invitation needs no storage, but cannot be single-use or revoked. So the inviter stores each one, and
the invited firm shows a hash over all of its fields. An altered limit therefore fails like an unknown invitation, and the
string needs no signature: the TLS handshake proves the key in it.

When the inviter dials, it does not know which key to expect, so it sends only a public id. The invited firm shows the proof
only to the inviter's key. A reply string by email would avoid the polling, but is a second manual step.

The first design had the invited firm open its side at once. A revoked invitation then left a nameless trustline that never
catches up, and that cannot be deleted. Now both sides open only after the inviter has durably bound the invitation to a
key. The `open` documents take their number from the invitation, so replaying one cannot reset limits or reopen a closed
trustline.

## Restoring
A restore never replaces a ledger, since even a damaged one may hold newer queued documents. Unused invitations stay out of
backups, because the backup cannot know that one was used later. Queued documents stay in: dropping them could lose the
only copy, and sending them again is idempotent.

A backup is `VACUUM INTO` on a read-only connection. SQLite's backup API restarts whenever another connection writes,
unless it copies everything in one step. On a busy machine, a hub's ledger with 240,000 invoices (37 MB) took 0.22 s.
