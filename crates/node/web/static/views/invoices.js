// Invoices, and the documents that are not saved.

import { createApproveButton, createDocumentButton } from "../actions/documents.js";
import { createApiLoader, createBadge, createList, createTrustlineLink } from "../components/list.js";
import { createBox, createCard, createPageHeading } from "../dom.js";
import { formatAmount, formatKeyword } from "../format.js";

/** @import { Column } from "../components/list.js" */
/** @import { Invoice, UnsavedDocument } from "../types.js" */

/** @param {Invoice} invoice */
function listInvoiceButtons(invoice) {
  if (invoice.direction === "receivable") return [createDocumentButton("credit_note", invoice)];
  if (invoice.status === "awaiting_approval") return [createApproveButton(invoice)];
  if (invoice.status === "paid") return [];
  return [createDocumentButton("announcement", invoice), createDocumentButton("dispute", invoice)];
}

/** @type {Column<Invoice>[]} */
const INVOICE_COLUMNS = [
  { title: "Firm", render: createTrustlineLink },
  { title: "Number", render: ({ number }) => number },
  { title: "Direction", render: ({ direction }) => formatKeyword(direction) },
  { title: "Due", style: "date", render: ({ due_date }) => due_date },
  { title: "Amount", style: "number", render: ({ amount }) => formatAmount(amount) },
  { title: "Remainder", style: "number", render: ({ remainder }) => formatAmount(remainder) },
  { title: "Status", render: ({ status }) => createBadge(status) },
  { title: "", style: "actions", render: (invoice) => createBox("buttons", ...listInvoiceButtons(invoice)) },
];

const INVOICE_FILTERS = {
  direction: { "": "Both directions", receivable: "Receivable", payable: "Payable" },
  status: { "": "Any status", unpaid: "Unpaid", awaiting_approval: "Awaiting approval", held: "Held", paid: "Paid" },
};

/** @type {Column<UnsavedDocument>[]} */
const UNSAVED_COLUMNS = [
  { title: "Firm", render: createTrustlineLink },
  { title: "Document", render: ({ kind, number, amount }) => `${formatKeyword(kind)} ${amount ? number : ""}` },
  { title: "Amount", style: "number", render: ({ amount }) => amount && formatAmount(amount) },
  { title: "State", render: ({ error }) => createBadge(error ? "refused" : "queued") },
  { title: "Cause", style: "prose", render: ({ error }) => error?.message ?? "It waits for the other firm." },
];

/**
 * Returns the cards of queued, refused and saved documents. The first two are hidden while they are empty.
 * @param {string} [trustline_id] Shows only this trustline's.
 */
export function createInvoiceCards(trustline_id) {
  const firstColumn = trustline_id ? 1 : 0;
  const createUnsavedCard = (/** @type {string} */ title, /** @type {string} */ path) => {
    const load = createApiLoader(path, { trustline_id });
    return createCard(title, createList({ load, columns: UNSAVED_COLUMNS.slice(firstColumn) }));
  };
  const invoices = createList({
    load: createApiLoader("/v1/invoices", { trustline_id }),
    columns: INVOICE_COLUMNS.slice(firstColumn),
    filters: INVOICE_FILTERS,
    emptyText: "No invoices.",
  });
  return [
    createUnsavedCard("Queued documents", "/v1/outbox"),
    createCard("Saved invoices", invoices),
    createUnsavedCard("Refused documents", "/v1/refusals"),
  ];
}

export function createInvoicesView() {
  const heading = createPageHeading("Invoices", createDocumentButton("credit_note"), createDocumentButton("invoice"));
  return [heading, ...createInvoiceCards()];
}
