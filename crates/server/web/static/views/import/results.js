// The rows of a preview or a result, with a count and a total for each state.

import { createArrayList, createButtonColumn, STATE_COLUMN } from "../../components/list.js";
import { createBadge, createBox } from "../../dom.js";
import { formatCents, formatCount, formatCurrencySuffix, formatFirm, formatKeyword } from "../../format.js";
import { describeError, formatSentence } from "../../labels.js";

/** Shows the file's own name or code for a firm beside the name of its trustline. */
export const FIRM_COLUMN = {
  title: "Firm",
  /** @param {{counterparty?: string, peer_name?: string | null}} row */
  render: ({ counterparty, peer_name }) =>
    peer_name ? formatFirm({ peer_name, account_code: counterparty }) : counterparty,
};

/** @param {import("#api").SkippedItem} item */
export function convertSkippedItem(item) {
  return { ...item, state: "skipped", message: item.reason };
}

/**
 * Returns the sum of `rows` in each of their currencies. The node gives no currency for a skipped row.
 * @template {{state: string, currency?: string | null}} Row
 * @param {Row[]} rows
 * @param {(row: Row) => bigint} getCents
 */
function listTotals(rows, getCents) {
  const countedRows = rows.filter(({ state }) => state !== "skipped");
  return [...Map.groupBy(countedRows, ({ currency }) => formatCurrencySuffix(currency))].flatMap(
    ([suffix, members]) => {
      const cents = members.reduce((sum, row) => sum + getCents(row), 0n);
      return cents === 0n ? [] : [formatCents(cents) + suffix];
    },
  );
}

/**
 * Returns `row` as a preview shows it. The node words its result as if the file were posted.
 * @template {{state: string, message?: string | null}} Row
 * @param {Row} row
 * @returns {Row}
 */
export function convertToPreview(row) {
  const message = row.message?.replace(/\b(is|are) (?=(held|kept|posted)\b)/g, "would be ");
  return { ...row, message, state: row.state === "held" ? "would_hold" : row.state };
}

/**
 * @template {{state: string, currency?: string | null, message?: string | null, error?: import("#api").RowError | null}} Row
 * @param {object} options
 * @param {Row[]} options.rows
 * @param {string[]} options.stateOrder The order in which the states are listed.
 * @param {import("../../components/list.js").Column<Row>[]} options.columns
 * @param {(row: Row) => unknown[]} options.listSearchTexts
 * @param {(row: Row) => bigint} [options.getCents] A row's part of the total.
 * @param {(row: Row) => import("../../dom.js").Child} [options.createRowButton]
 * @param {import("../../dom.js").Child[]} options.actions
 */
export function renderResults({ rows, stateOrder, columns, listSearchTexts, getCents, createRowButton, actions }) {
  const sortedRows = rows.toSorted(
    (first, second) => stateOrder.indexOf(first.state) - stateOrder.indexOf(second.state),
  );
  const groups = [...Map.groupBy(sortedRows, ({ state }) => state)];
  const totals = groups.map(([state, members]) => {
    const sums = getCents ? listTotals(members, getCents) : [];
    return createBox(
      "",
      createBadge(state),
      ` ${formatCount(members.length, "row")}`,
      sums.length > 0 && `, ${sums.join(" and ")}`,
    );
  });
  const list = createArrayList(sortedRows, listSearchTexts, {
    columns: [
      ...columns,
      STATE_COLUMN,
      {
        title: "Cause",
        style: "prose",
        render: ({ error, message }) => (error ? describeError(error) : message && formatSentence(message)),
      },
      createButtonColumn((row) => [createRowButton?.(row)]),
    ],
    filters: {
      state: { "": "Any state", ...Object.fromEntries(groups.map(([state]) => [state, formatKeyword(state)])) },
    },
    emptyText: "The file has no rows.",
  });
  return [createBox("page-heading", createBox("totals", ...totals), createBox("buttons", ...actions)), list];
}
