# 13803: Holders that were replaced within three days complete a recovery

- **Status:** open, as a part of [12220](12220.md).
- **Found by:** a tester (a model), on real nodes of 8fc85212.
- **Symptom:** Two absent holders were written off, and so replaced at once. A recovery from them saved a withdrawn invoice.
- **Cause:** `retain_possible_holders` assumes that a replacement takes `MAX_ABSENCE`. Blocked, written-off, closed, full and colocated holders are replaced sooner.
- **Test:** `checks/finds/operator/written_off_holders_complete_recovery.py` is expected to fail.
