# 270: An export between a restore and the catch-up holds nothing

- **Status:** open.
- **Found by:** the model test of payments and imports, written by a model (seeds: 200606, 200717).
- **Symptom:** A backup lacks an invoice of 1,000. After the restore, with the peer offline, an export shows 800 of it as open,
  and queues it as new. After the catch-up the saved invoice is clearable in full, until the next import.
- **Cause:** The comparison uses the stored log, and nothing compares the queued invoice with the saved one again to hold the
  difference. This is from reading the code; no fix has confirmed it.
- **Fix:** Not tried.
- **Test:** `holds_the_difference_of_an_export_between_a_restore_and_the_catch_up`, expected to fail.
- **Cost:** None.
