# The HTTP server

## Connections

`axum::serve` has no limit on connections and no timeout, so any local program could use up the descriptors that peers need.

| Option | Result |
|---|---|
| hyper's `header_read_timeout` | Not built. It also runs while a connection is idle, so it closes an ERP's pooled connection, which races with its next request |
| A semaphore before `accept` | Not built. Silent connections would then lock out the bookkeeper |
| Limits until the first request with a token | Chosen. It shares the peer listener's loop, which closes the oldest unauthenticated connection. A response without a token closes its connection, or `/health` would hold one for ever |

## Batches over many trustlines

The target is 10,000 saved invoices a second. A hub reaches it unless nearly every invoice in flight is on another trustline;
then it saves 3,500 to 5,500. All figures are from a shared 32-core VM at a load average of 30 to 250, with 2,700 real peers.

The first guess was the disk, on which all peers sync. With their data in memory the rate stayed at 3,600 to 4,700, so the
hub is the limit. For each trustline that a batch touches, its engine spends about 120 µs and its storage thread 75 µs. A third
of the engine's time is Ed25519, and no other part exceeds a quarter. The API's thread takes under 5 µs an invoice.

The two threads also take turns: they were busy for 60% and 40% of the time, and together in 15% of the samples. Splitting a
batch in the API should have let them overlap, and did not. Invoices a second, two runs each:

| Trustlines for each submission | 280 trustlines, 1 client | 2,700, 1 client | 2,700, 4 clients |
|---|---|---|---|
| **All** | 11,500; 13,500 | 4,700; 4,600 | 5,400; 5,200 |
| 128 | 10,400; 11,700 | 4,500; 4,200 | 5,700; 4,800 |
| 32 | 8,900; 10,700 | 5,000; 4,700 | 6,000; 5,200 |
| 128, each after the previous commit | 11,100; 11,600 | 4,200; 3,800 | 5,300; 5,000 |

The likely cause is that a turn of the engine handles all of its input before it starts the next commit, so the parts merge
again. Perfect overlap would still end near 8,000. What helps is sharing: ten invoices for each trustline in a batch, or 16
batches in flight, pass the target.

## Stalled clients
With 1 GiB of address space, 28 stalled imports, 600 stalled bodies or 100 unread exports ended the node. A timeout alone does not help,
because the memory fills within a second. Reserving each declared length would let three idle requests block all imports. So bodies are
charged to a shared budget as they arrive, and the first 8 KiB are free, which keeps single invoices working.

Trying other loads of that kind found one more: 900 concurrent lists, each on its own thread. With four threads the peak address space is 524 MB.

6,000 silent connections passed through 512 admission slots at 2 s each, so a valid client could wait over 20 s. A shorter eviction age would
also hit honest clients on a busy host. A connection now takes a slot only after its first byte.
