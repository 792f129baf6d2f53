# 11207: An acceptance that was given up opens the trustline

- **Status:** fixed.
- **Found by:** a tester (a model), on real nodes of 3634e900.
- **Symptom:** `DELETE` answered 204, and a retry that was in its handshake opened the trustline afterwards. A repeat with a lower limit was answered `accepted`, and got the old limit.
- **Cause:** An attempt used the record that it had read before it dialed.
- **Fix:** The stored record decides. The side opens from the record that is stored at that moment, under a lock that each change of an acceptance takes too. An attempt also rereads it before it sends the proof. See [invitations](../invitations.md#the-stored-acceptance-decides).
- **Cost:** If the proof has left already, only the inviter's side opens. The time was not measured.
- **Test:** `checks/finds/clients/cancelled_acceptance_opens_trustline.py`.
