# Flooded waits

## Problem

Each node decided by its own links when the network's plan had converged, and only the neighbours of an absent firm waited for it. A ring of eight
with one shortcut ended at 37% if a firm two hops from the shortcut was killed for 5 s (24 of 27 runs), or had links of 150 to 900 ms (22 of 24).
The rules for absent links also depended on the size of the network, so 140 firms on no cycle switched them off.

## Options

| Option | Result | Kept |
|---|---|---|
| A plan from a blank state after every irregular event | Not built. It repairs hidden cycles, but not a lift that came too early. A restart among 600 firms would cost a whole plan, where a test allows one message per trustline. Each stale value had a direct fix | No |
| Spread the slowest round trip, and lengthen every node's silence | Not built. A large network always has a slow link, and it does nothing for pauses or absences | No |
| Repeat the gate's renewals for an absent firm | Not built. They reach three random neighbours, so a hub with many leaves swallows them | No |
| One flooded wait of 120 s for each failure | Not built. It cannot be ended, so a restart of 5 s would cost 120 s | No |
| **Short flooded waits, renewed by whoever misses an answer, and weighted against the size of the plan** | All of the runs above reach 90% | Yes |

The new messages are version 4 of loop detection. A node still offers version 3, and omits them on such a link.

## What went wrong on the way

- At first only a message of loop detection counted as an answer. A firm that dropped acknowledgements then held all lifts. Now any frame counts.
- A push was first weighted as in the gate, by 5 to 80. The new campaign `histories` then missed 90% in 4 of 6,000 seeds. Two had long loops among 52
  and 227 firms, whose pushes counted as negligible; the weight is now 256. In one, a debtor never answered a new link. The fourth needed over 200 s to converge.
- Ten of the first 1,000 seeds seemed to clear nothing or little. The test had computed the optimum while one end of a trustline still lacked the last invoice.
