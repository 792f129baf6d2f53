// Asks for the meaning of the columns of a CSV file that the node does not understand.

import { createForm } from "../../components/form.js";
import { createBox, createNote } from "../../dom.js";
import { formatKeyword } from "../../format.js";

/** @import { ColumnLayout } from "#api" */

const QUESTION =
  "Nothing can be posted until you say what these columns mean. Ignore one only if it never changes what is owed. " +
  "Once you confirm the preview, your answer is remembered for files with this header.";

/**
 * Returns the form that replaces the preview while a column needs confirmation, and otherwise null.
 * @param {ColumnLayout[]} layouts
 * @param {string[]} fieldNames The meanings that a column can get.
 * @param {import("../../components/upload.js").UploadActions["showPreview"]} showPreview
 */
export function renderLayoutForm(layouts, fieldNames, showPreview) {
  const columns = layouts.flatMap((layout) => layout.columns);
  const unconfirmed = [...new Map(columns.filter(({ field }) => !field).map(({ name, example }) => [name, example]))];
  if (unconfirmed.length === 0) return null;
  const meanings = Object.fromEntries(["ignore", ...fieldNames].map((name) => [name, formatKeyword(name)]));
  const fields = unconfirmed.map(([label, example], index) => ({
    name: `meaning-${index}`,
    label,
    choices: { "": "Choose…", ...meanings },
    hint: `For example: ${example}`,
  }));
  const readColumns = columns.flatMap(({ name, field }) =>
    field && field !== "ignore" ? [`${name} (${formatKeyword(field)})`] : [],
  );
  const form = createForm(fields, "Confirm columns", async (values) => {
    const pairs = fields.map(({ name, label }) => `${values[name]}=${label.replaceAll(",", "")}`);
    await showPreview({
      confirm_layout: true,
      chosen_columns: pairs.filter((pair) => !pair.startsWith("ignore=")).join(),
    });
  });
  return [
    createBox("warning-message", QUESTION),
    createNote(`Understood: ${[...new Set(readColumns)].join(", ")}`),
    form,
  ];
}

/**
 * Returns the form that posts a preview, or a false value if that would change nothing.
 * @param {string | false} label What posting does to the documents.
 * @param {import("../../components/upload.js").UploadActions} actions
 */
export function createPostForm(label, { post, query }) {
  const submitLabel = label || (Boolean(query?.confirm_layout) && "Remember columns");
  return post && submitLabel && createForm([], submitLabel, post);
}
