# 7752: One failed firm stops the payments between two others

- **Status:** open. It is the cost of the fix of [5203](5203.md).
- **Found by:** a second reading (by a model).
- **Symptom:** A firm fails during a lift, and all nodes are honest. The edges from the initiator to it are unlocked. On those without opposite credit, an announcement of the lift's debt stays queued until that firm returns, or until the deadline: 607,800 s in the test. A payment run pays only saved announcements.
- **Cause:** An unlocked reservation keeps the room of a late commit, which only a lying initiator sends. The fix raised the opposite limit in `documents_do_not_wait_for_an_unlocked_reservation`, so no test asserted the earlier promise.
- **Options, none built:** Let announcements pass again, so that a lying initiator causes an overpayment with a signed claim, as a bank row still allows. Or let the debtor's owner choose. Meanwhile the debtor can pay without an announcement, or grant opposite credit.
- **Test:** `announcement_on_a_one_way_trustline_does_not_wait_for_a_third_firm` is expected to fail.
