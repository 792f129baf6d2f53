# One lock and a fixed order for the data directory

Since format 6, the contacts and settings are in [one database](one-database.md), and no files are merged.

## Problem
Nine bugs had one cause. Files were read before the directory's lock, written without a common lock, or written in an order that a
kill or a full disk left half done. A node then ran with a replaced key, or cleared before its restore was confirmed.

## Options
| Option | Result |
|---|---|
| Move the key, the settings and the contacts into one database | Rejected. Owners edit `config.toml` and copy `identity.key`, and the contacts must survive the loss of the ledger |
| Build a new directory and rename it | Rejected. The directory is often a mount point, and a repair keeps the files that are there |
| Order the writes so that each prefix is safe | **Chosen** for `init`, where `config.toml` comes last, and for `replace-key`: invitations, tokens, key |
| The same for `restore` | It does not suffice. With the ledger last, a node can start and create an empty one, and the repeat is refused. With the settings last, the repeat finds a ledger |
| A marker from the first to the last write | **Chosen** for `restore` |

The tests load a library that kills the process, fails one call, or fills the disk at each write, sync, rename and deletion in turn.
It does not simulate a power loss, and does not see the renames of `tempfile`, which bypass the C library.

## A directory that has files already
Refusing it would end the documented repair of a damaged ledger. Neither side is known to be the newer one: a counter diverges after a
restore, and earlier backups have none. So the result has the restrictions of both, which the owner reviews before confirming.
