# 739: An export that could not create its `--output` counted as exported

- **Status:** fixed. A write that fails after the node has sent the whole file, as on a full disk, still counts. That is an export which
  is never booked: bug 213.
- **Found by:** the independent test of the operator's tools (a model).
- **Symptom:** `sinbrook export xero --output missing/x.csv` exited with 1 and wrote nothing. The next import took a payment of 500 for the
  booked set-off of 500, and the paid 500 was set off.
- **Cause:** The command sent the request, which records the export, before it checked `--output` and created the temporary file.
- **Fix:** It does both first. The check now also refuses a name that is too long or ends with `/`, which only the rename had noticed.
- **Test:** `import_effects::export_to_an_invalid_output_does_not_count_as_exported`, which failed before.
- **Cost:** None.
