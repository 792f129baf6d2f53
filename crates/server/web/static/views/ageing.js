// The open invoices of each firm by age.

import { getJson } from "../api.js";
import { createAmountColumn, createList, createTrustlineLink } from "../components/list.js";
import { createTabs } from "../components/tabs.js";
import { createCard, createElement, createNote } from "../dom.js";

/** @typedef {import("#api").AgedAmounts & Partial<import("#api").PeerReference>} Row A firm, or the total. */

/** @type {import("../components/list.js").Column<Row>[]} */
const COLUMNS = [
  {
    title: "Firm",
    render: ({ trustline_id, peer_name = "", account_code }) =>
      trustline_id ? createTrustlineLink({ trustline_id, peer_name, account_code }) : createElement("b", {}, "Total"),
  },
  createAmountColumn("Not due", "not_due"),
  createAmountColumn("1 to 30 days", "days_1_to_30"),
  createAmountColumn("31 to 60", "days_31_to_60"),
  createAmountColumn("61 to 90", "days_61_to_90"),
  createAmountColumn("Over 90", "over_90_days"),
  createAmountColumn("Open", "total"),
  createAmountColumn("Credit", "credit"),
];

/** @param {"receivable" | "payable"} direction */
function createAgeingList(direction) {
  /** @type {(query: import("../api.js").Query) => Promise<import("../api.js").Page<Row>>} */
  const load = async (query) => {
    /** @type {import("#api").CheckedPage_AgeingPage} */
    const page = await getJson("/v1/ageing", { ...query, direction });
    return { ...page, items: page.items.length > 0 ? [page[direction], ...page.items] : [] };
  };
  return [createList({ load, columns: COLUMNS, emptyText: "No invoice is open." })];
}

export function createAgeingCard() {
  const note = createNote("The open invoices by the days for which they are overdue, net of set-offs.");
  const panels = { Receivables: () => createAgeingList("receivable"), Payables: () => createAgeingList("payable") };
  return createCard("Ageing", note, createTabs(panels));
}
