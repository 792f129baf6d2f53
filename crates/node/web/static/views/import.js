// Uploads invoice files: first for a preview, then to post them.

import { uploadFile } from "../api.js";
import { createFields, createForm, readValues } from "../components/form.js";
import { createArrayLoader, createBadge, createList } from "../components/list.js";
import { createBox, createCard, createElement, createErrorMessage, createPageHeading } from "../dom.js";
import { formatAmount, formatCount, formatKeyword } from "../format.js";

/** @import { Field } from "../components/form.js" */
/** @import { ImportedItem, ImportReport } from "../types.js" */
/** @typedef {Partial<Omit<ImportedItem, "state">> & {source: string, state: string, cause?: string}} ResultRow */

/** The states in the order in which their rows are listed. */
const STATES = ["refused", "queued", "new", "saved", "already_saved", "skipped"];

/** @type {Field[]} */
const OPTION_FIELDS = [
  {
    name: "date_order",
    label: "Date order",
    choices: { "": "As the file proves", day_first: "Day first, 31/01/2027", month_first: "Month first, 01/31/2027" },
  },
  {
    name: "decimal_separator",
    label: "Decimal separator",
    choices: { "": "As the file proves", point: "Point, 1,240.50", comma: "Comma, 1.240,50" },
  },
  { name: "encoding", label: "Encoding", hint: "Empty means UTF-8." },
].map((field) => /** @type {Field} */ ({ ...field, isOptional: true }));

/** @type {Field[]} */
const COLUMN_FIELDS = ["counterparty", "number", "amount", "tax", "issue_date", "due_date", "kind", "currency"].map(
  (name) => ({ name, label: `${formatKeyword(name)} column`, isOptional: true }),
);

/** @type {import("../components/list.js").Column<ResultRow>[]} */
const RESULT_COLUMNS = [
  { title: "Source", render: ({ source }) => source },
  { title: "Firm", render: ({ counterparty, peer_name }) => peer_name || counterparty },
  { title: "Document", render: ({ kind, number }) => (kind ? `${formatKeyword(kind)} ${number}` : number) },
  { title: "Issued", style: "date", render: ({ issue_date }) => issue_date },
  { title: "Due", style: "date", render: ({ due_date }) => due_date },
  { title: "Amount", style: "number", render: ({ amount }) => amount && formatAmount(amount) },
  { title: "State", render: ({ state }) => createBadge(state) },
  { title: "Cause", style: "prose", render: ({ cause }) => cause },
];

/**
 * Uploads the files in turn. An error names its file, and the options as this page labels them.
 * @param {File[]} files
 * @param {import("../api.js").Query} query
 */
async function uploadFiles(files, query) {
  /** @type {ResultRow[][]} */
  const results = [];
  for (const file of files) {
    /** @type {ImportReport} */
    const { items, skipped } = await uploadFile("/v1/imports", query, file).catch((/** @type {Error} */ error) => {
      const toLabel = (/** @type {string} */ option) => `“${formatKeyword(option.slice(2).replace("-", " "))}”`;
      throw new Error(`${file.name}: ${error.message.replace(/(?<= )--[a-z-]+/g, toLabel)}`);
    });
    const getSource = (/** @type {number | null} */ row) =>
      [(files.length > 1 || !row) && file.name, row && `Row ${row}`].filter(Boolean).join(", ");
    results.push(items.map((item) => ({ ...item, source: getSource(item.row), cause: item.error?.message })));
    results.push(
      skipped.map((item) => ({ ...item, source: getSource(item.row), state: "skipped", cause: item.reason })),
    );
  }
  return results.flat().sort((first, second) => STATES.indexOf(first.state) - STATES.indexOf(second.state));
}

/**
 * @param {string} title
 * @param {ResultRow[]} rows
 * @param {import("../dom.js").Child} [postForm]
 */
function createResultCard(title, rows, postForm) {
  const counts = STATES.flatMap((state) => {
    const count = rows.filter((row) => row.state === state).length;
    return count > 0 ? [createBox("", createBadge(state), ` ${count.toLocaleString()}`)] : [];
  });
  const load = createArrayLoader(rows, ({ counterparty, peer_name, number }) =>
    [counterparty, peer_name, number].join(" "),
  );
  const list = createList({ load, columns: RESULT_COLUMNS, emptyText: "No documents." });
  return createCard(title, createBox("page-heading", createBox("toolbar", ...counts), postForm), list);
}

/** @param {HTMLFormElement} form */
function readOptions(form) {
  // Column names are compared by their letters and digits, so dropping commas keeps the list unambiguous.
  const pairs = Object.entries(readValues(form, COLUMN_FIELDS)).map((pair) => pair.join("=").replaceAll(",", ""));
  return { ...readValues(form, OPTION_FIELDS), columns: pairs.join(",") };
}

export function createImportView() {
  const input = createElement("input", { type: "file", multiple: true, "aria-label": "Files" });
  const fields = createFields([...OPTION_FIELDS, ...COLUMN_FIELDS]);
  const options = createElement("details", {}, createElement("summary", {}, "Options and columns"), fields);
  const result = createBox("form");

  const loadPreview = async () => {
    const [files, query] = [[...(input.files ?? [])], readOptions(form)];
    if (files.length === 0) return "";
    const rows = await uploadFiles(files, { ...query, dry_run: true });
    const post = async () => result.replaceChildren(createResultCard("Result", await uploadFiles(files, query)));
    const newCount = rows.filter(({ state }) => state === "new").length;
    const postForm = newCount > 0 && createForm([], `Post ${formatCount(newCount, "document")}`, post);
    return createResultCard("Preview", rows, postForm);
  };
  const showPreview = async () => {
    // A later change replaces the placeholder, so a slow preview cannot overwrite a newer one.
    const placeholder = createBox("empty", "Reading…");
    result.replaceChildren(placeholder);
    const content = await loadPreview().catch((error) => {
      options.open = true;
      return createErrorMessage(error);
    });
    placeholder.replaceWith(content);
  };
  const form = createElement("form", { class: "form", change: showPreview }, input, options);
  const note =
    "CSV from Xero, QuickBooks, Sage 50 or Odoo, CSV with counterparty, number and amount, or UBL and CII " +
    "e-invoices. You see a preview before anything is posted, and uploading a file again is harmless.";
  return [createPageHeading("Import"), createCard("Invoice files", createBox("muted", note), form), result];
}
