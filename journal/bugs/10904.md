# 10904: One slow clock sets off debt outside its window

- **Status:** fixed.
- **Found by:** a tester, which is a model.
- **Symptom:** A loop cancels an overdue invoice.
- **Cause:** Windows closed by the booking time, which follows the slower clock.
- **Fix:** The sequencer allows no set-off once the later clock has reached the end of a window.
- **Cost:** Not measured.
- **Test:** `checks/finds/lifts/slow_clock_lets_a_loop_cancel_debt_outside_its_window.py`, `window_closes_by_the_later_clock`.
