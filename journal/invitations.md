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

## A used invitation
A second acceptance used to answer "accepted" and change nothing, also on a closed trustline. Refusing it at the inviter
would break the retry of an acceptance that was interrupted after the inviter's write. So the invited firm refuses: it lists
the invitations that it has finished until they expire. Without that list, the log still answers that the `open` document
exists.

## An invitation that is older than a closure (replaced; see the last section)
An invitation names no firm, so a closure cannot simply revoke it: it may be on its way to someone else. A lowered limit
has the same problem as a closure.

| Option | Result |
|---|---|
| An invitation never changes an existing trustline | Rejected. A new invitation is how firms reopen one, and recover a lost log |
| Compare its time with the booking time of the `close` entry | Rejected. The sequencer sets that time, and it may be the firm that is kept out |
| List the excluded trustlines in each unused invitation | Rejected. One CSV file can change 1,500 limits beside 1,500 open invitations |
| For each changed trustline, keep the creation time of the newest invitation that was unused then | Chosen. Later invitations get a greater time, whatever the clock does |

A closure writes that record before its document. Other changes write both at once and answer after both, because only the
engine knows whether a request changes anything, and a nightly file of unchanged limits must not void invitations. Format 1
has no such records, so its invitations open new trustlines but never reopen a closed one.

## Invitations only introduce
The record per trustline above grew into five maps, a precedence module, flags for omitted limits inside the nonce, and a settings
write before every change of terms and every credit that might raise a limit. Each test of orderings found a further case.

The option that was rejected first is now the design: an invitation never changes a side that has opened. Both reasons for rejecting
it had gone or were wrong. `reopen` exists, and fetching a lost log needs only the address and the link, not a document.

| Part | Choice |
|---|---|
| Storage | One map of records with a state: open, revoked, waiting, refused, accepted. `accepted_by` of older rows is read as the state, and older waiting acceptances are moved at the start. The other three maps only expired things early, and are ignored |
| Where the rule lives | In the node, which submits no opening for an opened side. That is not enough after a lost disk, where the side looks new. So the replica also refuses an invitation's opening when it sends it against the synced log. The refusal is listed |
| Limits given with an acceptance on an existing trustline | Refused. Ignoring them would look like a success |
| Two waiting acceptances of one inviter | Only the later one is sent. If that is refused, the earlier one is next, so nothing has to be put back |
| A peer of 0.4.0 | The string and the handshake are unchanged. That peer still changes its own side, which it may do at any time |

The change by itself removed 607 lines of Rust, tests included. It also closes a gap: after a lost disk, an accepted invitation used to
replace the limits of the returning log.

It costs a `limit` command at both ends when two firms start to trade in the other direction. A firm with two account codes gets its
limits from the first invitation that it accepts, and the list says that the second changed nothing.

## An unchanged file of limits after a restart
A node cannot tell a restart from an old disk until the peer has answered, and the peer's log may have a later limit. Skipping the
unchanged rows would then leave a limit that the file contradicts. So the preview says `unchanged`, and the rows are still queued, once
per run, with `is_repeat`.

## The stored acceptance decides

Bugs [11207](bugs/11207.md) to [11209](bugs/11209.md) had one cause: a dial takes seconds, and its attempt acted on the record that it had read before.

| Option | Result |
|---|---|
| Reread the record before the proof is sent | Narrows the race to one round trip, but does not end it. Kept, because it usually leaves the inviter's side unopened too |
| Mark the record as accepted first, in the step that reads it, and open the side afterwards | Needs no lock. But a failed opening would leave an accepted record without a side, and nothing retries that before a restart. Not built |
| One lock for all acceptances | An opening can wait for its peer's answer, so one slow inviter would delay all others. Not built |
| One lock for each acceptance, around the rereading, the opening and the mark | Chosen. `DELETE` and a repeat take it too. After a crash between the opening and the mark, `DELETE` sees the opening and answers 409 |
