// The home page: totals, set-offs over time, what needs attention, and the largest debts.

import { createApproveButton, createConfirmButton, createDocumentButton } from "../actions/documents.js";
import { createLimitsButton } from "../actions/trustlines.js";
import { downloadFile, getJson } from "../api.js";
import { createClearedChart } from "../components/cleared-chart.js";
import { createActionButton } from "../components/form.js";
import { createBadge, createTrustlineLink } from "../components/list.js";
import { createLiveRegion } from "../components/live-region.js";
import { createTrustlineDiagram } from "../components/trustline-diagram.js";
import { createBox, createButton, createCard, createElement, createFigure, createPageHeading } from "../dom.js";
import { formatAmount, formatCount, parseCents } from "../format.js";

/** @import { AttentionItem, Cleared, Hold, Invoice, Page, PeerReference, Status, Trustline } from "../types.js" */

const ATTENTION_STEP_COUNT = 4;
const MAX_PAGE_SIZE = 1000;
/** The largest debts of both directions are picked from this many of the largest balances. */
const DIAGRAM_CANDIDATE_COUNT = 200;
const CHART_INTERVALS = [
  { interval: "day", intervalMs: 86_400_000 },
  { interval: "hour", intervalMs: 3_600_000 },
  { interval: "minute", intervalMs: 60_000 },
];
/** The chart takes the longest interval of which the history spans this many. */
const MIN_CHART_INTERVAL_COUNT = 5;

/** Loads the set-offs in the longest interval that shows some detail. */
async function loadCleared() {
  for (let index = 0; ; index++) {
    const { interval, intervalMs } = CHART_INTERVALS[index];
    /** @type {Cleared} */
    const cleared = await getJson("/v1/cleared", { interval, limit: MAX_PAGE_SIZE });
    const spanMs = cleared.items.length > 0 ? Date.now() - Date.parse(cleared.items[0].start) : Infinity;
    if (spanMs >= MIN_CHART_INTERVAL_COUNT * intervalMs || index === CHART_INTERVALS.length - 1) {
      return { cleared, intervalMs, endMs: Math.ceil(Date.now() / intervalMs) * intervalMs };
    }
  }
}

/** @param {[Status, Cleared]} data */
function renderFigures([status, { total }]) {
  const { connected_count, trustline_count, pending_count } = status;
  const online = `${connected_count.toLocaleString()} of ${formatCount(trustline_count, "trustline")} online`;
  const facts = [online, `clearing is ${status.clearing ? "on" : "off"}`];
  if (pending_count > 0) facts.push(`${formatCount(pending_count, "document")} queued`);
  const figures = createBox(
    "figures",
    createFigure("Owed to you", formatAmount(status.receivable), "Open receivables"),
    createFigure("You owe", formatAmount(status.payable), "Open payables"),
    createFigure("Debt cleared", formatAmount(total.receivable), "Receivables set off"),
    createFigure("Credit freed", formatAmount(total.payable), "Payables set off"),
  );
  return [createBox("muted", facts.join(" · ")), figures];
}

/**
 * @param {PeerReference} peer
 * @param {string} kind
 * @param {string} message
 * @param {import("../dom.js").Child} button
 */
function createAttentionRow(peer, kind, message, button) {
  const heading = createBox("buttons", createBadge(kind), createTrustlineLink(peer));
  return createBox("attention", heading, createBox("", button), createElement("p", { class: "muted" }, message));
}

/** @param {AttentionItem} item */
function createAttentionButton({ kind, trustline_id }) {
  if (kind === "over_limit") return createLimitsButton(trustline_id);
  if (kind === "split_lift") {
    const query = { limit: MAX_PAGE_SIZE };
    return createActionButton("Save evidence", () => downloadFile("GET", "/v1/splits", query, "splits.json"));
  }
  return createButton("Review", () => location.assign(`#/trustlines/${trustline_id}`));
}

