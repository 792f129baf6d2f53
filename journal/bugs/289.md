# 289: The first invoice after a start was set off although an open credit had paid it

- **Status:** fixed.
- **Found by:** the sixth independent test of the core, by a model.
- **Symptom:** A client repeats its invoice until a restarted node answers. The invoice enters the log without its hold.
- **Cause:** The API served requests before the node had read which invoices its open credits and noted receipts await. After a
  restore it never read the notes that the catch-up brought.
- **Fix:** The deferral of [287](287.md) starts before the first request, also for a trustline with a doubtful credit, and whenever a
  catch-up brings this firm's own notes or derived holds. The review then holds the invoice.
- **Test:** `holds_an_invoice_that_is_the_first_request_after_a_start`.
- **Cost:** A start reads the notes of all trustlines before it connects. That time is not measured.
