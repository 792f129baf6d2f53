# The targets of version 0.3.0

Single runs. Figures with ‡ are from aefd25c, those with * from d400a2c, rows with † from a694ef5 or earlier, and the rest from 0fa6c89.

| Target | Measured | Result |
|---|---|---|
| ‡ Simulated, 40,000 firms: 90% in 6 s, 99% in 15 s | `hubs` 6.3 / 12.2; by size 6.3 / 12.9; `tiers` 6.3 / 17.2; `uniform` 6.5 / 11.9; `bridges` 3.5 / 15.2 | **Missed** |
| ‡ The same | Hubs of 2,000 trustlines 6.0 / 11.2 and, by size, 6.4 / 12.2 | **Missed** by size |
| ‡ Twice as fast as either release, 4,000 processes | 90% in 12.0, 16.2 and 11.4 s against 18.9, 17.5 and 15.5 for 4d469f9; 99% in 19.2, 21.9 and 17.8 against 25.8, 23.8 and 21.1. 827700f took 12.4 to 14.4 and 19.1 to 21.6 on another machine. 711abf9 stood at 8 to 29% after 40 s, alternately with 55cb809, which took 11.6 to 13.8 s to 90% | **Missed** |
| ‡ 90% in 8 s | `regions` 7.2; `long-loops` 6.4; `deep` 3.5; `hierarchy` 3.5 (11.0 with an earlier seed and build) | Met on this seed |
| ‡ The same | `sectors` 8.0 (8.2 with an earlier seed and build) | At the limit; **missed** on that seed |
| ‡ `treasuries` in 20 s | 11.2 | Met |
| ‡ `spatial` in 45 s; `rivers` in 75 s | 44.7 (49 and 61 with earlier seeds and builds); 100 | **Missed**, except `spatial` on this seed |
| Chains and narrow rivers: 90% in 600 s | At 10,000 firms: chains 195 s; narrow rivers 264 s\* | Met |
| 99% in 600 s, then silence | All 18 reach 99%‡. With an earlier seed 16 did, `rivers` stood at 96.9%, and 12 were silent after 28 to 343 s | 99% met on this seed; silence **missed** |
| † Steady trade: no run under 90% | 99.4% or more in 56 runs (earlier build); 99.95% at 40,000 firms | Met |
| † 3 hops and 300 messages per invoice | 6.1 and 485 at 40,000 firms; 2.2 to 3.6 and 78 to 272 on `tiers` at 2,000 | **Missed** |
| † Hindsight at least the central solver's; no more refusals | +16 points, but −3 to −9 where limits bind; −0.4 to +2% refusals | **Missed** where limits bind |
| † 2% restart: at most 10% more messages | +30% at 40,000 firms; 90% in 7.9 s instead of 6.3 | **Missed** |
| 1% dishonest: 90% | Dropped probes: 20 of 20 backlogs and 19 of 20 runs in trade (4f9f2c5), but 7 of 20 if the attackers exclude no link. Dropped postponements: 36 of 40, and forged amounts 40 of 40 (dbca577). False levels and ages: 10 of 10 backlogs (9e5ba29). False levels in trade: 2 to 3% cleared | **Missed** |
| † At most 70 constants; phases as one enum | 69 in `config/`, but over 70 with the literals elsewhere; `Phase` | Enum met; count **missed** |
| ‡ 100,000 fresh campaign seeds | Of 120,000 runs, 90,000 of them fresh, three miss P5 and one exceeds the limit on frames | **Missed** by four seeds |
| 100 machines, by size: 90% in 25 s, 99% in 75 s, silence | 50 s\*; 65, 31 and 36 s (4d469f9, alternately: 113, 89 and 90); 99% in 109 s; not silent after 170 s | **Missed**; the median is 2.5 times as fast |
| 100 machines, `hubs` and `tiers`: 90% in 40 s, 99% in 120 s | 74 / 152 s; 58 s / 98.9% at 150 s | **Missed** |
| Invoice p99 100 ms, none over 1 s | 117 ms (72 with clearing off); slowest 416 ms | p99 **missed** |
| Power loss and a paused hub: p99 at most doubles | 96 ms; P1 to P5 hold; 90% 117 s after the last invoice | Met |
| Steady p99 at most twice that without clearing | 150 a second: 84 against 49 ms\*, with a batch after 130 s instead of 2,000. 1,500 a second (ebaa6b1): 131 ms, slowest 1,450 ms; its batch was still planning after 60 s, and the run without clearing was cut off | Met at 150, with a small batch; **not shown** at 1,500 |
| † 1,000 machines: 90% in 90 s, ten lose power | 62% at 90 s; 86% at 150 s; P1 to P4 hold; no machine lost power (669fedb) | **Missed** |
| † `crates/books`: no import cycle; under 13,225 lines | No cycle; about 14,600 | Lines **missed** |
| † A distributor's speeds hold | First read after lifts 2.6 s; 162 MB in bank imports; one batch case 7,800 a second | **Partly missed** |
