# 12605: An invoice whose repeat was refused after a lost disk is saved days later

- **Status:** open, and only partly traced.
- **Found by:** seed 44,000,344 of `lost_directories_within_a_week`. Seed 42,001,430 of that set has the same symptom after a double loss.
- **Symptom:** A supplier loses its disk. Its client's invoice is then refused as over the limit. Two days later the node proposes it again, and it is saved.
- **Cause:** Probably a late holder returns an earlier, queued copy. A refusal that a request gets at once stores no ending, so nothing ends that copy.
- **Not fixed:** While a holder has not answered, such a refusal could store an ending by number, as a withdrawal does. That was not tried.
- **Test:** `late_holder_returns_no_queued_invoice_whose_repeat_was_refused` runs the seed, and is expected to fail.
