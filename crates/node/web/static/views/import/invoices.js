// Imports invoices and credit notes, and reconciles the node with them.

import { createDocumentButton } from "../../actions/documents.js";
import { uploadFile } from "../../api.js";
import { createAmountColumn } from "../../components/list.js";
import { createUploadCards } from "../../components/upload.js";
import { createBox, createButton, createNote } from "../../dom.js";
import { formatAmount, formatCount, formatDocument, parseCents } from "../../format.js";
import { getLabel, translateMessage } from "../../labels.js";
import { createPostForm, renderLayoutForm } from "./layout.js";
import { buildTableQuery, listTableFields } from "./options.js";
import { convertSkippedItem, convertToPreview, FIRM_COLUMN, renderResults } from "./results.js";

/** @import { ImportedItem, ImportReport } from "#api" */
/** @typedef {(ImportReport & {fileName: string})[]} Reports */
/** @typedef {import("../../components/upload.js").UploadOptions<Reports>} Options */
/** @typedef {Partial<Omit<ImportedItem, "state" | "amount">> & {amount?: string | null, source: string, state: string}} Row */

const FIELD_NAMES = (
  "status kind open_amount total paid_amount credited_amount paid_flag cancelled_flag paid_date issue_date due_date " +
  "currency account_code seller payee payment_method note"
).split(" ");
const SET_OFF_CONFIRMATION = "This amount is not a set-off that I have booked";
const STATE_ORDER = ["refused", "would_hold", "held", "queued", "new", "saved", "already_saved", "skipped"];

/** @type {import("../../components/list.js").Column<Row>[]} */
const COLUMNS = [
  { title: "Source", render: ({ source }) => source },
  FIRM_COLUMN,
  { title: "Document", render: ({ kind, number }) => (kind ? formatDocument({ kind, number }) : number) },
  { title: "Issued", style: "nowrap", render: ({ issue_date }) => issue_date },
  { title: "Due", style: "nowrap", render: ({ due_date }) => due_date },
  createAmountColumn("Amount", "amount"),
  {
    title: "Difference",
    style: "number",
    render: ({ difference }) => difference && formatAmount(`-${difference.amount}`),
  },
];

/** Sends all files in one request, so that the preview knows which of them share a limit. @type {Options["upload"]} */
async function uploadFiles(files, values) {
  const query = { ...buildTableQuery(values), file_sizes: files.map(({ size }) => size).join() };
  /** @type {{items: ImportReport[]}} */
  const { items } = await uploadFile("/v1/imports/batch", query, new Blob(files)).catch((error) => {
    throw new Error(error.message.replace(/^File (\d+)/, (_ = "", position = "") => files[Number(position) - 1].name));
  });
  return items.map((report, index) => ({ ...report, fileName: files[index].name }));
}

/** @type {(reports: Reports) => Row[]} */
function listRows(reports) {
  return reports.flatMap(({ fileName, items, skipped }) =>
    [...items, ...skipped.map(convertSkippedItem)].map((item) => {
      const parts = [(reports.length > 1 || !item.row) && fileName, item.row && `Row ${item.row}`];
      return { ...item, source: parts.filter(Boolean).join(", ") };
    }),
  );
}

/**
 * Lets the user book a held difference as what it is.
 * @param {Row} row
 * @param {() => unknown} handleIssued
 */
function createSettlementButtons(row, handleIssued) {
  const { difference, trustline_id, peer_name, number, saved_number, credit_note_number } = row;
  if (!difference || difference.remedy === "release" || !trustline_id || !peer_name) return false;
  const subject = { trustline_id, peer_name, number: saved_number ?? number };
  const confirmation = difference.remedy === "document_unless_set_off" ? SET_OFF_CONFIRMATION : undefined;
  const initialValues = { amount: difference.amount, ...(credit_note_number && { number: credit_note_number }) };
  const options = { initialValues, confirmation, handleIssued };
  // An accounting program also shows an invoice as paid if a credit note was applied to it.
  const kinds =
    difference.kind === "credit_note" ? [difference.kind] : /** @type {const} */ (["payment", "credit_note"]);
  return createBox("buttons", ...kinds.map((kind) => createDocumentButton(kind, subject, options)));
}

/** @type {Options["render"]} */
function renderReports(reports, actions) {
  const { post, showPreview } = actions;
  const layoutForm = renderLayoutForm(reports, FIELD_NAMES, showPreview);
  if (layoutForm) return layoutForm;
  const rows = listRows(reports);
  const changeCount = rows.filter(
    ({ state, difference }) => state === "new" || (state === "held" && difference),
  ).length;
  const canRelease = rows.some(({ state, difference }) => state === "held" && !difference);
  const ignoredColumns = [...new Set(reports.flatMap((report) => report.ignored_columns))];
  return [
    ...reports.flatMap(({ warnings }) =>
      warnings.map((warning) => createBox("warning-message", translateMessage(warning))),
    ),
    ...renderResults({
      rows: post ? rows.map((row) => (row.difference || row.state === "new" ? convertToPreview(row) : row)) : rows,
      stateOrder: STATE_ORDER,
      columns: COLUMNS,
      listSearchTexts: ({ counterparty, peer_name, number }) => [counterparty, peer_name, number],
      getCents: ({ kind, amount, difference }) =>
        (difference || kind === "credit_note" ? -1n : 1n) * parseCents(difference?.amount ?? amount ?? "0"),
      createRowButton: (row) => createSettlementButtons(row, showPreview),
      actions: [
        canRelease && createButton(getLabel("release"), () => showPreview({ release: true })),
        createPostForm(changeCount > 0 && `Post ${formatCount(changeCount, "document")}`, actions),
      ],
    }),
    ignoredColumns.length > 0 && createNote(`Columns that were not read: ${ignoredColumns.join(", ")}`),
  ];
}

export function createInvoiceImport() {
  return createUploadCards({
    title: "Invoice files",
    note:
      "CSV from Xero, QuickBooks, Sage 50 or Odoo, CSV with counterparty, number and amount, or UBL, CII, ZUGFeRD and " +
      "Factur-X e-invoices. You see a preview first. What the file shows as paid or cancelled since is held.",
    isMultiple: true,
    fields: [
      { name: "complete", type: "checkbox", hint: "An open invoice that it lacks is then held too." },
      {
        name: "set_offs_booked",
        type: "checkbox",
        hint: "Your accounts have every set-off, for example from the notices.",
      },
      { name: "yearly_numbers", type: "checkbox" },
      ...listTableFields(["counterparty", "number", "amount", "issue_date", "due_date"]),
      { name: "seller", hint: "Your firm's name in the files, if it differs.", isOptional: true },
    ],
    upload: uploadFiles,
    render: renderReports,
  });
}
