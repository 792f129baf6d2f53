# Holding debt for a refused credit note

An import held an unclear credit note like a difference of an invoice: as an amount without an identity. So two of them shared a hold
([231](bugs/231.md)), posting one did not end it ([232](bugs/232.md)), and any payment that named the invoice did. The options below
were compared by reading; only the chosen one was built.

| Option | Result |
|---|---|
| Note each one as receipts are, and add it to the invoice's hold | Fixes the sum only. The hold still ends with its invoice, and other money lowers it |
| One pool of holds for each trustline | The fewest holds, but the log cannot tell the owner's release from the node's, or say which credit note it ends |
| A note and holds for each credit note | Chosen |

A note has the number, the amount and a generation, and the latest one counts. The required amount is that less a saved credit note of
that number. Each review adds holds until the debt that no other hold covers reaches it. The node never releases a needed hold of the
current generation: to lower one it starts the next generation. So such a release is the owner's, and is respected.

A credit note of equal amount under another number does not end the hold. It may be the same one typed by hand, but it may also be a
second one, and guessing wrong sets off credited debt.

A new invoice is set off at once against an opposite debt, before any review. It therefore enters the outbox in the same turn as
its holds, from an import and from any other route.

An invoice has room for 100 holds. From the 51st on, one hold takes all of it.

## Receipts

A receipt in a day book had the same faults ([239](bugs/239.md)), but holds of its own would be wrong for it: the next export shows it
as an invoice's difference, and both would be held. So it is still held as a difference first. Its note names that invoice, and its own
holds cover only what that difference no longer does. Counting all differences of the trustline was rejected, because the hold of
other money would then hide a receipt that found no invoice.

The part of a receipt for which a new invoice is refused has no such note. Otherwise the history in a first import would hold every
later invoice. The refused invoice is remembered instead ([240](bugs/240.md)).
