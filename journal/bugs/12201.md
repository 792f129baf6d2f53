# 12201: `recover` trusts an outdated list of holders

- **Status:** fixed.
- **Found by:** a tester, which is a model, on real nodes of 3634e900.
- **Symptom:** A firm without an open port is `running` with one of its three trustlines.
- **Cause:** A list with vacancies can grow while all of its members are off, and the new holders cannot dial such a firm.
- **Fix:** After `recover` or `restore`, a firm that announces no address or relay and whose list has vacancies needs the owner's confirmation. A firm whose address is unreachable for other reasons is not recognized.
- **Cost:** Such a firm with fewer than three partners must confirm.
- **Test:** `operator/recover_trusts_outdated_holder_list`.
