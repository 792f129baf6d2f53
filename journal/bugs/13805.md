# 13805: A partner that has blocked the key counts as accepting it

- **Status:** fixed, except between a connection and the partner's notice of its block.
- **Found by:** a tester (a model), on real nodes of 8fc85212.
- **Symptom:** A backup from before a theft was restored while the only partner had blocked the key, and the stolen phrase signed in.
- **Cause:** A blocked key stays connected so that reservations settle, and `check_key_accepted` took a connection for acceptance.
- **Fix:** A connection on which the peer has reported a block does not count.
- **Cost:** None measured.
- **Test:** `checks/finds/operator/blocking_partner_counts_as_accepting_the_key.py`.
