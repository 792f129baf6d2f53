# 11106: A hosted firm aborts in every start after large outboxes

- **Status:** fixed.
- **Found by:** a tester, which is a model, on real nodes of 3634e900.
- **Symptom:** 2.1 million queued invoices reach 1,024 MB, and no start succeeds.
- **Cause:** The limit was per trustline. A start held each document twice, and each upload listed all of them.
- **Fix:** All outboxes share 384 MiB, or three eighths of a lower memory limit. Beyond that only connected peers get new documents. A start frees its list as it goes, documents are boxed, and a snapshot pages through the outbox.
- **Cost:** `outbox_full` at about 950,000 queued invoices. Each submission is encoded once more. A directory in which release 0.5.0 had aborted with 2.2 million invoices started with 930 MB, and resumed sending.
- **Test:** `outboxes_share_one_limit_that_stops_no_connected_peer`; `stress/hosted_firm_crash_loop_after_large_outbox`.
