# 14103: Two honest networks end at 88%

- **Status:** open, and not traced. In one, the plan takes 7 of 8 edges with a step of 5, which [the planner's bound](../../docs/discovery.md#limits) allows and P5 does not.
- **Found by:** seeds 822 and 1,194 of `honest_networks`, of 1,500.
- **Test:** None in CI. `FIRST_SEED=1194 SEED_COUNT=1` runs one.
