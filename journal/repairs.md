# Late links and restarts during lifts

Lifts stalled on [real machines](scale.md) after restarts and with late trustlines. The simulator shows a similar slowdown, with the gates open:
each late excess raises the whole network to find one deficit, and those `level` messages take the hosts' time from the lifts.

Single runs of `hubs --amounts-by-size`, 3,200 firms on shared hosts. Cells give seconds, and messages per trustline.

| Fault | Option | To 90% | To 99% | To silence | Score |
|---|---|---|---|---|---|
| None | | 30, 26.7 | 57, 42.9 | 116, 73.2 | 99.69% |
| 0.5% of the links come up after 5 to 45 s | None | 52, 48.5 | 80, 65.5 | 145, 101.6 | 99.73% |
| | **Their debt waits for the repair time** | 35, 31.6 | 97, 68.4 | 150, 98.5 | 99.45% |
| | Only at nodes that have lifted | 37, 33.2 | 82, 59.9 | 180, 113.2 | 99.44% |
| 2% of the nodes are down from 16 to 21 s | None | 31, 27.8 | 64, 50.6 | 136, 86.6 | 99.83% |
| | **Their excess waits** | 31, 27.8 | 58, 44.4 | 139, 91.7 | 99.82% |
| | Their neighbours' held excess waits | 31, 27.8 | 117, 77.7 | 169, 104.3 | 99.77% |
| | Both | 31, 27.8 | 58, 44.0 | 147, 95.6 | 99.81% |

The bold options were chosen. The second one was then limited to nodes with offers from most neighbours. With restarts at 7 s, during planning,
it reaches 90% in 30 s instead of 38, but stands at 97.4% instead of 98.9% after 70 s. **The rise is delayed, not made local.**

A paused hub with a power loss of 2% and live invoices no longer stops the lifts for good: they pause for about 3 s when the hub returns, and reach 90% of
the backlog's optimum after 54 s, or 55 s with these options. Without them, the batch after the last invoice still planned after 40 s; that was not rerun.

## A periodic batch on real processes

400 processes with books and 3 invoices a second for 2,120 s, on ef83a8b. The batch began 2,000 s after the first invoice, and made 86% of the run's
cancellations within about 10 s. The final score was 100.00%, the hindsight score 98.66%, and the invoice p99 11 ms. A run of 560 s contains no such batch.

## Small networks

Of 1,500 runs of 12 firms with 0, 2 or 4 faults during a burst, four ended below 90%, the lowest at 75%. With option E of the
[independent check](independent-check.md) two did, but one of them at 74% without any fault, and messages rose by 22%. It was not adopted.

## Lost walks

Commit fe30fcd excluded a link once eight walks had expired behind it. With that rule, `narrow-rivers` with seed 5101 ended at 10.6% and `rivers` at 96.9%.
[Lost walks](lost-walks.md) has the cause and its replacement.

## A slow disk for four days

Campaign seed 20849872 exceeds the limit of a million frames after 216,000 s. One node's syncs take about 4 s for 343,000 s, so lifts through it keep aborting
and are retried. Pings and pongs are 42% of the frames, and plan messages 25%. The mean is under 5 frames a second for the whole network.
It is not fixed. A longer backoff than 400 s would leave too little of P5's 600 s once the disk recovers.
