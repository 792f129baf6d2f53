# Ledger version 4: holds that a payment or a set-off cannot use up

Bugs 201 to 205, 217, 218 and 226 had two causes. The ledger guessed which hold a credit was about, and it set invoices off after every
entry, without knowing what waited in the two outboxes. Released entries keep their meaning, so both needed new rules.

## How an entry gets the new rules

| Option | Why it lost or won |
|---|---|
| An `upgrade` entry, as for version 2 | It adds an entry to every log, a field to the stored state, and a conversion. Programs that count entries would see it |
| New kinds of payment and credit note | A repeat must equal the saved document, and bug 106 shows what a kind that depends on the peer's version does to that. Set-offs follow every kind of entry, so it would not have been enough |
| **A mark on each entry** | The sequencer sets it once both ends offer version 4. The state stays a function of the log, and its encoding is unchanged. It costs 2 bytes an entry. The mark is a third variant of the encoded origin, so old entries keep their bytes |

## Which hold a credit lowers

The old rule kept each side's holds on an invoice within its remainder, so a payment had to shrink one of them, and chose the dispute.
Choosing the announcement instead fails in the mirrored case: the customer pays the disputed 300 and releases the dispute while the
announced 700 is still on its way. With two announcements no order is right. So no order is used: **each hold is cut to the remainder by
itself**, and the holds may then add up to more than the remainder. That holds too much for a while, and never too little.

The holds that a node derives from transfers and imports got their own reason, `Unreconciled`. No credit lowers them, and they overlap
every other hold, so that a new one can be saved before the old one is released. The node that derived them ends them.

A credit that names nothing no longer pays held invoices. It stays unapplied, and pays whichever invoice becomes free. Paying them
when the credit covers all of them was considered, and is wrong for a prepayment beside a disputed invoice.

## How a set-off learns of a queued hold

| Option | Why it lost or won |
|---|---|
| Send holds ahead of other documents | The sequencer appends its own outbox before any proposal arrives, and a hold that waits for a reservation is in no order at all |
| Refuse opposite invoices while a hold waits | A reservation can last a week, and invoices must keep flowing |
| Make every bilateral set-off a separate entry | It doubles the entries of two-way trade, and `saved` would precede the set-off |
| The follower always reports its holds after the sync, and the sequencer waits for that | Built first. It cost a message and a round trip on every connection, and the shifted timing made `restarts_during_clearing_cause_few_planner_messages` fail (bug 902) |
| **The follower reports only if it has holds, ahead of its head** | No message and no delay without a hold. The sequencer marks its entries as deferring, and a `mature` entry makes the set-off afterwards |

A report cannot cross a link that is cut but not yet timed out. So before the sequencer appends an entry that may set off invoices on a
connection that has been silent for a second, it pings. A hold is answered `queued` only after 2 s, so the answer to the ping follows its report.

A set-off that would take reserved debt waits as a whole. Setting off only the unreserved part needs the sum of one side's free invoices,
which the state does not have, and a scan for each entry.

## What stays

A trustline with a peer of 0.3.0 keeps the old rules, because that node validates every entry with them. The new node asks before a payment that
would lower another hold there. It cannot stop that peer's bilateral set-offs.
