# 12210: `recover --without-logs` erases the log with a firm that is gone

- **Status:** fixed.
- **Found by:** a tester, which is a model, on real nodes of 3634e900.
- **Symptom:** Its balance is 0.00, also after a further recovery.
- **Cause:** The option ignored all logs, and the next upload discarded them.
- **Fix:** A conflict of logs is a setting, and the option ignores only those logs and the logs of the peers that connect within 10 s.
  At first the recent entries, which precede the logs in a record, escaped that if their peer connected a moment later. An existing test showed it in 5 of 12 runs.
- **Cost:** One write for each conflict. With an absent peer, such a recovery takes 10 s longer.
- **Test:** `operator/recovery_without_logs_erases_absent_firm`.
