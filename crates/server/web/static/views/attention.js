// What needs attention, each item with the buttons that resolve it.

import { createConfirmationButton, createDateButton } from "../actions/clearing.js";
import { createAcceptanceButton } from "../actions/keys.js";
import { createLimitsButton } from "../actions/trustlines.js";
import { getJson, isOwner, MAX_PAGE_SIZE } from "../api.js";
import { downloadFile } from "../components/download.js";
import { createTaskButton, createWriteButton } from "../components/form.js";
import { createTrustlineLink } from "../components/list.js";
import { createLiveRegion, refreshRegions } from "../components/live-region.js";
import { createBadge, createBox, createButton, createElement, createNote } from "../dom.js";
import { formatAmount, parseCents } from "../format.js";
import { formatSentence } from "../labels.js";
import { listInvoiceButtons, loadInvoices } from "./documents.js";
import { loadHolds } from "./holds.js";

/** @import { AttentionItem } from "#api" */

const STEP_COUNT = 4;
/** The kinds that precede the rows that one click resolves. @type {AttentionItem["kind"][]} */
const URGENT_KINDS = ["duplicate_node", "log_conflict", "lost_entries", "restored", "deadline_near", "split_lift"];

/**
 * @param {Parameters<typeof createTrustlineLink>[0] | AttentionItem} record
 * @param {string} kind
 * @param {string} message
 * @param {import("../dom.js").Child[]} buttons
 */
function createRow(record, kind, message, buttons) {
  const { trustline_id } = record;
  const links = trustline_id ? [createTrustlineLink({ ...record, trustline_id })] : [];
  const heading = createBox("buttons", createBadge(kind), ...links);
  const attributes = { class: "attention", "data-record": JSON.stringify(record) };
  return createElement("div", attributes, heading, createBox("buttons", ...buttons), createNote(message));
}

/** @param {AttentionItem} item */
function createItemButton({ kind, trustline_id }) {
  if (kind === "restored" || kind === "unconfirmed_documents") return createConfirmationButton(kind === "restored");
  if (kind === "wrong_clock") return createDateButton();
  if (kind === "outdated_source") return createWriteButton("Import", () => location.assign("#/import"));
  if (kind === "failed_connector")
    return isOwner() && createButton("Review", () => location.assign("#/import/connector"));
  if (["changed_bank_details", "unsent_payment_run", "unpaid_bills"].includes(kind))
    return createButton("Review", () => location.assign("#/pay"));
  if (!trustline_id) return false;
  if (kind === "unproven_invoices") return createAcceptanceButton(trustline_id);
  if (kind === "over_limit") return createLimitsButton(trustline_id);
  if (kind === "split_lift") {
    const query = { limit: MAX_PAGE_SIZE };
    return createTaskButton("Save evidence", () => downloadFile("GET", "/v1/splits", query, "splits.json"));
  }
  return createButton("Review", () =>
    location.assign(
      ["old_reservation", "late_commit", "deadline_near"].includes(kind)
        ? "#/set-offs"
        : `#/trustlines/${trustline_id}`,
    ),
  );
}

/** @param {import("#api").ListedInvoice} invoice */
const findIncrease = ({ causes }) => causes.find(({ cause }) => cause === "increase");

/** @param {number} limit */
function loadPages(limit) {
  return Promise.all([
    loadInvoices({ direction: "payable", status: "awaiting_approval", limit }),
    loadHolds({ reason: "payment", limit: MAX_PAGE_SIZE }),
    /** @type {Promise<import("#api").Page_AttentionItem>} */ (getJson("/v1/attention", { limit })),
  ]);
}

/**
 * Lists what is urgent, then what one click resolves, then the rest. An amount that has its own rows is left out,
 * and so is one that only announced payments hold, which are routine.
 * @param {Awaited<ReturnType<typeof loadPages>>} pages
 */
function listRows([{ items: invoices }, { items: payments }, { items }]) {
  const createItemRow = (/** @type {AttentionItem} */ item) =>
    createRow(item, item.kind, formatSentence(item.message), [createItemButton(item)]);
  const increases = invoices.flatMap((invoice) =>
    findIncrease(invoice) ? { ...invoice, ...findIncrease(invoice) } : [],
  );
  const unapproved = invoices.filter((invoice) => !findIncrease(invoice));
  /** @type {Record<string, {trustline_id: string, amount: string}[][]>} */
  const ownRows = {
    held: [unapproved, payments, [...unapproved, ...payments]],
    increase_awaits_approval: [increases],
  };
  const hasOwnRows = (/** @type {AttentionItem} */ { kind, trustline_id, amount }) =>
    ownRows[kind]?.some((rows) => {
      const amounts = rows.filter((row) => row.trustline_id === trustline_id).map((row) => parseCents(row.amount));
      return amount && amounts.reduce((sum, cents) => sum + cents, 0n) === parseCents(amount);
    });
  const otherItems = items.filter((item) => !hasOwnRows(item));
  return [
    ...otherItems.filter(({ kind }) => URGENT_KINDS.includes(kind)).map(createItemRow),
    ...invoices.map((invoice) => {
      const increase = findIncrease(invoice);
      const message = increase
        ? `The open amount of invoice ${invoice.number} was raised by ${formatAmount(increase.amount)} to ${formatAmount(invoice.remainder)}.`
        : `Invoice ${invoice.number} for ${formatAmount(invoice.amount)} exceeds your daily approval.`;
      return createRow(invoice, invoice.status, message, listInvoiceButtons(invoice));
    }),
    ...otherItems.filter(({ kind }) => !URGENT_KINDS.includes(kind)).map(createItemRow),
  ];
}

export function createAttentionList() {
  let limit = STEP_COUNT;
  const showMore = async () => {
    limit = Math.min(MAX_PAGE_SIZE, limit * STEP_COUNT);
    await refreshRegions([region]);
  };
  const region = createLiveRegion(
    async () => ({ limit, pages: await loadPages(limit) }),
    ({ pages }) => {
      const rows = listRows(pages);
      if (rows.length === 0) return [createBox("empty", "Nothing needs your attention.")];
      const hasMore = limit < MAX_PAGE_SIZE && (rows.length > limit || pages[0].next_cursor || pages[2].next_cursor);
      return [...rows.slice(0, limit), hasMore && createBox("pager", createTaskButton("Show more", showMore))];
    },
  );
  return region;
}
