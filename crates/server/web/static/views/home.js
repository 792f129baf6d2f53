// The home page: totals, set-offs over time, what needs attention, and the largest debts.

import { describeClearing } from "../actions/clearing.js";
import { createDocumentButton } from "../actions/documents.js";
import { createAcceptButton, createInviteButton } from "../actions/invitations.js";
import { getJson, isOwner, MAX_PAGE_SIZE } from "../api.js";
import { createClearedChart } from "../components/cleared-chart.js";
import { createWriteButton } from "../components/form.js";
import { createAmountColumn, createButtonColumn, createList, listFirmColumns } from "../components/list.js";
import { createLiveRegion } from "../components/live-region.js";
import { createTrustlineDiagram } from "../components/trustline-diagram.js";
import { createBox, createButton, createCard, createFigure, createNote, createPageHeading } from "../dom.js";
import { formatAmount, formatAwaitedAmount, formatCount, formatProvisionalAmount } from "../format.js";
import { createAttentionList } from "./attention.js";
import { listHoldButtons, loadHolds } from "./holds.js";

/** @import { ClearedPage as Cleared, Clearing, Status, Trustline } from "#api" */
/** @import { Page } from "../api.js" */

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

function createFirstStepCard() {
  const note =
    "Open a trustline with a customer or a supplier: one of you makes an invitation, and the other accepts it.";
  return createCard(
    "First step",
    createNote(note),
    createBox(
      "buttons",
      createInviteButton(),
      createAcceptButton(),
      isOwner() && createButton("Set up your firm", () => location.assign("#/setup")),
    ),
  );
}

/** @param {import("#api").SetOffShare} share Returns a further clause, if set-offs have fallen on paid invoices. */
function describeShare({ paid_twice, paid_twice_percent }) {
  return paid_twice === "0.00" ? "" : `; ${formatAmount(paid_twice)} (${paid_twice_percent}%) of them had been paid`;
}

/** @param {[Status, Clearing, Cleared]} data */
function renderFigures([status, clearing, { cleared, credit_freed }]) {
  const { connected_count, trustline_count, pending_count } = status;
  const online = `${connected_count.toLocaleString()} of ${formatCount(trustline_count, "trustline")} online`;
  const facts = [online, describeClearing(clearing)];
  if (pending_count > 0) facts.push(`${formatCount(pending_count, "document")} queued`);
  const writtenOff = status.written_off === "0.00" ? "" : `, without ${formatAmount(status.written_off)} written off`;
  const figures = createBox(
    "figures",
    createFigure(
      "Owed to you",
      formatAmount(status.receivable),
      `Open receivables${writtenOff}${formatProvisionalAmount(status.receivable_provisional)}${formatAwaitedAmount(status.receivable_awaiting_peer)}`,
    ),
    createFigure(
      "You owe",
      formatAmount(status.payable),
      `Open payables${formatProvisionalAmount(status.payable_provisional)}${formatAwaitedAmount(status.payable_awaiting_peer)}`,
    ),
    createFigure(
      "Debt cleared",
      formatAmount(cleared),
      `Receivables set off${describeShare(status.receivable_set_offs)}`,
    ),
    createFigure(
      "Credit freed",
      formatAmount(credit_freed),
      `Payables set off${describeShare(status.payable_set_offs)}`,
    ),
  );
  return [createBox("muted", facts.join(" · ")), figures, trustline_count === 0 && createFirstStepCard()];
}

/** The card is hidden while no customer has announced a payment. */
function createIncomingPaymentsCard() {
  /** @type {import("../components/list.js").Column<import("./holds.js").Hold>[]} */
  const columns = [
    ...listFirmColumns(),
    { title: "Reference", render: ({ number }) => number },
    createAmountColumn("Announced", "original_amount"),
    createAmountColumn("Still open", "amount"),
    createButtonColumn(listHoldButtons),
  ];
  const load = (/** @type {import("../api.js").Query} */ query) =>
    loadHolds({ ...query, direction: "receivable", reason: "payment" });
  return createCard("Payments on their way", createList({ load, columns, hasToolbar: false }));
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
    cleared.items.length > 0
      ? createClearedChart(cleared, intervalMs, endMs)
      : createBox("empty", "Nothing has been set off yet."),
  ]);
  return [
    createPageHeading(
      "Overview",
      createWriteButton("Import", () => location.assign("#/import")),
      createDocumentButton("invoice"),
    ),
    createLiveRegion(
      () =>
        Promise.all([
          getJson("/v1/status"),
          getJson("/v1/clearing"),
          getJson("/v1/cleared", { interval: "month", limit: 1 }),
        ]),
      renderFigures,
    ),
    createBox("columns", createCard("Cleared over time", chart), createCard("Needs attention", createAttentionList())),
    createIncomingPaymentsCard(),
    createCard(
      "Your trustlines",
      createLiveRegion(loadLargestDebts, (data) => [createTrustlineDiagram(...data)]),
    ),
  ];
}
