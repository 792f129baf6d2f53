# The OpenAPI document

The derived document failed validation (29 responses had no description), a generated client lacked the models of entries,
splits and changes, and the schema of a document rejected valid bodies. The last two have one cause: utoipa describes
`serde(flatten)` and `serde(tag)` with `allOf`. A part with `additionalProperties: false` then forbids the other parts' fields,
and a generator cannot merge a part that is a union.

| Option | Result |
|---|---|
| Write the document by hand | Not built: it would drift from the handlers |
| Avoid `flatten`, `tag` and generics in the API's types | Not built: fields would stand twice, and the next use would break the client again |
| Normalize the derived document | Chosen: about 100 lines merge each `allOf`, name each tagged variant, and replace inlined generic arguments with references |

A valid document can still be wrong, so the test checks each JSON request and response against it with unknown fields denied,
and fails if a route is never called. openapi-python-client knows no `text/csv` request and no `application/vnd.sqlite3`
response, so both are now `application/octet-stream`.

`error.code` stays a string, because a generated client raises an exception on an enum value that a later release adds. The other
enums have that cost, and need a regenerated client when they grow.

The page's types were written by hand, so a renamed field passed the type check. They are now generated from the document with
json-schema-to-typescript. openapi-typescript would also check the paths, but it requires TypeScript 5, and the page uses 7.
