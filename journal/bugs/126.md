# A misspelled `dry_run` posts the file

**Status:** fixed

**Found by:** clients (a model)

**Symptom:** `POST /v1/imports?dry-run=true` posted its invoices.

**Cause:** Unknown query parameters were ignored.

**Fix:** A request that changes something gets 400 for a parameter that the OpenAPI document lacks for its route.

**Test:** node `answers::changing_request_with_an_unknown_query_parameter_is_refused`. It failed before the fix.

**Cost:** A program that sends such a parameter must drop it.
