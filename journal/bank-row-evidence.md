# What a bank row must show before it reaches a log

A tester, which is a model, got a stranger's credit booked and a salary into a supplier's log ([10521](bugs/10521.md), [10522](bugs/10522.md)).
Both came from searching a peer's name inside other text. The options were compared by reading and by the scenario tests, not on live statements.

| Option | Result |
|---|---|
| Only the whole field matches | Each row of a bank that appends an address, or has only one text column, is a question |
| A contained name matches if it has its legal form | `Anna Weber GmbH` still matches `Weber GmbH`, and names without a legal form never match |
| **A contained name of several words matches between delimiters** | Chosen. Delimiters are separators, numbers, labels such as `from`, and the name's own legal form. In a column of names it must come first |

Any other contained, truncated or reordered name is approximate. Its credit is a question. Its debit needs an invoice number, because the peer would read the amount.
The second version asked about 7 of 14 common spellings, so streets and leading codes now count as delimiters too ([12405](bugs/12405.md)).
The first version also split words at each capital to find joined address lines, and so split `GmbH`.

A run's reference outranks the name, since the account may belong to another firm of a group. It stops doing so for rows after the end of its announcement, which have a copied text.
Testing only whether the announcement is open does not work: the usual debit is imported after the supplier's confirmation, and a repeated import must classify a row as before.

## Rows with several documents

The documents of one row share the prefix of their numbers, which has the row's day and amount. A suffix marks the further ones, so they never count as rows. No state outside the logs is needed.
Two shared rows of one day and amount for different firms therefore look like one, which can only cost a confirmation.
