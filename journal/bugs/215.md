# A lost release left a decided transfer's hold for good

- **Status:** fixed.
- **Found by:** The independent test of the clients and the review of the code (models).
- **Symptom:** After a kill during `resolve-transfer`, the invoice stayed held.
- **Cause:** Only trustlines with an unfinished transfer were reviewed.
- **Fix:** Every trustline that has any transfer is reviewed once it has caught up after a start, and is watched while it has a
  transfer's hold.
- **Test:** In `tests/node/transfers`: `holds::start_releases_the_hold_of_a_decision_whose_release_was_lost`, which failed with
  0.3.0.
- **Cost:** One review for each such trustline at each start. Not measured.
