# A credit was skipped without a hold

**Status:** fixed.

**Found by:** files and journal (models).

**Symptom:** `MUELLER` for `Müller`; -300 of the type `Credit`; the reference `1,041` or a rare prefix from an unknown payer.

**Cause:** Names were compared only by their letters. A column of types that contradicted the signs was dropped. A comma always
split a number, and only four prefixes were tried.

**Fix:** `bank/payers.rs` matches the long and the short transliteration of both names. Collapsing `ue` to `u` on both sides was
rejected, because `Bauer` would be `Baur`. A truncated or reordered name gives an open credit. A row whose sign contradicts its
label or the balance is an open credit. A number is also tried without its thousands separator. One query finds the open invoices
with the last digits that unknown payers name.

**Test:** `finds_a_payer_whose_name_the_bank_has_respelled`, `keeps_a_credit_open_if_its_sign_and_its_type_disagree`,
`holds_an_invoice_that_an_unknown_payer_names_without_its_prefix`; the file cases `transliterated-payer` and `inverted-signs`.
Each named test fails on the commit before the fix.

**Cost:** A statement with digits from an unknown payer scans the open invoices once. A negative credit in a file with positive
ones is listed as a return, and holds nothing.
