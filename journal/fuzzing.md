# Fuzzing the decoders, and trying the stated limits

## Problem

Release 0.5.0 has new decoders: KSeF and FatturaPA files, frames with recovery messages, and the packed entries of a block. The property tests
mutate recorded frames, but no test was guided by coverage, and none sent a real node the worst file that each limit allows. The tester was a model.

## Fuzzing

libFuzzer ran on the parsers of commit 9f61b21f with overflow checks and debug assertions, inputs of up to 8 KB, a timeout of 20 s and a limit of 256 MB for one allocation.
The corpus was every input of the unit tests, the frames of a simulated restore, and our sample files.

| Target | Also asserted | Inputs | Covered edges | Failures |
|---|---|---|---|---|
| Invoices: CSV, UBL, CII, KSeF, FatturaPA, PDF | | 639,000 | 9,595 | 0 |
| Bank statements: CSV, camt | | 702,000 | 7,667 | 0 |
| Files of limits, and the references of payment runs | | 2.1 million | 3,545 | 0 |
| Frames | Encoding a decoded frame and decoding it gives that frame | 26 million | 2,783 | 0 |
| Packed entries | Packing the entries of any block keeps their exact bytes | 27 million | 1,587 | 0 |

The two file parsers took only about 450 inputs a second, and their coverage was still rising slowly after 25 minutes. The content of a recovery segment, a backup and a TLS
record is authenticated before it is decoded, so those were not targets. Neither were the answers of Tryton and Xero.

## Limits

A release build with 1.5 GB of data segment got 90 requests at or past its limits, one at a time, on a busy machine. Files were previews. It answered each and never exited.

| Input | Answer | CPU time | Resident memory |
|---|---|---|---|
| JSON over 2 MiB, nested 2 million deep, or with 690,000 items; 1,001 items; amounts past the maximum | 400, 413 or 422 | At most 0.2 s | At most 88 MB |
| 32 MiB of separators, line ends, one cell, combining marks or an open quote; 3 million columns | 413 or 422 | At most 0.2 s | At most 97 MB |
| XML with 1.9 million nested or 8 million adjacent elements, entities, or 32 MiB of references or CDATA | 422, or an empty statement | At most 1.1 s | At most 226 MB |
| A PDF that inflates to 1 GiB, or has 1.6 million streams | 413 | 0.1 s | 78 MB |
| 40,000 FatturaPA bodies, also before their header; 100,000 camt entries or parts of one | 200 | 1.4 to 4.1 s | 116 to 278 MB |
| 200,000 invoices or bank rows; one more | 200; 413 | 1.3 to 10.9 s; 1.5 and 2.7 s | Up to 460 MB; 135 MB |

- The largest legal files cost most, because their reports list each row: up to 126 MB of JSON.
- A header of 33,000 bytes was still accepted, and one of 70,000 got 431. The limit is that of the server's buffer.
- The eleventh failed sign-in got 429, and a stalled body 408 after 10 s. A request passed 4,500 idle connections in 2 s, and an invoice was saved beside 3,000 silent or garbled peers.

The fuzzer is not in the repository: it needs its own build of every crate, and has found nothing that would become a test.
