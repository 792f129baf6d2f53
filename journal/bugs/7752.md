# 7752: One failed firm stops the payments between two others

- **Status:** open, by choice: no protocol avoids both it and [5203](5203.md). [The decision](../unlocked-reservations.md#paying-unlocked-debt) has the argument.
- **Found by:** a second reading (by a model).
- **Symptom:** A firm fails during a lift, and all nodes are honest. The edges from the initiator to it are unlocked. On one that has neither opposite credit nor other debt of that amount, an announcement of the lift's debt stays queued until that firm returns, or until the deadline: 607,800 s in the test.
- **Cause:** An unlocked reservation keeps the room of a late commit, which only a lying initiator sends.
- **Narrowed:** A payment run left out all unlocked debt, also where the ledger would have saved its announcement. It now leaves out only what the late commit needs, as `stalled_lift`. So bills that are not due yet, or a limit that the debtor grants, let it pay.
- **Test:** `announcement_on_a_one_way_trustline_does_not_wait_for_a_third_firm` is expected to fail. `pays_only_what_nothing_else_pays` has the run, in the rows with `unlock`.
