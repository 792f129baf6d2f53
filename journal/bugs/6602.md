# 6602: An invitation link showed paths of the host

- **Status:** fixed.
- **Found by:** joining with an empty name.
- **Symptom:** `POST /v1/firms`, which needs no token, answered with the absolute path of the host's staging directory.
- **Cause:** The host passed every error of the creation to the client, and logged none.
- **Fix:** The client gets only the refusals of its name and of the limit of invited firms. Other errors go to the host's log.
- **Test:** `invitations_create_one_firm_each_up_to_the_limit_of_their_first_inviter`, which failed before.
- **Cost:** None.
