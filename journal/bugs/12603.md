# 12603: Three seeds with lost directories clear too little, or are not idle in time

- **Status:** open, and only partly traced. It costs time, and no amount is wrong.
- **Found by:** 2,000 fresh seeds of each set with lost directories.
- **Seed 42,000,554** of `lost_directories_beside_open_restores` cancels 75% of new debt. A loop of three firms is lifted instead of one of four, as in [9604](9604.md). A `set_off` follows at once, which suggests an excess over a limit; no later lift can undo one on such a trustline.
- **Seed 42,001,832** of that set cancels 81.4%. Two clocks have stepped back by minutes, as in [9603](9603.md). It was not traced further.
- **Seed 42,000,178** of `lost_directories_within_a_week` has timers at one firm. Its last frames are `Outage` floods and plans, as in [9605](9605.md). It was not traced further.
- **Test:** `new_cycles_after_lost_directories_beside_open_restores_keep_p5` runs the first seed, and is expected to fail.
