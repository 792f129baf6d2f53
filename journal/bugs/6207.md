# 6207: Fresh seeds of the campaign that fail

- **Status:** open.
- **Found by:** seeds from 4,000,000 on commit a36d2237: 8,000 of seven sets, and 6,000 of the other three.

| Set and seed | Failure | Cause |
|---|---|---|
| Past the deadlines, 4,007,087 | An unlocked edge commits, and nobody is split | A node aborts at its deadline, the next one unlocks, and the first loses its abort with its disk |
| Lost directories with restores, 4,003,435 | A lift ends 14 s late | It ends 45 s after a node with an empty disk returns, which is when its owner confirms. Its holders were probably away, which the check does not count |
| The same, 4,003,350 and 4,005,073; restores, 4,000,554 | 65 to 79% is cleared | Not traced |

After the second fix of 803, 4 of 46,500 seeds from 5,000,000 failed, none of them traced. Restores 5,000,458 and within a week 5,005,341 clear 89% and 76%.
Restores 5,001,365 and lost directories within a week 5,003,273 are not silent in time.

- **Test:** The two tests `seeds_of_bug_6207_` are expected to fail.
