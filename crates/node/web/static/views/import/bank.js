// Records the payments of a bank statement.

import { createDocumentButton } from "../../actions/documents.js";
import { uploadFile } from "../../api.js";
import { createAmountColumn } from "../../components/list.js";
import { createUploadCards } from "../../components/upload.js";
import { formatCount, parseCents } from "../../format.js";
import { createPostForm, renderLayoutForm } from "./layout.js";
import { buildTableQuery, listTableFields } from "./options.js";
import { convertSkippedItem, convertToPreview, FIRM_COLUMN, renderResults } from "./results.js";

/** @import { BankReport, MatchedTransaction } from "#api" */
/** @typedef {Partial<Omit<MatchedTransaction, "state" | "amount">> & {amount?: string | null, state: string}} Row */

const COLUMN_MEANINGS = ["sign", "status", "reference", "counterparty", "charge", "currency", "account"];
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
 * Lets the user record an unmatched credit. The node has no transfer for a row of a preview, but knows that row later
 * by the number of its payment.
 * @param {Row} row
 * @param {import("../../components/upload.js").UploadActions} actions
 */
function createPaymentButton(row, { post, showPreview }) {
  const { state, trustline_id, peer_name, transfer, suggested_number, amount, open_amount, value_date, invoices } = row;
  if (state !== "unmatched" || amount?.startsWith("-")) return false;
  const namedInvoices = row.named_invoices?.join("\n");
  const initialValues = { number: suggested_number, amount: open_amount, value_date, invoices: namedInvoices };
  const subject =
    trustline_id && peer_name && (row.is_from_peer || invoices?.length) ? { trustline_id, peer_name } : {};
  const options = { initialValues, transfer: post ? undefined : transfer, handleIssued: () => showPreview() };
  return createDocumentButton("payment", subject, options);
}

/** @type {import("../../components/upload.js").UploadOptions<BankReport>["render"]} */
function renderReport(report, actions) {
  const { post, showPreview } = actions;
  const [{ items, skipped }, layoutForm] = [report, renderLayoutForm([report], COLUMN_MEANINGS, showPreview)];
  if (layoutForm) return layoutForm;
  const newCount = items.filter(({ state }) => state === "new").length;
  const unmatched = items.filter(({ state }) => state === "unmatched" || state === "refused");
  const unmatchedLabel = unmatched.some(({ invoices }) => invoices.length > 0) ? "Hold these invoices" : "Decide later";
  // The node stores a skipped row for a later invoice or credit.
  const otherLabel = unmatched.length > 0 ? unmatchedLabel : skipped.length > 0 && "Remember skipped rows";
  const label = newCount > 0 ? `Record ${formatCount(newCount, "payment")}` : otherLabel;
  return renderResults({
    rows: /** @type {Row[]} */ ([...(post ? items.map(convertToPreview) : items), ...skipped.map(convertSkippedItem)]),
    stateOrder: STATE_ORDER,
    columns: COLUMNS,
    listSearchTexts: ({ counterparty, peer_name, reference }) => [counterparty, peer_name, reference],
    getCents: ({ amount }) => parseCents(amount ?? "0"),
    createRowButton: (row) => createPaymentButton(row, actions),
    actions: [createPostForm(label, actions)],
  });
}

export function createBankImport() {
  return createUploadCards({
    title: "Bank statement",
    note:
      "A camt or CSV file from your bank. A credit is recorded with its value date if its payer is one of your " +
      "firms and its text names an announced payment or invoices. You see a preview first.",
    fields: listTableFields(["value_date", "counterparty", "amount", "reference"]),
    upload: ([file], values) => uploadFile("/v1/bank-statements", buildTableQuery(values), file),
    render: renderReport,
  });
}
