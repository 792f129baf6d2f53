# A journal request hid a later payment

**Status:** [statements](../stated-accounts.md) replace the code described below; what remains is a [stated limit](../../docs/promises.md#what-no-input-shows). In release 0.4.0: partly fixed.

**Found by:** review, page, journal (all models).

**Symptom:** After any journal request, even `HEAD` with the read-only token, an import took a payment for a booked set-off.

**Cause:** `record_export` ran for every journal and export, and kept only the latest end.

**Fix:** Only an accounting export counts, if it is a `GET` with the full token and was written to its end. The node keeps the
exported periods, so a gap stays unexported.

Open: an export that is never booked. With 400 of 1,000 set off and exported, a file with 600 open is byte for byte the same
whether the program has the set-off or a payment of 400. Holding it would hold every correctly booked set-off, which the promise
about exports forbids, so no rule on the file can fix it. The bank statement reveals the payment.

The two histories: (1) 400 is set off and exported, the owner books the export, and the file shows 600. (2) The owner does not book it,
the customer pays 400, and the file shows 600. To keep 400 out of set-offs until the next statement would follow every booked set-off,
and never end at a firm that imports no statements. Other invoices of the file do reveal an unbooked day, and the import uses that.

**Test:** `expects_set_offs_in_the_accounting_program_only_after_an_export_with_the_full_token`,
`holds_a_payment_that_only_a_set_off_between_two_exported_periods_would_explain`. Expected to fail:
`holds_a_payment_that_equals_a_set_off_that_is_exported_but_not_booked`. The reproduction `read_only_request_hides_payment` failed
before the fix.

**Cost:** A firm that books from the journal now needs `--set-offs-booked`. `export_times` in `contacts.json` has a new form, and
the old one is read.
