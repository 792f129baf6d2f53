# 14104: Slow loops and grids are not silent after ten minutes

- **Status:** open. It costs messages.
- **Found by:** seed 866 of `honest_networks`, and a simulated grid of one-way roads with 20,000 firms.
- **Cause:** The loop is still planned. On a grid of 4,900 firms the planner ends after 150 s, and the walks after 419 s.
- **Test:** None in CI.
