# Named logins

All staff of a firm shared `api_token`, nobody could tell who had issued a document, and a new firm needed a command line.
The machine was busy during all measurements, so times are rough.

## The password hash

A host runs 1,000 nodes in 4 GB, and a stranger can make any of them hash a password. A test program computed three hashes, each
on a new thread, as the node does:

| Hash | Time | Peak growth | Still resident after the third |
|---|---|---|---|
| Argon2id, 19 MiB, 2 passes | 26 to 40 ms | 19.8 MB | 19.5 MB |
| Argon2id, 7 MiB, 5 passes | 23 to 27 ms | 7.4 MB | 7.2 MB |
| bcrypt, cost 10 | 87 to 92 ms | 0.3 MB | 0.03 MB |
| bcrypt, cost 11 | 180 ms | 0.2 MB | 0.03 MB |

One hash at a time does not bound Argon2. From the second hash on, the allocator keeps the block, so two requests for each firm
would take 7 to 19 GB. Mapping the block by hand would end that, and would still need a limit across processes. So the node uses
bcrypt, which resists special hardware less well. It hashes the SHA-256 of the normalized password, because it reads only 72 bytes.

## Attempts

| Option | Result |
|---|---|
| Lock a name | A stranger locks the owner out |
| Count by address only | No limit for an attacker with many addresses |
| Exempt the addresses of earlier sign-ins | Fails for phones, behind a proxy, and after a restart |
| Count by address and name, and exempt a browser by a key that derives from the salted hash | Chosen. It needs no state |

An owner with a new browser during an attack has the recovery phrase. Neither that nor a link can be guessed, so they have no limit.

## Revocation

Logins are settings, so the recovery record and `decisions.jsonl` merge them by stamp. That left four ways back:

| Way | Rule |
|---|---|
| A password change on an old disk is newer than the revocation | The login and its credential are separate records |
| An old disk answers before its holders do | Named logins wait up to 5 s at a start, and earlier ones are refused in restored mode |
| A backup has the login | A restore drops all, as it does unused invitations |
| A thief or a previous host has added a login | Each credential names the signing key |

Waiting for a holder without a timeout would lock a firm out after each restart at night. So an old copy of the whole directory
accepts its old logins while no holder answers, as it does the tokens in its `config.toml`. Sessions are only in memory.

A wrong guess: the link for a moved firm is made before its first start, and so counted as older than the restore. It is now dated
ten minutes ahead.

## Authors

A record after the change could be lost in a crash, and a sync before it would double the disk's part of each invoice. So the
request's record enters the engine's queue ahead of the request's commands, and shares their transaction or an earlier one. A
failure rewrites it. A document's author is written in the turn that submits the document, unless that is a repeat.

For 2,000 single invoices between two nodes, in three alternating runs of a build without authors and one with them:

| At the issuer, for each invoice | Without | With |
|---|---|---|
| Bytes written | 8,600 to 9,000 | 16,200 to 16,600 |
| Bytes stored | 175 to 273 | 652 |

The load hid any change of latency. A batch or a file has one audit record, so its invoices add only the author's row. A table of
its own with integer keys would be smaller, and was not tried: 50 invoices a day add 9 MB a year.

As settings, these records would outlast a lost disk, but each invoice would then cause an upload to three holders, and the
record would grow without a bound. The audit record keeps only the fields of a list, so a later route cannot leak a secret into it.
