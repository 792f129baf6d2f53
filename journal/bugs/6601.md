# 6601: A failed export left its firm stopped

- **Status:** fixed.
- **Found by:** killing the host while `host export` waited for a paused firm to stop.
- **Symptom:** The command failed, and the firm stayed `stopped` after the host's restart.
- **Cause:** The step that stops the firm preceded the block whose failure restores its settings.
- **Fix:** That step is in the block. A kill of the command itself still leaves the firm stopped, since its file may exist.
- **Test:** `firm_runs_again_after_its_host_is_killed_during_an_export`, which failed before.
- **Cost:** None.
