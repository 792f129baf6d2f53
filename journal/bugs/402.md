# Documents went to the wrong customer

**Status:** fixed.

**Found by:** clients, network (all models).

**Symptom:** A queued invoice was posted to a second customer. A partner that took another's name got that firm's documents.

**Cause:** `find_unlisted_document` read only the books. `find_links` trusted the current name.

**Fix:** The outboxes are searched too. A name that a peer took after opening, or that an earlier trustline matches too, counts
only with an account code or a row that is a document of that trustline.

**Test:** `refuses_an_invoice_that_is_queued_for_another_customer`, `gives_no_documents_to_a_peer_that_has_taken_their_name`,
`gives_no_documents_to_a_later_peer_whose_name_lacks_only_the_legal_form`. All failed before the fix.

**Cost:** After a real change of name, a file with only new documents needs an account code.
