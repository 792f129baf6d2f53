# 2201: A credit note that was queued before the catch-up cut an announcement without a hold

- **Status:** fixed.
- **Found by:** the seventh independent test of the core, by a model.
- **Symptom:** That of [267](267.md), if the node has started while its peer is away.
- **Cause:** Only the memory of one run knew that the trustline needed a review, and no set-off waited for it.
- **Fix:** A queued credit beside an announcement without invoices makes a review due, at a start and before the catch-up. Each
  start also reviews the trustlines with such announcements. After a kill between a saved credit note and its answer, a set-off can
  still precede that review.
- **Test:** `holds_what_a_credit_note_cuts_of_an_announcement_before_the_catch_up`.
- **Cost:** A start reads the holds of all trustlines in the background.
