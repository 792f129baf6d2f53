# 9606: An edge that both ends have lost splits the initiator

- **Status:** fixed for an initiator that knows its downstream edge or its loss.
- **Found by:** seed 22,010,247 of `lost_directories_within_a_week`, at 71cf9bc4.
- **Symptom:** On the loop 5, 6, 0, 1, 2, 3, 4, the initiator 5 loses 15.98, although every fault ends within a week. The promises put the split of a lost edge on its own two ends.
- **Cause:** Firm 5 reveals, and only firm 6 gets the secret. Firms 1 and 2 return with old disks, and their edge of the lift does not appear again. Firm 2 finds no upstream edge and sends Cancel. Firm 5 has lost its disk with the reveal, and sends Poll while it knows no downstream edge. Firm 4 has Cancel and Poll, and aborts. One second later, firm 6 signals its commit to firm 5.
- **Fix:** The abort assumes that Cancel has come around from node 1, which a lost edge makes false. So a recovered initiator now sends Poll only once it has the signals of node 1, or knows that no trustline has its reservation. A commit of node 1 then arrives first. A separate signal for the Cancel of a lost edge was not built: it needs every node of the loop to upgrade.
- **Remains:** By the code, the same split needs a fourth fault: node 1 has lost its commit too, or neither a holder nor the catch-up shows the initiator its loss. Neither was reproduced.
- **Cost:** The last edge of a restarted initiator stays open, usually unlocked, until node 1 has been connected.
- **Test:** `lost_edge_does_not_split_an_initiator_that_has_lost_its_reveal`, which fails without the fix, and `checks/finds/lifts/lost_edge_splits_the_initiator.py`.
