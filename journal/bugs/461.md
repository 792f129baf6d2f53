# 461: Lines of an unknown type were compared without Unicode normalization

- **Status:** fixed.
- **Found by:** a model that saved the Sage fixture again with one accent as a separate character (NFD).
- **Symptom:** A document of 158.00 with an unknown type was listed as refused with 120.00, the amount of its first line.
- **Cause:** The reason of a refusal quotes the type, and [457](457.md) had not normalized that. Two reasons counted as two statuses.
- **Fix:** The type is quoted in NFC.
- **Test:** `merges_lines_whose_unknown_type_differs_only_in_unicode_normalization`. 1f908b0 prints 120.00 on the command line.
- **Cost:** None.
