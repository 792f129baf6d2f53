# 13802: Holders that are new partners are not awaited

- **Status:** open, as a part of [12220](12220.md).
- **Found by:** a tester (a model), on real nodes of 8fc85212.
- **Symptom:** Two new partners had replaced two absent holders. A recovery from those absent ones saved a withdrawn invoice.
- **Cause:** `retain_possible_holders` counts only the partners of the old record, and excuses one absent partner.
- **Test:** `checks/finds/operator/new_partners_are_not_awaited_after_recovery.py` is expected to fail.