/**
 * Lists splits first, then what one click resolves, then the rest. A held amount that has its own rows is left out.
 * @param {[Page<Invoice>, Page<Hold>, Page<AttentionItem>]} pages
 */
function listAttentionRows([{ items: invoices }, { items: payments }, { items }]) {
  const createRow = (/** @type {AttentionItem} */ item) =>
    createAttentionRow(item, item.kind, item.message, createAttentionButton(item));
  const hasOwnRows = (/** @type {AttentionItem} */ { trustline_id, amount }) =>
    [invoices, payments].some((rows) => {
      const amounts = rows.filter((row) => row.trustline_id === trustline_id).map((row) => parseCents(row.amount));
      return amount && amounts.reduce((sum, cents) => sum + cents, 0n) === parseCents(amount);
    });
  const otherItems = items.filter((item) => item.kind !== "held" || !hasOwnRows(item));
  return [
    ...otherItems.filter(({ kind }) => kind === "split_lift").map(createRow),
    ...invoices.map((invoice) => {
      const message = `Invoice ${invoice.number} for ${formatAmount(invoice.amount)} exceeds your daily approval.`;
      return createAttentionRow(invoice, invoice.status, message, createApproveButton(invoice));
    }),
    ...payments.map((hold) => {
      const message = `Bank payment ${hold.number} of ${formatAmount(hold.amount)} is on its way to you.`;
      return createAttentionRow(hold, hold.reason, message, createConfirmButton(hold));
    }),
    ...otherItems.filter(({ kind }) => kind !== "split_lift").map(createRow),
  ];
}

function createAttentionList() {
  let limit = ATTENTION_STEP_COUNT;
  const showMore = async () => {
    limit = Math.min(MAX_PAGE_SIZE, limit * ATTENTION_STEP_COUNT);
  };
  /** @returns {Promise<[Page<Invoice>, Page<Hold>, Page<AttentionItem>]>} */
  const loadPages = () =>
    Promise.all([
      getJson("/v1/invoices", { direction: "payable", status: "awaiting_approval", limit }),
      getJson("/v1/holds", { direction: "receivable", reason: "payment", limit }),
      getJson("/v1/attention", { limit }),
    ]);
  return createLiveRegion(
    async () => ({ pages: await loadPages(), limit }),
    ({ pages }) => {
      const rows = listAttentionRows(pages);
      if (rows.length === 0) return [createBox("empty", "Nothing needs your attention.")];
      const hasMore = limit < MAX_PAGE_SIZE && (rows.length > limit || pages.some((page) => page.next_cursor));
      return [...rows.slice(0, limit), hasMore && createBox("pager", createActionButton("Show more", showMore))];
    },
  );
}

export function createHomeView() {
  /** @returns {Promise<[Status, Page<Trustline>, Page<Trustline>]>} */
  const loadLargestDebts = () =>
    Promise.all([
      getJson("/v1/status"),
      getJson("/v1/trustlines", { order: "receivable", limit: DIAGRAM_CANDIDATE_COUNT }),
      getJson("/v1/trustlines", { order: "payable", limit: DIAGRAM_CANDIDATE_COUNT }),
    ]);
  const chart = createLiveRegion(loadCleared, ({ cleared, intervalMs, endMs }) => [
    parseCents(cleared.total.receivable) + parseCents(cleared.total.payable) > 0n
      ? createClearedChart(cleared, intervalMs, endMs)
      : createBox("empty", "No debt cycle has been cleared yet."),
  ]);
  return [
    createPageHeading(
      "Overview",
      createButton("Import", () => location.assign("#/import")),
      createDocumentButton("invoice"),
    ),
    createLiveRegion(
      () => Promise.all([getJson("/v1/status"), getJson("/v1/cleared", { interval: "month", limit: 1 })]),
      renderFigures,
    ),
    createBox("columns", createCard("Cleared over time", chart), createCard("Needs attention", createAttentionList())),
    createCard(
      "Your trustlines",
      createLiveRegion(loadLargestDebts, (data) => [createTrustlineDiagram(...data)]),
    ),
  ];
}
