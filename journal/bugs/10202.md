# 10202: `recover`, `replace-key`, `run` discards the record

- **Status:** fixed.
- **Found by:** a tester, which is a model, on real nodes of 3634e900.
- **Symptom:** Settings, trustlines and queued invoices are gone.
- **Cause:** Segments were opened only with the current key.
- **Fix:** After a loss, a replaced key opens the segments of each holder to which the disk has not uploaded yet. A thief may have written them, so entries count only up to a signature of the peer, and the node stays restored until its owner confirms. Bugs 12504 and 12505 narrow this.
- **Cost:** Only the settings in the allow-list of 12504 return.
- **Test:** `record_outlasts_a_key_replacement_before_the_first_run`; `operator/key_replacement_after_recover_destroys_record`.
