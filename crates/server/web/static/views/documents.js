// Saved invoices, credit notes and payments, each with its details and history.

import { createApproveButton, createDocumentButton } from "../actions/documents.js";
import { getJson, isOwner, MAX_PAGE_SIZE } from "../api.js";
import { openInfoDialog } from "../components/form.js";
import {
  createAmountColumn,
  createApiLoader,
  createButtonColumn,
  createList,
  listFirmColumns,
} from "../components/list.js";
import { createLiveRegion } from "../components/live-region.js";
import { createTabs } from "../components/tabs.js";
import { createBadge, createButton, createCard, createFacts, createPageHeading } from "../dom.js";
import {
  formatAmount,
  formatDocument,
  formatFirm,
  formatKeyword,
  formatOptionalAmount,
  formatTime,
} from "../format.js";
import { describeCauses } from "./debt-accounts.js";
import { createLoaderWithQueued, createOutboxCards, listQueuedMarks } from "./outbox.js";

/** @import { HistoryEvent, ListedAdjustment, ListedCredit, ListedInvoice, QueuedDocument } from "#api" */
/** @import { Column } from "../components/list.js" */
/** @typedef {import("./outbox.js").WithQueued<ListedInvoice>} Invoice */

const DIRECTION_FILTER = { "": "Both directions", receivable: "Receivable", payable: "Payable" };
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
  set_off: {
    directions: { receivable: "Received", payable: "Paid" },
    dateTitle: "Value date",
    emptyText: "No set-off has an unapplied part.",
  },
  stated_credit: {
    directions: { receivable: "Received", payable: "Paid" },
    dateTitle: "Value date",
    emptyText: "No list of open items shows an unapplied credit.",
  },
};

/** The names of the events of holds, by their reason and kind. @type {Record<string, string>} */
const HOLD_EVENT_LABELS = {
  "payment hold": "Announced payment",
  "payment release": "End of announced payment",
  "dispute hold": "Dispute",
  "dispute release": "End of dispute",
};

/** @param {HistoryEvent} event */
function describeEvent(event) {
  const label = HOLD_EVENT_LABELS[`${event.reason} ${event.kind}`];
  return label ? `${label} ${event.number.replace(/^Dispute /, "")}` : formatDocument(event);
}

/** @type {Column<HistoryEvent>[]} */
const HISTORY_COLUMNS = [
  { title: "Booked", style: "nowrap", render: ({ booked_at }) => formatTime(booked_at) },
  { title: "Event", render: describeEvent },
  createAmountColumn("Amount", "amount"),
  createAmountColumn("Remainder", "remainder"),
];

/**
 * Returns, for an owner, who has issued this firm's `document`, or approved the other firm's.
 * @param {string} kind
 * @param {ListedInvoice | ListedCredit} document
 */
async function loadAuthor(kind, { trustline_id, direction, number }) {
  const isOwn = direction === "receivable";
  if (!isOwner() || !(isOwn || kind === "invoice")) return {};
  /** @type {import("../api.js").Page<import("#api").DocumentAuthor>} */
  const { items } = await getJson(`/v1/trustlines/${trustline_id}/authors`, { number });
  const item = items.find((item) => item.kind === (isOwn ? kind : "approval"));
  return { [isOwn ? "Entered by" : "Approved by"]: item && `${item.author}, ${formatTime(item.requested_at)}` };
}

/**
 * Returns the number of `document` as a button that opens its details and history.
 * @param {string} kind
 * @param {ListedInvoice | ListedCredit} document
 * @param {() => Promise<Record<string, string | false | null | undefined>>} loadFacts
 */
