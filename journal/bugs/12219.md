# 12219: A clerk's first attested complete import chooses the source

- **Status:** fixed.
- **Found by:** a tester (a model), on real nodes of 3634e900.
- **Symptom:** The source became `books`, although `PUT /v1/source` gets 403.
- **Cause:** The import stored the source without a test of the role.
- **Fix:** That import needs an owner until the source is chosen.
- **Cost:** A new firm whose program has a clerk's token first runs `sinbrook source books`.
- **Test:** `checks/finds/operator/clerk_import_chooses_source.py`.
