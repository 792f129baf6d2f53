# 13000: A loop of 200 slow links is planned too late for P5

- **Status:** fixed in the runs below. The slowest takes 566 s, so the margin is small.
- **Found by:** simulations of rings of 200 firms whose bottleneck moves with each invoice.
- **Symptom:** With round trips of 600 ms, 1 to 89% is cancelled after ten minutes.
- **Cause:** A push that loses costs more on a slow link, by 125 levels at 600 ms. That lets a rise pass one slow link quickly. On a loop of such links it widens the gap of every
  edge from 25 to 148 levels, so the levels spread over 27,000 and are still moving when the first lift starts.
- **Fix:** That surcharge is at most two gains. Runs that miss P5, on bare rings and rings with chords, with equal round trips or random ones up to 600 ms:

  | Option | Seeds used for the choice | Fresh seeds |
  |---|---|---|
  | None | 4 of 32 | 2 of 32 |
  | **At most 40 levels** | 0 of 48 | 0 of 32 |
  | Targets as far above the node as it has risen | 5 of 48 | |
  | Both | 5 of 48 | |
  | No surcharge, and targets twice that far | 0 of 48 | Not run. It needs a further rule |

- **Cost:** A rise passes a single link slower than 260 ms in more round trips. The tests with such links pass; their times were not compared.
- **Test:** `loop_of_200_slow_links_clears_after_a_long_rise`.