function createDetailsButton(kind, document, loadFacts) {
  const { trustline_id, sequence, number, amount } = document;
  const load = createApiLoader(`/v1/trustlines/${trustline_id}/documents/${sequence}/history`);
  const openDetails = () =>
    openInfoDialog(formatDocument({ kind, number }), [
      createLiveRegion(
        async () => ({ ...(await loadFacts()), ...(await loadAuthor(kind, document)) }),
        (facts) => [createFacts({ Firm: formatFirm(document), Amount: formatAmount(amount), ...facts })],
      ),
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

/**
 * Loads the current details of `invoice`, which may have left the list that showed it.
 * @param {ListedInvoice} invoice
 * @param {string} [cursor]
 * @returns {ReturnType<Parameters<typeof createDetailsButton>[2]>}
 */
async function loadInvoiceFacts(invoice, cursor) {
  const { trustline_id, direction, number, sequence } = invoice;
  /** @type {import("../api.js").Page<ListedInvoice>} */
  const page = await getJson("/v1/invoices", { trustline_id, direction, search: number, cursor, limit: MAX_PAGE_SIZE });
  const current = page.items.find((item) => item.sequence === sequence);
  if (!current) return page.next_cursor ? loadInvoiceFacts(invoice, page.next_cursor) : {};
  return {
    "Issue date": current.issue_date,
    "Due date": current.due_date,
    Remainder: formatAmount(current.remainder),
    "Provisionally set off": formatOptionalAmount(current.provisional),
    Held: formatOptionalAmount(current.held_amount),
    ...describeCauses(current.causes),
    Status: formatKeyword(current.status),
  };
}

/** @param {string} [trustline_id] */
function createInvoiceList(trustline_id) {
  /** @type {Column<Invoice>[]} */
  const columns = [
    ...listFirmColumns(trustline_id),
    { title: "Number", render: (invoice) => createDetailsButton("invoice", invoice, () => loadInvoiceFacts(invoice)) },
    { title: "Direction", style: "nowrap", render: ({ direction }) => formatKeyword(direction) },
    { title: "Issued", style: "nowrap", render: ({ issue_date }) => issue_date },
    { title: "Due", style: "nowrap", render: ({ due_date }) => due_date },
    createAmountColumn("Amount", "amount"),
    createAmountColumn("Remainder", "remainder"),
    { title: "Provisional", style: "number", render: ({ provisional }) => formatOptionalAmount(provisional) },
    { title: "Status", render: ({ status }) => createBadge(status) },
    createButtonColumn(listInvoiceButtons),
  ];
  return createList({
    load: (query) => loadInvoices({ ...query, trustline_id }),
    columns,
    filters: { direction: DIRECTION_FILTER, status: STATUS_FILTER },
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
    {
      title: "Number",
      render: (credit) => createDetailsButton(kind, credit, async () => ({ [dateTitle]: credit.date })),
    },
    { title: "Direction", render: ({ direction }) => directions[direction] },
    { title: dateTitle, style: "nowrap", render: ({ date }) => date },
    { title: "Booked", style: "nowrap", render: ({ booked_at }) => formatTime(booked_at) },
    createAmountColumn("Amount", "amount"),
    createAmountColumn("Unapplied", "unapplied"),
  ];
  const load = createApiLoader("/v1/documents", { kind, trustline_id });
  return createList({ load, columns, filters: { direction: { "": "Both directions", ...directions } }, emptyText });
}

/** @param {string} [trustline_id] */
function createAdjustmentList(trustline_id) {
  /** @type {Column<ListedAdjustment>[]} */
  const columns = [
    ...listFirmColumns(trustline_id),
    { title: "Number", render: ({ number }) => number },
    { title: "Direction", style: "nowrap", render: ({ direction }) => formatKeyword(direction) },
    { title: "Booked", style: "nowrap", render: ({ booked_at }) => formatTime(booked_at) },
    createAmountColumn("Change", "amount"),
    createAmountColumn("Remainder", "remainder"),
  ];
  const emptyText = "No list of open items has changed an invoice.";
  const load = createApiLoader("/v1/adjustments", { trustline_id });
  return createList({ load, columns, filters: { direction: DIRECTION_FILTER }, emptyText });
}

/** @param {string} [trustline_id] Shows only this trustline's documents. */
export function createDocumentsCard(trustline_id) {
  const tabs = createTabs({
    Invoices: () => [createInvoiceList(trustline_id)],
    "Credit notes": () => [createCreditList("credit_note", trustline_id)],
    Payments: () => [createCreditList("payment", trustline_id)],
    Adjustments: () => [createAdjustmentList(trustline_id)],
    "Stated credits": () => [createCreditList("stated_credit", trustline_id)],
    "Unapplied set-offs": () => [createCreditList("set_off", trustline_id)],
  });
  return createCard("Saved documents", tabs);
}

export function createDocumentsView() {
  const buttons = /** @type {const} */ (["payment", "credit_note", "invoice"]).map((kind) =>
    createDocumentButton(kind),
  );
  return [createPageHeading("Documents", ...buttons), ...createOutboxCards(), createDocumentsCard()];
}
