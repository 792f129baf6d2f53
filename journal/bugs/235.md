# 235: A credit note that a limit refused held nothing

- **Status:** fixed, if the import can foresee the refusal. A queued credit note that is refused later holds nothing until the
  next import.
- **Found by:** the fourth independent test of payments and imports, by a model.
- **Symptom:** An invoice of 1,000 with 100 paid was cancelled by a credit note that exceeded the accepted limit, and a loop set
  off the 900. A saved credit note whose amount was raised held nothing either.
- **Cause:** Only `unclear` credit notes were held.
- **Fix:** Every refused one is a [doubtful credit](../doubtful-credits.md).
- **Test:** `holds_a_credit_note_that_a_limit_refuses`, `holds_a_credit_note_that_is_refused_for_its_number`.
- **Cost:** A credit note that was posted with its open amount, and that a later file lists with its total, holds the difference.
