# When a debtor's report ends on a typed account

A debtor reports a payment by an announcement or by its own bank debit. With a posted day, the creditor's attestation ends the report.
A typed account need never have one, and up to ledger version 7 any credit that closed the invoice ended it, and a debit also expired (bug 5301).

| Option | Why not, or why |
|---|---|
| Any credit on its invoice ends it | It may be other money |
| It expires after a fixed time | No input says that the money is booked |
| It never ends by itself | A creditor that types payments without quoting announcements would stop all set-offs in the end |
| A credit that is *entered* 20 days later ends it | The model refuted it: an owner entered a credit that was 19 days old, and had not reached the reported transfer yet |
| **A credit that is *dated* 20 days later ends it** | Chosen. It stands for an attestation of the days that are too old for a posted day |

Until then the report keeps its amount. What exceeds its invoices lowers the clearable amount of the account. A quoted payment, `--duplicate`,
a release or a posted day end it sooner.

One limit remains. In one history the unquoted payment was the reported transfer; in another the transfer was never entered. Their inputs are equal,
and after the later credit the node assumes the first. How much clearing the longer holds cost real typed accounts is not measured.
