# 11704: A restore that was reserved before its cut-off commits after it, beyond a lowered limit

- **Status:** open. No rule can prevent it without a split.
- **Found by:** a tester (a model), on real nodes of 3634e900.
- **Symptom:** A firm is switched off on Friday while a restore is reserved. Its creditor sets a limit of zero. On Monday the restore commits, and the balance rises from 0.00 to 1,000.00.
- **What the owner sees:** Until the lift ends, the trustline shows the amount as both `provisional` and `reserved`, and it has no `cut_off`. Its invoices stay open, and no set-off is announced. After the commit, the balance is what those invoices add up to. The limit refuses new invoices.
- **Proof:** Let the debtor stop just after any other node has committed. The other edges settle within seconds, and their firms act on that. One of them is the creditor's other edge. If the restore then does not commit in full, the creditor's net position changes, although it was reachable all the time. If it commits, the debt rises by its amount, whatever limit or date has come since. So the cut-off and the limit can bind a reservation only if a reachable firm may be split, or if no edge settles until all nodes are connected. The latter does not help either: the last node to learn of the commit can fail before it settles.
- **Options that only move it:** The lower limit could wait for the restore, which leaves the old limit open to new invoices for a week, and ends with the same debt. The commit could go to `over_limit`, which shows a balance of zero for the same debt, and keeps it from being cleared. A margin before the cut-off fails for any longer outage.
- **Prevention:** `corrections = false`, or `finalize` before a restore is reserved.
- **Test:** `reserved_restore_stays_provisional_past_its_cut_off_and_changes_no_net_position` passes. `restore_that_is_reserved_before_its_cut_off_stays_within_a_lowered_limit` has the same history, and is expected to fail, as is `checks/finds/lifts/restore_commits_after_the_cut_off.py`.
- **Second reader:** A tester, which is a model, accepts the proof: refusing the commit would split a reachable firm, and `over_limit` would only change how the debt is shown.
