# Telling a statement about an invoice from a general term

A note may say that this invoice is paid, assigned or collected, and then it must not be set off. The same words stand in the
terms that a firm prints on every invoice. Rows 430, 434, 436 and 439 were errors in both directions, and each fix of one
direction had made the other worse. A missed statement sets off money that is not owed, and a false one only asks.

## Options

| Option | Result |
|---|---|
| Few phrases, cancelled by a qualifier anywhere in the sentence (36c208b) | `Do not pay, already paid` passes, and a bare `paid` cannot be listed |
| The same with exceptions (the first fix of 430) | Undone: an exception for one phrase cancelled the others of its sentence |
| Only the structure: amounts, means of payment, subject codes | Used where it exists, now also the subject code `ACC`. It misses every note below |
| Stop at each note that is no known term | Not built: it would question most invoices that have a note |
| Many phrases, each a statement unless its own clause qualifies it | Chosen |

A qualifier has a position. A negation or an auxiliary verb must govern the phrase, with only function words between them, and both
together (`not to be paid`) are an instruction. A condition must precede a payment in its clause. An offer applies only to a means of
payment, through a closed list of words, and never in a sentence with a date or an amount. Only a negation cancels a collection.
An unknown construction therefore asks. The notes of CSV files use the same rules.

## Measurements

All notes but the public ones are model-written and model-labelled, by the author of the rules. Each was the note of one UBL invoice,
read by `sinbrook import --dry-run`. The cells are missed statements, then needless questions.

| Notes (statements, terms) | 992c475 | 36c208b | First rules | Wider rules |
|---|---|---|---|---|
| For the design (121, 116) | 108, 7 | 97, 16 | 0, 1 | 0, 0 |
| The third that was kept back (60, 57) | 54, 3 | 47, 9 | 0, 1 | 0, 1 |
| Written after the first rules, in other words on purpose (50, 50) | 50, 4 | 50, 4 | 37, 11 | 0, 1, after tuning on them |
| Written after the wider rules (40, 40) | 37, 1 | 34, 1 | not run | **13, 2** |

The third that was kept back was worthless as a test: its author remembered it while writing the phrases. The third set showed
that, and led to classes of phrases, such as any word for money with any verb of receipt in either order. Only the last row
estimates the errors on new text. Its wording was then added too, so today's rules have no such estimate. All sets are fixtures now,
but for one term that may as well be a statement.

An independent tester, a model, then wrote and labelled two more sets. The second aims at the rules, so it is no error rate.

| Notes (statements, terms) | 992c475 | 36c208b | Wider rules | Governing offers, after tuning on them |
|---|---|---|---|---|
| Before reading the rules (50, 60) | 43, 4 | 32, 9 | **1, 5** | 0, 5 |
| After reading them (34, 53) | 18, 0 | 8, 0 | 24, 27 | 1, 4 |

The wider rules were a gain on ordinary text, but posted 18 statements that 36c208b had stopped (rows 446 and 447). These sets are
fixtures too, and the last rules have no independent estimate.

The XML files of the public repositories ZUGFeRD/corpus, itplr-kosit/xrechnung-testsuite and ConnectingEurope/eInvoicing-EN16931
have 47,883 distinct notes, few of them about payment. The wider rules stopped 13: 7 rightly and 6 needlessly, by a model's labels.
36c208b stopped 3 and 2, and 992c475 stopped 1 and 2. Those notes are not in this repository.

Reading 90,000 CSV rows with two notes each took 3.7, 5.3 and 5.2 s of CPU time in the dev profile, and 3.6, 3.3 and 4.9 s with
36c208b, alternately on a busy machine.

## Subjects and contexts

Two additions followed. Money that is the subject of a verb for its arrival is a statement, as is an amount due of zero. A list of
`terms` gives the contexts in which a phrase is about something else: an earlier invoice, a cut-off date, a cable that was
`eingezogen`. Both use closed lists, and a term excuses only its own phrase, so an unknown word still asks.

The notes are in English, German and French. The author of the rules, a model, wrote and labelled them, and chose unusual words
for the statements on purpose, so the share of misses is no rate for real invoices. The cells are as above.

| Notes (statements, terms) | 992c475 | 9b7804b | Now |
|---|---|---|---|
| Written before the change and not run until its end (60, 70) | 60, 2 | 55, 12 | 7, 2 |
| Written against the first draft, and tuned on (48, 83) | not run | 19, 9 | 1, 3 |
| Written after the rules (40, 40) | 40, 0 | 34, 4 | **24, 2** |

The first row overstates the gain, because its author again remembered the notes while writing the phrases. The last row is the
estimate, and its wording was not added. The public notes, 323 if those that differ only in digits count once, have the same 13 stops
as before.

| Option that failed | Result |
|---|---|
| Stop at any sentence with a word for money and without a word of a term, such as `must` or `within` | A prototype found 32 of the 60 statements, and stopped 44 of the 366 terms of the fixtures |
| The money and its verb anywhere in one clause | It stopped 48 of the 83 terms, such as `Payment for work completed in December` |

The structured fields can only stop an invoice. A code for cash, a card or a direct debit, a mandate and the prepaid amount were
used before, and now so are a card's number and the list of advance payments ([456](bugs/456.md)). A due date and a code for a
transfer cannot overrule a note, because a program may print both on every invoice.

## Mistakes on the way

- The XML reader joined the lines of a note, so a condition in one line qualified `Paid by card` in the next. Notes keep their lines now.
- Without its accent, the French `payée` is the English `payee`.
- `Fee for March paid` passed as a term about fees, until the link had to be a phrase such as `for payment`.
- An offer or a condition reached across `and`, as in `available online and will be collected by direct debit`. It ends there now.
- That was still too far: `would`, `ensure` or `information on` anywhere in a clause hid a notice of a direct debit. A list of the
  words that may stand in between fails toward a question, and a list of those that end the reach fails toward a set-off.
