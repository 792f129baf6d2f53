# 545: A network that plans for minutes is not idle after 10 minutes

- **Status:** ended by [correctable lifts](../correctable-lifts.md). In release 0.4.0: open.
- **Found by:** 5,000 fresh seeds of `histories`, by a model.
- **Symptom:** With seed 17,001,001, lifts start after about 410 s, and the last frame arrives after 440 s. A timer is still pending 10 minutes after the history, so the check of silence fails.
- **Cause:** The plan converges slowly, as in [510](510.md). Which timer remains was not traced. The seed passes on 78c2f84, and it is unknown whether a later fix or only its change of timing causes the miss.
- **Fix:** None was tried.
- **Test:** `network_that_plans_for_minutes_is_idle_after_ten_minutes` is expected to fail.
- **Cost:** None.
