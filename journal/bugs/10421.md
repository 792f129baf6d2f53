# 10421: No summary has the set-offs after a clock that was ahead

- **Status:** fixed.
- **Found by:** a tester, which is a model.
- **Symptom:** A week's bills were never listed. A set-off that arrived after its booking time's summary was missed too (11405).
- **Cause:** The summary selected by time.
- **Fix:** Each channel has a log sequence for each trustline, and sends a summary whenever the day differs from that of the last.
- **Cost:** One setting for each channel and trustline with set-offs.
- **Test:** `summary_has_each_set_off_once_whatever_its_booking_time`, checks/finds/payrun/summary_omits_set_offs_after_fast_clock.py.
