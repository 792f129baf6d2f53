# 10316: A new peer port of a host cuts the trustlines between its firms

- **Status:** fixed.
- **Found by:** a tester (a model), on real nodes of 3634e900.
- **Symptom:** They kept dialing the old address.
- **Cause:** A firm asked its host only for the current address.
- **Fix:** It also asks its host when another relayed address fails. The address goes first, so that an old copy on this host cannot hide a firm that has moved.
- **Cost:** One message to the host for each failed dial of a relayed address. Not measured.
- **Test:** `firms_of_a_host_reach_each_other_after_its_address_changes`, `checks/finds/hosting/host_address_change_cuts_own_firms.py`.
