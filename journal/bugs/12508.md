# 12508: A restored node adopts a port that is in use, and exits

- **Status:** fixed.
- **Found by:** a tester (a model), on real nodes of 30b8baef.
- **Symptom:** It wrote the record's port into `config.toml`, and failed with "Address already in use".
- **Cause:** The check bound port 0, so it tested only the IP address.
- **Fix:** It binds the port itself. After any error the node keeps its own ports and paths.
- **Cost:** One bind for each adopted address; not measured.
- **Test:** `restored_node_keeps_its_port_if_the_later_one_is_in_use`, `checks/finds/operator/restored_node_exits_on_recovered_port.py`.
