# Where the time goes at full size

## The question

Correctable lifts have run on one machine and in the simulator, but never across a network. One machine with 32 cores holds about
4,000 processes, a tenth of the 40,000 firms, and has no round trip, no slow machine and no hub with 10,000 trustlines. So only many
machines can answer this: at 40,000 firms, how long does each phase take on each machine, what do the cores do meanwhile, and
why are the last machines last? The smallest network that answers it is the one of the targets, 100 machines with two cores, because
400 processes already saturate such a machine.
