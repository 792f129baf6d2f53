# Importing files

A bookkeeper uploads an export of another program. A misread amount becomes a signed entry at two firms, so a wrong guess
costs more than a refusal. The target for speed was 10,000 rows saved within 5 s, without holding up other invoices.

## What is guessed, and what is not

| Question | Options | Choice |
|---|---|---|
| A bad row | Post the other rows, or none | None. A bad row often means that the whole file is misread. An unknown firm or a limit affects only its own document |
| Total or open amount | Total repeats exactly on a later export; open amount changes | Open amount: the total of a partly paid invoice would invent debt that clearing then collects. A later export is [compared with the node](import-comparison.md) |
| `01/02/2027`, `1,240` | A locale default, always an option, or proof from other rows | Proof, else an option. A row that contradicts the proof fails. Two-digit years prove nothing, because `27/01/02` may start with the year |
| Separator | Count characters, or score headers | Parse the first 50 rows with each separator and take the row with the most known columns. That also skips title rows |
| Encoding | Detect, or one decoder call and an option | One call, with the encoding that an XML file declares |
| Name or account code first | | Code. A peer can rename itself to another customer's name. Codes keep their punctuation, so `1-23` is not `12-3` |
| An Odoo row without `Type` | Invoice unless the number starts with `RINV` or `BILL` (the first version), or only known prefixes | Known prefixes, else an error. `Amount Due` is positive for every type, and public Odoo modules renumber credit notes as `CN…` or `NC…`, which the first version posted as debt |
| A corrected e-invoice | Post it (the first version), credit the original and post it, or skip it | Skip it, and hold the original. The file does not say whether its amount replaces the original or adds to it |
| XML parser | `quick-xml` events, or a `roxmltree` tree | The tree makes both syntaxes one table of paths. It refuses DTDs, and a 32 MB file of empty elements stops at the node limit after 180 MB |
| Column names | A list for each program (the first version), or one vocabulary | One vocabulary. A file that fitted no list was read by the closest one, which ignored its balance and status columns. Layouts remain only for rules such as Sage's split rows |
| An unknown column | Ignore it, stop on any, or stop on a suspicious name or value | The last. Xero alone exports 44 columns, so stopping on any would refuse every real file. A language that the vocabulary lacks still slips through |
| `Due`, `Paid`, `State` | One meaning each, or by their values | By their values: each is a date, an amount, a flag or part of an address in some program |

## PDF files

Every node process maps the binary. These are the sizes that a stripped release program gains by decoding a PDF's streams:

| Option | Size | |
|---|---|---|
| `lopdf` 0.48 without default features | 928 kB | |
| `hayro-syntax` 0.10 without images | 339 kB | No limit on inflated size was found in its filters |
| A scan for streams, with `miniz_oxide` | 21 kB for the inflater | Chosen |

The scan cannot tell a replaced attachment from the current one, so it refuses a file with two different e-invoices. Of the 151
PDFs of the ZUGFeRD corpus, 147 gave the same result as the attachment that `pypdf` extracts. Three have none that either finds,
and one has two and is refused. Six of the 147 lack a required element, three of them ZUGFeRD 1 files without a payable amount.

## Checks

The element paths and the credit note codes were read against the EN 16931 Schematron rules (BR-02 to BR-07, BR-15, BR-55,
BR-CL-01, UBL-CR-412). Two points there are easy to miss: twelve codes besides 381 are credit notes, and a UBL credit note
keeps its due date under `PaymentMeans`. Of that project's 34 example files, 33 give their payable amount, and one is skipped
because it is 0.00.

A second reading of those rules confirmed the paths and the 13 credit note codes, and found two mismatches. BR-CL-01 allows
the corrections 384 and 471 to 473, which were posted as new debt. BR-04 requires a type code, and a CII file without one was
read as an invoice, although that syntax has no other sign of a credit note.

About 400 respelled copies of the fixtures found one silent misread: a type cell in full-width letters dropped one line of
a Sage invoice, which gave 38.00 for 158.00. Keywords and names are now compared in NFKC. Looking for more of that kind
found that `NORD01` and `Nord01` split one Sage invoice in two. Two forms stay refused on purpose: `1.2405E+03`, because a
spreadsheet that writes an exponent has usually dropped digits, and a value in an unnamed last column, because an unquoted
`1,240.00` looks the same.

