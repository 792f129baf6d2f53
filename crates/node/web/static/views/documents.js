// Saved invoices, credit notes and payments, each with its details and history.

import { createApproveButton, createDocumentButton } from "../actions/documents.js";
import { openInfoDialog } from "../components/form.js";
import {
  createAmountColumn,
  createApiLoader,
  createButtonColumn,
  createList,
  listFirmColumns,
} from "../components/list.js";
import { createTabs } from "../components/tabs.js";
import { createBadge, createButton, createCard, createFacts, createPageHeading } from "../dom.js";
import { formatAmount, formatDocument, formatFirm, formatKeyword, formatTime } from "../format.js";
import { createLoaderWithQueued, createOutboxCards, listQueuedMarks } from "./outbox.js";

/** @import { HistoryEvent, ListedCredit, ListedInvoice, QueuedDocument } from "#api" */
/** @import { Column } from "../components/list.js" */
/** @typedef {import("./outbox.js").WithQueued<ListedInvoice>} Invoice */

const STATUS_FILTER = {
  "": "Any status",
  unpaid: "Unpaid",
  awaiting_approval: "Awaiting approval",
  held: "Held",
  paid: "Paid",
  credited: "Credited",
};

/** The names of the directions and of the date, for each kind of document that lowers a debt. */
const CREDIT_KINDS = {
  credit_note: {
    directions: { receivable: "Issued", payable: "Received" },
    dateTitle: "Issue date",
    emptyText: "No credit notes.",
  },
  payment: {
    directions: { receivable: "Received", payable: "Paid" },
    dateTitle: "Value date",
    emptyText: "No payments.",
  },
};

/** @type {Column<HistoryEvent>[]} */
const HISTORY_COLUMNS = [
  { title: "Booked", style: "nowrap", render: ({ booked_at }) => formatTime(booked_at) },
  { title: "Event", render: formatDocument },
  createAmountColumn("Amount", "amount"),
  createAmountColumn("Remainder", "remainder"),
];

/**
 * Returns the number of `document` as a button that opens its details and history.
 * @param {string} kind
 * @param {ListedInvoice | ListedCredit} document
 * @param {Parameters<typeof createFacts>[0]} facts
 */
function createDetailsButton(kind, document, facts) {
  const { trustline_id, sequence, number, amount } = document;
  const load = createApiLoader(`/v1/trustlines/${trustline_id}/documents/${sequence}/history`);
  const openDetails = () =>
    openInfoDialog(formatDocument({ kind, number }), [
      createFacts({ Firm: formatFirm(document), Amount: formatAmount(amount), ...facts }),
      createList({ load, columns: HISTORY_COLUMNS, emptyText: "No history.", hasToolbar: false }),
    ]);
  return createButton(number, openDetails, "link");
}

/** @type {(invoice: ListedInvoice, document: QueuedDocument) => boolean} */
function isInvoiceAffected({ number, direction }, document) {
  return document.direction === direction && document.invoices.includes(number);
}

export const loadInvoices = createLoaderWithQueued("/v1/invoices", isInvoiceAffected);

/** @param {Invoice} invoice */
export function listInvoiceButtons(invoice) {
  if (invoice.queued.length > 0) return listQueuedMarks(invoice.queued);
  const isOpen = invoice.remainder !== "0.00";
  if (invoice.direction === "receivable") {
    return [isOpen && createDocumentButton("receivable_hold", invoice), createDocumentButton("credit_note", invoice)];
  }
  if (!isOpen) return [];
  const isApproved = invoice.status !== "awaiting_approval";
  return [
    isApproved ? createDocumentButton("announcement", invoice) : createApproveButton(invoice),
    createDocumentButton("dispute", invoice),
  ];
}

/** @param {string} [trustline_id] */
function createInvoiceList(trustline_id) {
  const listFacts = (/** @type {Invoice} */ { issue_date, due_date, held_amount, status }) => ({
    "Issue date": issue_date,
    "Due date": due_date,
    Held: held_amount !== "0.00" && formatAmount(held_amount),
    Status: createBadge(status),
  });
  /** @type {Column<Invoice>[]} */
  const columns = [
    ...listFirmColumns(trustline_id),
    { title: "Number", render: (invoice) => createDetailsButton("invoice", invoice, listFacts(invoice)) },
    { title: "Direction", style: "nowrap", render: ({ direction }) => formatKeyword(direction) },
    { title: "Issued", style: "nowrap", render: ({ issue_date }) => issue_date },
    { title: "Due", style: "nowrap", render: ({ due_date }) => due_date },
    createAmountColumn("Amount", "amount"),
    createAmountColumn("Remainder", "remainder"),
    { title: "Status", render: ({ status }) => createBadge(status) },
    createButtonColumn(listInvoiceButtons),
  ];
  const direction = { "": "Both directions", receivable: "Receivable", payable: "Payable" };
  return createList({
    load: (query) => loadInvoices({ ...query, trustline_id }),
    columns,
    filters: { direction, status: STATUS_FILTER },
    emptyText: "No invoices.",
  });
}

/**
 * @param {keyof typeof CREDIT_KINDS} kind
 * @param {string} [trustline_id]
 */
function createCreditList(kind, trustline_id) {
  const { directions, dateTitle, emptyText } = CREDIT_KINDS[kind];
  /** @type {Column<ListedCredit>[]} */
  const columns = [
    ...listFirmColumns(trustline_id),
    { title: "Number", render: (credit) => createDetailsButton(kind, credit, { [dateTitle]: credit.date }) },
    { title: "Direction", render: ({ direction }) => directions[direction] },
    { title: dateTitle, style: "nowrap", render: ({ date }) => date },
    { title: "Booked", style: "nowrap", render: ({ booked_at }) => formatTime(booked_at) },
    createAmountColumn("Amount", "amount"),
    createAmountColumn("Unapplied", "unapplied"),
  ];
  const load = createApiLoader("/v1/documents", { kind, trustline_id });
  return createList({ load, columns, filters: { direction: { "": "Both directions", ...directions } }, emptyText });
}

/** @param {string} [trustline_id] Shows only this trustline's documents. */
export function createDocumentsCard(trustline_id) {
  const tabs = createTabs({
    Invoices: () => [createInvoiceList(trustline_id)],
    "Credit notes": () => [createCreditList("credit_note", trustline_id)],
    Payments: () => [createCreditList("payment", trustline_id)],
  });
  return createCard("Saved documents", tabs);
}

export function createDocumentsView() {
  const buttons = /** @type {const} */ (["payment", "credit_note", "invoice"]).map((kind) =>
    createDocumentButton(kind),
  );
  return [createPageHeading("Documents", ...buttons), ...createOutboxCards(), createDocumentsCard()];
}
