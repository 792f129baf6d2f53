# 131: The upgrade dropped one of two queued look-alike invoices

- **Status:** fixed.
- **Found by:** the independent test of the core's fixes, by a model.
- **Symptom:** 0.3.0 had queued `A-1` and `A1` with equal content. Only the first was saved, and the second was in no list.
- **Cause:** `handle_confirmed_document` resolved it as a repeat.
- **Fix:** A second stored spelling is listed as refused, so the owner decides.
- **Test:** `second_of_two_look_alike_invoices_that_an_earlier_release_queued_is_listed_as_refused`, which failed first. The reproduction
  `upgrade_drops_queued_look_alike` passes.
- **Cost:** None.