About 650 further copies, which included the four workload files, found no misread. Model-written files found one: the
plain and QuickBooks layouts ignored a `Status` column, and posted paid invoices.

A row of 32 MiB of commas took 630 MB, because the parser keeps the offset of every cell. A limit of 256 KiB on what it may
read for one row makes that 57 MB and 0.06 s. A limit on the length of a line would miss line breaks inside quotes.

About 1,000 respelled copies for the invoice, bank and accounts importers found two misreads: a row of dashes became a group
heading, and a total row that also summed the numbers became an invoice. Reading the amount parser for more of that kind found that
`1.240,-` was negative. A Markdown fence below an accounts file still gets an invitation with no limit.

The camt.053 paths were read against the schemas of versions 02 and 08, and the fixture validates against the latter. They differ
in `Sts/Cd`, `Pty/Nm` and the `Amt` of a transaction. Ten public examples of versions 02 to 08 are read, and a deliberately wrong one is refused.

## Speed

All figures are from a shared 32-core VM under other load (load average 50 to 400), with every peer on the same disk. Three
clients posted single invoices on other trustlines meanwhile; "longest wait" is their slowest answer, 5 to 70 ms without an
import. Each variant ran three times, alternately.

The engine handles one submission in one turn, so its size is the time for which other invoices wait. 10,000 rows over 37
trustlines, in file order:

| Documents per chunk | Import (s) | Longest wait (ms) |
|---|---|---|
| 10,000 | 0.45, 0.44, 0.44 | 199, 206, 200 |
| 1,000 | 0.49, 0.51, 0.49 | 92, 104, 102 |
| 250 | 0.73, 1.12, 0.78 | 60, 117, 66 |
| 100 | 0.97, 1.79, 1.07 | 35, 103, 38 |

Waiting for each chunk's answers would let one silent peer cost 2 s a chunk, so the next chunk waited only for the local commit.

That looked finished, but the first run on a hub with 3,000 real peers took 23.3, 6.0 and 2.9 s. In file order nearly every
row is its own frame, signature and commit at a peer. A stable sort by trustline makes that 3,000 instead of 10,000:

| Variant | Import (s) | Longest wait (ms) |
|---|---|---|
| 100, file order | 11.03, 2.19, 1.93 | 1,360, 100, 88 |
| 100, sorted | 8.78, 1.52, 0.91 | 1,369, 99, 38 |
| 250, sorted | 0.96, 0.89, 0.89 | 103, 76, 69 |

The slow first runs began seconds after 3,001 databases were created on that disk, one of them beside a build. With a pause
of 50 s first, "100, sorted" took 2.31, 2.21 and 2.23 s at a load average of 290, its first run included, with longest
waits of 106 to 119 ms. So the start-up is the likely cause; it was not isolated further.

Other invoices did not keep their latency: chunks followed each other without a gap, so every invoice waited behind one.
Two runs each of 10,000 rows over 2,699 trustlines, with 200 other invoices a second, the peers' data in memory and a load
average of 60 to 100. Without an import the other invoices had a p50 of 4 to 6 ms and a p99 of 31 ms:

| Documents per chunk, and what follows the commit | Import (s) | p50 of other invoices (ms) | p99 (ms) |
|---|---|---|---|
| 100, nothing | 1.3, 2.2 | 19, 148 | 52, 298 |
| 32, nothing | 1.5, 3.0 | 8, 250 | 29, 948 |
| 100, a pause as long as the chunk took | 1.7, 1.9 | 10, 11 | 37, 36 |
| 32, the same pause | 1.8, 2.9 | 4, 7 | 15, 37 |
| 32, up to 10 ms for the peers' answers | 3.8, 4.7 | 10, 17 | 101, 246 |

The pause matters more than the size. But by calculation 313 commits with equal pauses take over 6 s on a disk whose sync
takes 10 ms. So the chosen variant sends 32 documents, waits for the engine and not for the disk, and pauses for 4 ms: a slow
disk then gets larger commits. The price is that an idle node also takes 2 s, where 15 trustlines took 0.6 s.
