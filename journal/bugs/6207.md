# 6207: Fresh seeds of the campaign that fail

- **Status:** six seeds were errors of the checks. One is [9601](9601.md). The other three no longer fail, and are not explained.
- **Found by:** 120,500 seeds from 4,000,000 and 5,000,000, of which 9 failed.

| Set and seed | Failure | Cause |
|---|---|---|
| Restores 4,000,554 and 5,000,458; within a week 5,005,341; lost directories with restores 4,003,350 | 65 to 89% is cleared | The check. The three that were traced have clocks up to 300 s apart, and get their debt near midnight. Restores wait for a cut-off, whose timer counts as idle. All four pass within the 10 minutes of P5 |
| Past the deadlines, 4,007,087 | An unlocked edge commits, and nobody is split | The check. A node aborts at its deadline, the next one unlocks, and the first loses its abort with its disk. Refusing the commit would split the lift |
| Lost directories with restores, 4,003,435 | A lift ends 14 s late | The check. The next node on the loop is restored, and its holders are away. It must not answer before them or its owner |
| Lost directories, 4,005,073 and 5,003,273 | 65 to 79% is cleared; not silent | Unknown. Later changes gave them another course, and they pass |
| Restores, 5,001,365 | Not silent in time | Unknown. A loop of 24 firms with hops of about 0.6 s was still planning after 6,500 plan messages in 400 s. It passes since the changes to the control of walks |

Later runs of 1,000 to 2,000 fresh seeds of each set, 58,500 in all, found [7704](7704.md) and [7705](7705.md). The 32,000 after those fixes pass.

Seeds from 21,000,000 found one more among 6,000 of each of the eleven sets: 2,000 at 9f61b21f, 3,000 on builds with overdue commits, and 1,000 at 5112b008. With lost directories past the deadlines, seed 21,012,117 failed at
b8b4ef77: a node with an old disk and a clock four years behind refused an entry of its catch-up as booked in the future. Its clock was right 70 ms later, and the trustline then
synced. That is [9601](9601.md). The node had cleared the violation; the simulator keeps the first one, and was right to report it. The seed takes another course at 5112b008.

At 71cf9bc4, seeds 22,000,000 to 22,013,999 ran in each of the eleven sets, 154,000 runs in all, and nine failed:

| Set and seed | Result |
|---|---|
| Lost directories past the deadlines, 22,005,762, and within a week, 22,010,091 | The simulator indexed a link that it had not registered. That is fixed, and both pass |
| Lost directories within a week, 22,010,247 | [9606](9606.md): a split |
| Within a week, 22,005,816 | [9602](9602.md): a late commit |
| Restores, 22,001,725 and 22,013,460 | [9603](9603.md): not idle in time |
| Histories, 22,001,183 | [9604](9604.md): P5 |
| Histories, 22,007,778 | [9605](9605.md): not idle in time |
| Blocked keys, 22,011,179 | [9607](9607.md): a late resolution |

The target of 100,000 seeds of each set is not met. 1,000 of each take about two minutes on 22 cores.

The three older seeds were not traced again, so their causes are still unknown.
