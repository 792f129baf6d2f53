# 12601: A late holder returns a document that was refused after a double loss

- **Status:** open.
- **Found by:** seed 30,000,688 of `lost_directories_past_the_deadlines`, at 30b8baef.
- **Symptom:** A dispute is saved, and both ends lose their disks. Its client repeats it, and is refused, because the log lacks the disputed invoice. Days later the only holder with those entries answers, and the dispute is in the log again.
- **Cause:** A refusal leaves no entry, so the returned log still extends the current one. Holders get entries within seconds now, so they return some more often than before.
- **Not fixed:** The document was answered `saved` and later refused, so each outcome breaks one answer, and only a later refusal avoids both. Compare two runs. In the first, both ends restart, their third holder is off, and a client disputes an unknown invoice. In the second, both disks are old, and only that holder has the invoice and the dispute. Both ends see the same. So either every refusal after a restart waits for all holders of both ends, for as long as a third firm is away, or this one is wrong. The node keeps the earlier answer, `saved`. An ending by number ([12605](12605.md)) would only drop that entry. Where both ends know of their losses, refusals could wait; that was not built, and both owners then have `lost_entries`.
- **Test:** `late_holder_returns_no_document_that_was_refused_after_a_double_loss` is expected to fail.
- **Second reader:** A tester, which is a model, accepts the argument only for old disks that nobody has noticed. Where both ends know of their losses, refusals could wait; that is not built.
