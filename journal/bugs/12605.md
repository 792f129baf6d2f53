# 12605: An invoice whose repeat was refused after a lost disk is saved days later

- **Status:** fixed.
- **Found by:** seed 44,000,344 of `lost_directories_within_a_week`.
- **Symptom:** A supplier loses its disk. Its client's invoice is then refused as over the limit. Two days later the node proposes it again, and it is saved.
- **Cause:** A late holder returns an earlier, queued copy in a later run. Only a withdrawal ended the lower positions with its number, and a refusal that a request got at once stored no ending.
- **Fix:** Every ending concerns its number, except a conflict or a document without effect. An immediate refusal stores one while a partner that may have a record has not answered. The copy is then listed as refused.
- **Cost:** In that state, an immediate refusal waits for one commit, and uploads about 100 bytes to each holder. Not measured.
- **Test:** `refusal_of_a_repeat_covers_the_copy_at_a_late_holder`, `late_holder_returns_no_queued_invoice_whose_repeat_was_refused`; the opposite case is `invoice_that_is_issued_again_outlasts_its_immediate_refusal`.
