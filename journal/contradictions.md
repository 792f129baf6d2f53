# Contradictions between the documents

A review by models found 18 in the documents of 0.3.0. Where the code keeps the stronger statement, that one stands. Where it
does not, the promise stays as it is and the difference is an open bug. A resolution that says "wording" changed no code.

| # | The two statements | Resolution |
|---|---|---|
| 1 | A replaced key cannot connect; it can until its reservations settle, at a partner of 0.2.0, and after a partner's restore | **Open.** The promise stays, and `promises.md` lists the three cases as a limit. The first lets open lifts finish and saves no document. The last is bug 610 |
| 2 | A key without a trustline or an invitation is refused; the node's own signature admits one | Wording. That signature proves a trustline |
| 3 | Only a node that was away is split; so are the neighbour across a cut, and a node with two copies | **Open:** bugs 801 and 803. P3 stays |
| 4 | A node trusts only its two neighbours; any liar on the loop can split one that pauses | **Open:** bug 802. The README must name it |
| 5 | No debt exceeds its limit; `over_limit` reports one that does | Wording. No entry raises a debt above its limit. Only an owner's lowering of the limit causes that item |
| 6 | All unheld debt is clearable; immature debt and several states are not | Partly resolved. Debt that an owner has excluded must not be set off, and P5 now says so. Debt with a peer of another release still counts, and is a limit |
| 7 | Look-alike numbers are a repeat; two routes ignore only case | The stronger one: every route now applies the rule |
| 8 | Each transfer is booked once; equal rows of two files count as one, and split typed payments go unrecognized | The stronger one for typed payments. **Open** for equal rows: bug 314 |
| 9 | Clearing starts on except after a restore; `init` with a key switches it off | The safer one, which the code keeps |
| 10 | A node lists nothing before it has caught up; three cases export a stale trustline | Wording. Only the list of entries waits without exception. `backup.md` says that other lists count a stale trustline, and points to the exceptions of statements. **Open** after the rollback of a whole directory: bug 805 |
| 11 | An export is refused only for today; a notice can change later | The stronger one: a period that can still grow is refused, and a late entry is in the next export. Bug 701 remains where no export closes the period and the node has no sign of that entry |
| 12 | The read-only token changes nothing; its exports change later imports | The stronger one: its requests record nothing, and close no period |
| 13 | SIGTERM takes 10 s; a relay takes 15 s | Wording. `operations.md` gives both bounds. A relay drains for 15 s, and its requests get 3 s more |
| 14 | Loops clear every 2,000 s and within seconds of the last invoice; 500 s in small networks, and up to six minutes after a sparse burst | `batches.md` is right. The changelog of 0.3.0 omits those two cases |
| 15 | Loops of hundreds of hops take three to six minutes; `spatial` takes 77 s | `performance.md` is right: 77 to 340 s to 99%, by shape. The README gives only the slow shapes |
| 16 | Only relayed connections name a third firm; every connection and invitation names the firm's relays | Wording of `architecture.md`. The code does not keep the stronger one, which is not a promise of `promises.md` |
| 17 | An earlier format is converted; one of 0.1.0 with an unfinished lift is refused | Wording of `backup.md`. Converting at once would split the lift |
| 18 | At most 4,096 connections; 8,192 silent ones | Silent connections do not count among the 4,096. They did until the fix of bug 668 |
