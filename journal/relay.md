# Relays

## Problem
In a pilot with 9 of 12 firms behind NAT, 36 of 66 pairs could not connect. No relay may be needed by all, and an ordinary
node must stay under 5 MB and idle without CPU. All times here are from a 32-core machine at a load of 25 to 180.

## iroh, or a relay of our own
iroh 1.7 has what we need and hole punching too. I ran 16 bare endpoints, one to a process and fully connected, with a
local relay in a network namespace, and watched an idle minute. It had the `Minimal` preset, default timers and a
single-threaded runtime. The last column is a whole node with its ledger and books, behind NAT, with 15 trustlines on average.

| For each process | iroh, direct paths | iroh, relayed | Sinbrook |
|---|---|---|---|
| Private memory | 3.5 MB | 3.1 MB | 3.5 MB |
| CPU time in the minute | 142 ms | 447 ms | 0 |
| Packets in the minute | 990 | 1,390 | 107 |
| Bytes in the minute | 95 KB | 146 KB | 7 KB |
| Crates that the program lacked | 129, on top of 168 | the same | 0 |

iroh on top of a node would break the memory budget, and its 5 s heartbeats would keep a core of a 400-node host busy.
QUIC would also put a task between the socket and the engine for every frame. What we give up is hole punching.

Syncthing's relay has a control connection, and a plain byte stream for each session, on which the devices run their own TLS.
That shape leaves our engine as it is: a relayed trustline is still one socket with one TLS state. Two things differ. The
control connection is the trustline with the relay, so there is no registration and no pool. And the callback is
authenticated by the partner's key, so there are no session keys.

Multiplexing all sessions over that trustline would save sockets. It needs flow control and a second kind of connection
in the engine, and a slow session would delay the relay's own invoices, so I did not build it.

## Who may call
With the 20 largest of 200 firms as relays, these many of 1,500 trustlines cannot connect:

| Rule | `hubs` | `uniform` | `tiers` |
|---|---|---|---|
| Both ends are partners of the same relay | 657 | 884 | 754 |
| Only the called end is a partner (chosen) | 1 | 19 | 8 |

So strangers can call. They hold a session only during the partner's handshake, which has a separate small allowance for
them. Someone who knows the keys of 190 partners can still keep a relay's free sessions filled.

## Where addresses live
Putting relays into the log's profile would append a signed entry to every trustline whenever a relay fails. They travel
as a message of the connection instead, and are kept in `peers.txt`. The old dialer preferred the logged address to the
user's, so a moved firm was lost. Preferring the user's has the same fault in reverse. Now all are dialed, a second apart.

Retrying every second would cost each relay a handshake a second for each absent partner's trustline, so relayed
retries slow down 15 times sooner. A subscription to the partner's return would remove those polls; it is not built. Nor
does a partner replace a relay that is full.

## Results
With real NAT (each firm behind its own masquerading router, advertising a useless private address, joined by invitation):

| Loop detection | Failure of the busiest relay | Its trustlines are synced after | Score without it | After its return |
|---|---|---|---|---|
| Trees | Killed | 2.5 s | 94.3% | 96.7% |
| Trees | Killed, and its packets dropped | Half 11 s, 95% 29 s, all but one 66 s | 95.7% | 97.4% |
| Walks | Killed | 3.6 s | 98.8% | 99.6% |
| Walks | Killed, and its packets dropped | Half 11 s, all 75 s | 93.1% | 96.7% |

No net position changed, and both ends of each log were equal. The slow cases are idle trustlines, which only a keepalive
tests. Closing all sessions when the trustline with the relay times out would be faster, but one spurious timeout of a hub would
then cause thousands of handshakes. One end of one trustline still counted as connected after 100 s. The likely cause is a
last frame that needed no answer: the kernel sends no keepalives while it retransmits. `TCP_USER_TIMEOUT` now bounds that too.

A relay that hangs is worse, because its kernel answers keepalives. If the end that notices cannot dial the other, the
trustline stayed down. The test for it first passed only because the dialing end happened to have a frame in flight. Heartbeats
on every relayed trustline would end idleness for most nodes, so only an end that cannot be dialed again sends them. The idle
figures above predate them.

With `testnet run --relay-count 20`, walks, and the largest firm killed at 3 s. The ceiling is the optimum of the trustlines
that can connect, from a linear program. Every promise held in every run.

| Shape and seed | Relay is down for | Unconnected | Ceiling | Score |
|---|---|---|---|---|
| `hubs` 11, the relay has no debts | 45 s | 3 | 99.82% | 99.44%; 99% only after the return |
| `hubs` 15, the same | 45 s | 5 | 99.64% | 99.64%; the same |
| `hubs` 12 | 20 s | 4 | 99.62% | 98.00% |
| `uniform` 13 | 20 s | 8 | 99.40% | 98.83% |
| `tiers` 14 | 20 s | 10 | 98.99% | 96.79% |
| `tiers` 14 | No fault | 10 | 98.99% | 98.99% |
| `tiers` 14, all ports open | 20 s | 0 | 100% | 96.99% |

I suspected the failover for the runs below their ceiling. The last two rows show that it is loop detection, whose first
version with walks left debt behind after a hub's outage. `tiers` misses 99% even without that, for lack of relays.
Once debtors kept the plan of a failed link, seeds 11 to 14 gave 99.79%, 99.09%, 98.47% and 96.34%, so that was not the whole cause.

A relay that was asked for 3,020 trustlines carried 3,000 in 29 MB, and the other 20 showed `relay_full`. On a node with
3,000 trustlines, `GET /v1/addresses` took under 1 ms, a new address 4 to 7 ms, and a page of 1,000 connections 12 to 22 ms.

## Host names, and the share of one partner

A callback resolved the relay's name again, and then tried its addresses in turn for 3 s each, while the relay waits 5 s. A name's later addresses
were skipped once any TCP connection had succeeded.

| Option | Result |
|---|---|
| A longer wait at the relay | Not built. Any constant loses to a slower resolver, and waiting callers hold sockets |
| A cache of lookups with a lifetime | Not built. It fails at each expiry, and keeps a stale first address |
| Race whole handshakes over the addresses, with the last successful one ahead of the lookup (chosen) | Callbacks pass with a resolver that never answers, and a stranger at the first address is passed. One function now staggers both a peer's addresses and a name's |

A relay gave each partner 500 sessions, so a firm with 900 could not lose one of its two relays. A higher constant would let two partners fill the relay.
A partner may now have as many sessions as the relay has free, as switches share their buffers: the first four partners get 1,500, 750, 500 and 250.
The cost is that four greedy partners fill a relay instead of six. Only the quota's unit test covers this; the network of 900 firms was not run.
