# The targets of version 0.3.0

Single runs. Figures with * are from d400a2c, rows with † from a694ef5 or earlier, and the rest from 0fa6c89.

| Target | Measured | Result |
|---|---|---|
| Simulated, 40,000 firms: 90% in 6 s, 99% in 15 s | `hubs` 6.3 / 12.2\*; by size 6.9 / 12.2\* (5.1 / 14.6 with another seed); `tiers` 6.5 / 16.4\*; `uniform` 6.4 / 11.7\*; `bridges` 4.1 / 15.7 | **Missed** |
| The same | Hubs of 2,000 trustlines 5.9 / 11.1 and, by size, 5.5 / 11.0 | Met, without margin |
| Twice as fast as either release, 4,000 processes | 90% in 10.8 to 12.8 s\* against 15.4 to 16.5 for 4d469f9; 99% in 17.5 to 19.0\* against 21.0 to 22.6. 827700f took 12.4 to 14.4 and 19.1 to 21.6 on another machine | **Missed** |
| 90% in 8 s | `regions` 7.0; `long-loops` 6.4; `deep` 3.4; `hierarchy` 4.8 (11.0 with an earlier seed) | Met on this seed |
| The same | `sectors` 8.2 | **Missed** |
| `treasuries` in 20 s | 12.0 | Met |
| `spatial` in 45 s; `rivers` in 75 s | 61\* (49 with another seed); 132 | **Missed** |
| Chains and narrow rivers: 90% in 600 s | At 10,000 firms: chains 195 s; narrow rivers 264 s\* | Met |
| 99% in 600 s, then silence | 16 of 18 reach 99%, and `rivers` 96.9%; 12 are silent after 28 to 343 s | **Missed** |
| † Steady trade: no run under 90% | 99.4% or more in 56 runs (earlier build); 99.95% at 40,000 firms | Met |
| † 3 hops and 300 messages per invoice | 6.1 and 485 at 40,000 firms; 2.2 to 3.6 and 78 to 272 on `tiers` at 2,000 | **Missed** |
| † Hindsight at least the central solver's; no more refusals | +16 points, but −3 to −9 where limits bind; −0.4 to +2% refusals | **Missed** where limits bind |
| † 2% restart: at most 10% more messages | +30% at 40,000 firms; 90% in 7.9 s instead of 6.3 | **Missed** |
| 1% dishonest: 90% | Dropped probes: 20 of 20 backlogs and 19 of 20 runs in trade (4f9f2c5), but 7 of 20 if the attackers exclude no link. Dropped postponements: 4 of 10 fresh seeds pass (ebaa6b1). Forged amounts: 10 of 10, but 85% once\*. False positive levels with false ages: 83 to 87% † | **Missed** |
| † At most 70 constants; phases as one enum | 69 in `config/`, but over 70 with the literals elsewhere; `Phase` | Enum met; count **missed** |
| † 100,000 fresh campaign seeds | No split and no failure of P1 to P5; seed 20849872 exceeds the limit on frames | **Missed** by one seed |
| 100 machines, by size: 90% in 25 s, 99% in 75 s, silence | 50 s\*; 65, 31 and 36 s (4d469f9, alternately: 113, 89 and 90); 99% in 109 s; not silent after 170 s | **Missed**; the median is 2.5 times as fast |
| 100 machines, `hubs` and `tiers`: 90% in 40 s, 99% in 120 s | 74 / 152 s; 58 s / 98.9% at 150 s | **Missed** |
| Invoice p99 100 ms, none over 1 s | 117 ms (72 with clearing off); slowest 416 ms | p99 **missed** |
| Power loss and a paused hub: p99 at most doubles | 96 ms; P1 to P5 hold; 90% 117 s after the last invoice | Met |
| Steady p99 at most twice that without clearing | 150 a second: 84 against 49 ms\*, with a batch after 130 s instead of 2,000. 1,500 a second (ebaa6b1): 131 ms, slowest 1,450 ms; its batch was still planning after 60 s, and the run without clearing was cut off | Met at 150, with a small batch; **not shown** at 1,500 |
| † 1,000 machines: 90% in 90 s, ten lose power | 62% at 90 s; 86% at 150 s; P1 to P4 hold; no machine lost power (669fedb) | **Missed** |
| † `crates/books`: no import cycle; under 13,225 lines | No cycle; about 14,600 | Lines **missed** |
| † A distributor's speeds hold | First read after lifts 2.6 s; 162 MB in bank imports; one batch case 7,800 a second | **Partly missed** |
