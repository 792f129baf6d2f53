// Records the payments of a bank statement.

import { createDocumentButton } from "../../actions/documents.js";
import { uploadFile } from "../../api.js";
import { createForm } from "../../components/form.js";
import { createAmountColumn } from "../../components/list.js";
import { createUploadCards } from "../../components/upload.js";
import { formatCount, parseCents } from "../../format.js";
import { buildTableQuery, listTableFields } from "./options.js";
import { convertSkippedItem, FIRM_COLUMN, renderResults } from "./results.js";

/** @import { BankReport, MatchedTransaction } from "#api" */
/** @typedef {Partial<Omit<MatchedTransaction, "state" | "amount">> & {amount?: string | null, state: string}} Row */

/** In characters, so that it stays within the 200 bytes of a number. */
const MAX_REFERENCE_LENGTH = 60;
const STATE_ORDER = ["refused", "queued", "new", "saved", "unmatched", "already_saved", "skipped"];

/** @type {import("../../components/list.js").Column<Row>[]} */
const COLUMNS = [
  { title: "Value date", style: "nowrap", render: ({ value_date }) => value_date },
  FIRM_COLUMN,
  { title: "Reference", render: ({ reference, number }) => reference || number },
  {
    title: "Pays",
    render: ({ announcement, invoices = [] }) =>
      [announcement && `Announcement ${announcement}`, ...invoices].filter(Boolean).join(", "),
  },
  createAmountColumn("Amount", "amount"),
];

/**
 * Lets the user record an unmatched credit. The next preview recognizes it by its amount and value date.
 * @param {Row} row
 * @param {() => unknown} handleIssued
 */
function createPaymentButton(
  { state, trustline_id, peer_name, reference, amount, value_date, invoices },
  handleIssued,
) {
  if (state !== "unmatched" || amount?.startsWith("-")) return false;
  const number = `${value_date} ${reference}`.slice(0, MAX_REFERENCE_LENGTH);
  const initialValues = { number, amount, value_date, invoices: invoices?.join("\n") };
  const subject = trustline_id && peer_name ? { trustline_id, peer_name } : {};
  return createDocumentButton("payment", subject, { initialValues, handleIssued });
}

/** @type {import("../../components/upload.js").UploadOptions<BankReport>["render"]} */
function renderReport({ items, skipped }, { post, showPreview }) {
  const newCount = items.filter(({ state }) => state === "new").length;
  const needsHold = items.some(({ state, invoices }) => state === "unmatched" && invoices.length > 0);
  const label = newCount > 0 ? `Record ${formatCount(newCount, "payment")}` : needsHold && "Hold these invoices";
  return renderResults({
    rows: /** @type {Row[]} */ ([...items, ...skipped.map(convertSkippedItem)]),
    stateOrder: STATE_ORDER,
    columns: COLUMNS,
    listSearchTexts: ({ counterparty, peer_name, reference }) => [counterparty, peer_name, reference],
    getCents: ({ amount }) => parseCents(amount ?? "0"),
    createRowButton: (row) => createPaymentButton(row, showPreview),
    actions: [post && label && createForm([], label, post)],
  });
}

export function createBankImport() {
  return createUploadCards({
    title: "Bank statement",
    note:
      "A camt.053 or CSV file from your bank. A credit is recorded with its value date if its payer is one of your " +
      "firms and its text names an announced payment or invoices. You see a preview first.",
    fields: listTableFields(["value_date", "counterparty", "amount", "reference"]),
    upload: ([file], values) => uploadFile("/v1/bank-statements", buildTableQuery(values), file),
    render: renderReport,
  });
}
