# 12601: A late holder returns a document that was refused after a double loss

- **Status:** open.
- **Found by:** seed 30,000,688 of `lost_directories_past_the_deadlines`, at 30b8baef.
- **Symptom:** A dispute is saved, and both ends lose their disks. Its client repeats it, and is refused, because the log lacks the disputed invoice. Days later the only holder with those entries answers, and the dispute is in the log again.
- **Cause:** A refusal leaves no entry, so the returned log still extends the current one. Holders get entries within seconds now, so they return some more often than before.
- **Not fixed:** Dropping the returned entries would lose documents that were answered as saved, this one included. Refusing nothing until every holder has answered would let one absent firm stop the trustline, and an old disk need not know of its loss.
- **Test:** `late_holder_returns_no_document_that_was_refused_after_a_double_loss` is expected to fail.
