# 12701: An upgraded node's statement of a written-off firm fails its own `verify`

- **Status:** fixed. No release had it.
- **Found by:** a tester, which is a model.
- **Symptom:** After the upgrade from 0.5.0, `verify` calls a new statement of such a firm altered.
- **Cause:** The stored books kept the finalization that 0.5.0 had assumed, because that log's head never changes, while `verify` replayed another (12700).
- **Fix:** That of 12700, so stored and replayed books agree. Raising the format version of the books would have changed notices that are exported already.
- **Cost:** Not measured. The second direction of such a log stays open in `invoices` and in no export until the firm returns, as in 0.5.0.
- **Test:** As 12700.
