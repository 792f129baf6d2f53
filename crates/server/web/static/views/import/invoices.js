// Imports invoices, credit notes and complete exports of the open items.

import { createDocumentButton } from "../../actions/documents.js";
import { getJson, MAX_PAGE_SIZE, uploadFile } from "../../api.js";
import { createAmountColumn } from "../../components/list.js";
import { createUploadCards } from "../../components/upload.js";
import { createBox, createNote } from "../../dom.js";
import { formatCount, formatDocument, parseCents } from "../../format.js";
import { formatSentence } from "../../labels.js";
import { createQuestionForm, renderSideForm, renderSummary } from "./attestation.js";
import { createPostForm, renderLayoutForm } from "./layout.js";
import { buildTableQuery, listTableFields } from "./options.js";
import { convertSkippedItem, convertToPreview, FIRM_COLUMN, renderResults } from "./results.js";

/** @import { ExportSummary, ImportedItem, ImportReport } from "#api" */
/** @typedef {(ImportReport & {fileName: string})[]} Reports */
/** @typedef {import("../../components/upload.js").UploadOptions<{reports: Reports, exports: ExportSummary[]}>} Options */
/** @typedef {Partial<Omit<ImportedItem, "state" | "amount">> & {amount?: string | null, source: string, state: string}} Row */

const FIELD_NAMES = (
  "status kind open_amount total paid_amount credited_amount paid_flag cancelled_flag paid_date issue_date due_date " +
  "currency account_code seller payee payment_method note"
).split(" ");
const STATE_ORDER = ["refused", "would_hold", "held", "queued", "new", "saved", "already_saved", "skipped"];

/** @type {import("../../components/list.js").Column<Row>[]} */
const COLUMNS = [
  { title: "Source", render: ({ source }) => source },
  FIRM_COLUMN,
  { title: "Document", render: ({ kind, number }) => (kind ? formatDocument({ kind, number }) : number) },
  { title: "Issued", style: "nowrap", render: ({ issue_date }) => issue_date },
  { title: "Due", style: "nowrap", render: ({ due_date }) => due_date },
  createAmountColumn("Amount", "amount"),
];

/** Sends all files in one request, so that the preview knows which of them share a limit. @type {Options["upload"]} */
async function uploadFiles(files, values) {
  const query = { ...buildTableQuery(values), file_sizes: files.map(({ size }) => size).join() };
  /** @type {{items: ImportReport[]}} */
  const { items } = await uploadFile("/v1/imports/batch", query, new Blob(files)).catch((error) => {
    throw new Error(error.message.replace(/^File (\d+)/, (_ = "", position = "") => files[Number(position) - 1].name));
  });
  const isProposal = items.at(-1)?.summary?.attestation?.is_proposal;
  const exports = isProposal ? (await getJson("/v1/set-off-exports", { limit: MAX_PAGE_SIZE })).items : [];
  return { reports: items.map((report, index) => ({ ...report, fileName: files[index].name })), exports };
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
 * Lets the user book what has lowered a held invoice.
 * @param {Row} row
 * @param {() => unknown} handleIssued
 */
function createSettlementButtons({ state, kind, trustline_id, peer_name, number, saved_number }, handleIssued) {
  if (!["held", "would_hold"].includes(state) || kind !== "invoice" || !trustline_id || !peer_name) return false;
  const subject = { trustline_id, peer_name, number: saved_number ?? number };
  const kinds = /** @type {const} */ (["payment", "credit_note"]);
  return createBox("buttons", ...kinds.map((kind) => createDocumentButton(kind, subject, { handleIssued })));
}

/** @type {Options["render"]} */
function renderReports({ reports, exports }, actions) {
  const { post, showPreview, query } = actions;
  const layoutForm = renderLayoutForm(reports, FIELD_NAMES, showPreview);
  if (layoutForm) return layoutForm;
  const sideQuestion = reports.find(({ side_question }) => side_question)?.side_question;
  if (sideQuestion) return renderSideForm(sideQuestion, showPreview);
  const [rows, summary] = [listRows(reports), reports.at(-1)?.summary];
  const changeCount = rows.filter(({ state }) => state === "new" || state === "held").length;
  const hasOtherChanges =
    query?.posted_through || query?.side || summary?.accounts.some(({ state }) => state === "new");
  const postLabel = changeCount > 0 && !summary?.attestation ? `Post ${formatCount(changeCount, "document")}` : "Post";
  const questionForm = post && summary && createQuestionForm(summary, exports, actions);
  const isTyped = summary?.source === "typed" && reports.every(({ side }) => side === "receivables");
  const ignoredColumns = [...new Set(reports.flatMap((report) => report.ignored_columns))];
  const unlistedCount = reports.reduce((sum, { unlisted_row_count }) => sum + unlisted_row_count, 0);
  return [
    ...reports.flatMap(({ warnings }) =>
      warnings.map((warning) => createBox("warning-message", formatSentence(warning))),
    ),
    ...(summary ? renderSummary(summary) : []),
    questionForm,
    ...renderResults({
      rows: post ? rows.map(convertToPreview) : rows,
      stateOrder: STATE_ORDER,
      columns: COLUMNS,
      listSearchTexts: ({ counterparty, peer_name, number }) => [counterparty, peer_name, number],
      getCents: ({ kind, amount }) => (kind === "credit_note" ? -1n : 1n) * parseCents(amount ?? "0"),
      createRowButton: (row) => isTyped && createSettlementButtons(row, showPreview),
      actions: [!questionForm && createPostForm(Boolean(changeCount > 0 || hasOtherChanges) && postLabel, actions)],
    }),
    unlistedCount > 0 && createNote(`${formatCount(unlistedCount, "further row")} need no attention.`),
    ignoredColumns.length > 0 && createNote(`Columns that were not read: ${ignoredColumns.join(", ")}`),
  ];
}

export function createInvoiceImport() {
  return createUploadCards({
    title: "Invoice files",
    note:
      "CSV from Xero, QuickBooks, Sage 50 or Odoo, CSV with counterparty, number and amount, or UBL, CII, ZUGFeRD, " +
      "Factur-X, KSeF and FatturaPA e-invoices. You see a preview first.",
    isMultiple: true,
    fields: [
      { name: "complete", type: "checkbox", hint: "With the source books, it then sets every customer's balance." },
      { name: "yearly_numbers", type: "checkbox" },
      {
        name: "side",
        choices: { "": "As the file shows", receivables: "Receivables", payables: "Payables" },
        isOptional: true,
      },
      { name: "posted_through", type: "date", hint: "Confirms the invoices up to this day.", isOptional: true },
      { name: "next_payment_run", type: "date", hint: "With payables: you pay nothing before it.", isOptional: true },
      ...listTableFields(["counterparty", "number", "amount", "issue_date", "due_date"]),
      { name: "seller", hint: "Your firm's name in the files, if it differs.", isOptional: true },
    ],
    upload: uploadFiles,
    render: renderReports,
  });
}
