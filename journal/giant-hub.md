# A hub with tens of thousands of trustlines

## Problem

A hub on two cores should pass 1,500 lifts a second. With 30,000 trustlines it should stay under 500 MB, be synced within 10 s of a restart, and keep
an invoice p99 of 100 ms at 150 a second while it clears. No hub with over 10,000 had run.

## Method

`examples/hub_benchmark`: the real program on two cores and the disk. Its partners are tasks of one process on three other cores, each with the real core
and a TLS connection, and with its disk in memory. The limit of 20,000 descriptors allows **19,000 trustlines**, so the figures for 30,000 are extrapolated.
The restart follows a kill, and every partner dials. These partners answer faster than processes do: 34cbbd64 passes 885 and 1,260 lifts a second with 3,000 of
them, against 290 to 490 with real processes on another machine.

All builds lack LTO. Other work kept the VM's other cores at a load of 40 to 500 and shared its disk. That load slows these cores too, and the hub's pacer reads it
from `/proc/loadavg`. **Equal runs differ by a factor of three,** so only the large effects below are established.

## What grew with the number of links

| Cost at 19,000 trustlines | Change | By itself |
|---|---|---|
| A rustls connection keeps 7.5 KB, of which 4 KB are an empty read buffer | Only its two ciphers remain after the handshake | 375 → 254 MB, with a new stored format in between |
| Each read of the archive hashed a stale record behind the end of the lift log: 38% of the engine during a restart | The log marks its end | With the next two: synced after 8.9 → 6.3 and 7.6 s |
| Handshakes took 380 µs each on the HTTP thread | Up to four threads of their own, above 1,000 peers | |
| The listener scanned up to 2,500 tasks for each connection: 4% of that thread | A semaphore | |
| A turn handled all waiting frames, and an invoice needs three to five turns | Documents pass the others, which follow in slices of 64 links | With 12,000: p50 101 → 24 to 29 ms |
| `GET /v1/status` reads every trustline on the engine's thread, about 8 ms | None | |
| The wait for the holders ends for all connected links at once: one turn of 170 ms with 12,000 | None | |

**The records.** The unbuffered API of rustls cannot take over a connection, so it would need handshakes without `tokio-rustls`. `dangerous_extract_secrets` is made for
the kernel's TLS, and rustls exports its record ciphers. What remains here is a header of five bytes and two counters. A connection ends after 2^24 records instead of updating its key.

**The slices.** Loop detection runs only once the frames that waited at the start of a cycle are handled, as it did after a whole turn. Running it after each slice took
32 frames a lift against 24 and 25, and whole turns 37, in one run each.

## The write pacer

It now times only the sync. With 3,000 trustlines that changed nothing measurable: 885 and 1,260 lifts a second before, 494 and 1,033 after. With 8,000 it was 1,091 before and
1,249 after, together with the changes of [frame-cost.md](frame-cost.md). The hub commits 50 to 400 times a second, and its engine is 88 to 100% busy, so the pause no longer bounds it.

## Results

| Trustlines, and the VM's load | Synced (s) | Peak (MB) | Lifts a second | Invoice p50; p99 (ms) |
|---|---|---|---|---|
| 3,000; 43 | 1.8 | 77 | 961 | 6; 41 |
| 8,000; 38 | 2.5 | 124 | 1,072 | 17; 66 |
| 19,000; 46 | 5.0 | 240 | 1,164 | 22; 127 |
| 30,000, extrapolated | 7.5 | 355 | | |
| 3,000; over 140, with a busy disk, three runs | 1.9 to 2.2 | 76 to 83 | 238 to 376 | 16 to 34; 172 to 340 |
| 19,000; the same, two runs | 7.3, 8.6 | 288, 259 | 572, 796 | 71, 44; 658, 701 |
| With walks paced by their measured time: 3,000 without invoices; 40 | 1.8 | 76 | 1,637 | |
| 8,000; 47 | 2.4 | 134 | 1,251 | 15; 75 |
| 19,000; 39, with a busy disk | 6.5 | 242 | 1,281 | 25; 384 |
| 3,000; 50, with a busy disk, two runs | 2.1 | 78, 84 | 461, 497 | 26, 84; 253, 314 |

*Busy* is inferred from `/proc/pressure/io`, which was 1.6 to 7% after the runs that read it, against at most 0.6% after the others. The pacer then pauses, as it should.
One more run with 19,000, at a load of 183, never synced 19 trustlines during its setup. Its partners had timed out, and the benchmark did not close their sockets then.
It does now. I did not confirm that this was the cause.

## What stands in the way

A lift costs the engine 0.8 to 1.0 ms, for 17 to 25 frames each way. Of that, Ed25519 is 35% and socket calls 14%, which a worker can share. If both cores were full, the
1.3 ms of all threads would allow 1,500 lifts a second. But the worker does only a quarter of that part, and the second core is 60 to 70% idle: most turns have a few frames,
and a third of the worker's samples were on the engine's own core. Workers from 4 items instead of 64 gave 1,084 and 1,250 lifts a second against 970 and 967.
A `FRAMES_PER_WALK` of 4 and 2 gave 1,145 and 802 against 1,435, and twice the invoices' p99.

The next step is to verify ahead without a join, while frames wait for their slice, and to sign on the storage thread during the sync. That would leave the engine 0.6 ms a lift. [Verifying ahead](time-use.md#a-hub-that-verifies-ahead) has since gained 9%.
