// Tables with search, filters and pages.

import { getJson } from "../api.js";
import { createBadge, createBox, createButton, createElement } from "../dom.js";
import { formatAmount, formatCurrencySuffix, formatFirm, formatKeyword } from "../format.js";
import { createOptions } from "./fields.js";
import { createLiveRegion, refreshRegions } from "./live-region.js";

/**
 * @template T
 * @typedef {object} Column
 * @property {string} title
 * @property {(item: T) => import("../dom.js").Child} render
 * @property {"number" | "nowrap" | "prose" | "actions"} [style]
 */

/**
 * @template T
 * @typedef {object} ListOptions
 * @property {(query: import("../api.js").Query) => Promise<import("../api.js").Page<T>>} load
 * @property {Column<T>[]} columns
 * @property {string} [emptyText] Without it, the card of an empty list is hidden.
 * @property {Record<string, Record<string, string>>} [filters] For each query parameter, its values with their labels.
 * @property {boolean} [hasToolbar] False leaves out the search and the filters.
 */

const PAGE_SIZE = 20;
const STALE_NOTE = "Some trustlines have not caught up since the node started, so entries may be missing.";

/**
 * Returns a loader of the pages of an API list.
 * @param {string} path
 * @param {import("../api.js").Query} fixedQuery
 */
export function createApiLoader(path, fixedQuery = {}) {
  return (/** @type {import("../api.js").Query} */ query) => getJson(path, { ...query, ...fixedQuery });
}

/**
 * Returns a list that searches, filters and pages `items` in the browser. A filter names a property.
 * @template {object} T
 * @param {T[]} items
 * @param {(item: T) => unknown[]} listSearchTexts
 * @param {Omit<ListOptions<NoInfer<T>>, "load">} options
 */
export function createArrayList(items, listSearchTexts, options) {
  const load = async (/** @type {import("../api.js").Query} */ { search, cursor, limit, ...filters }) => {
    const isMatch = (/** @type {T} */ item) =>
      Object.entries(filters).every(([name, value]) => !value || Reflect.get(item, name) === value) &&
      (!search || listSearchTexts(item).join(" ").toLowerCase().includes(String(search).toLowerCase()));
    const matches = items.filter(isMatch);
    const start = Number(cursor ?? 0);
    const end = start + Number(limit);
    return { items: matches.slice(start, end), next_cursor: end < matches.length ? String(end) : null };
  };
  return createList({ load, ...options });
}

/** @param {{trustline_id: string, peer_name: string, account_code?: string | null}} firm */
export function createTrustlineLink(firm) {
  return createElement("a", { href: `#/trustlines/${firm.trustline_id}` }, formatFirm(firm));
}

/**
 * Returns the column that names the firm, unless the list shows only the trustline `trustlineId`.
 * @param {string} [trustlineId]
 */
export function listFirmColumns(trustlineId) {
  return trustlineId ? [] : [{ title: "Firm", render: createTrustlineLink }];
}

/** @type {Column<{state: string}>} */
export const STATE_COLUMN = { title: "State", render: ({ state }) => createBadge(state) };

/**
 * @template {string} Name
 * @param {string} title
 * @param {Name} name The property that has the amount.
 * @returns {Column<Partial<Record<Name | "currency", string | null>>>}
 */
export function createAmountColumn(title, name) {
  return {
    title,
    style: "number",
    render: ({ [name]: amount, currency }) => amount && formatAmount(amount) + formatCurrencySuffix(currency),
  };
}

/**
 * @template T
 * @param {(item: T) => import("../dom.js").Child[]} listButtons
 * @returns {Column<T>}
 */
export function createButtonColumn(listButtons) {
  return { title: "", style: "actions", render: (item) => createBox("buttons", ...listButtons(item)) };
}

/**
 * @template T
 * @param {Column<T>[]} columns
 * @param {T[]} items
 */
function createTable(columns, items) {
  const headers = columns.map(({ title, style }) => createElement("th", { class: style }, title));
  const createRow = (/** @type {T} */ item) =>
    createElement(
      "tr",
      { "data-record": JSON.stringify(item) },
      ...columns.map(({ title, style, render }) =>
        createElement("td", { class: style, "data-title": title }, render(item)),
      ),
    );
  const head = createElement("thead", {}, createElement("tr", {}, ...headers));
  return createElement("table", {}, head, createElement("tbody", {}, ...items.map(createRow)));
}

/**
 * @template T
 * @param {ListOptions<T>} options
 */
export function createList({ load, columns, emptyText, filters = {}, hasToolbar = true }) {
  /** The cursor of each page after the first, up to the shown one. @type {string[]} */
  let cursors = [];
  /** @param {string[]} newCursors */
  const showPage = (newCursors) => {
    cursors = newCursors;
    refreshRegions([region]);
  };
  const toolbar = createElement(
    "form",
    { class: "toolbar", input: () => showPage([]), submit: (event) => event.preventDefault() },
    createElement("input", { type: "search", name: "search", placeholder: "Search", "aria-label": "Search" }),
    ...Object.entries(filters).map(([name, labels]) =>
      createElement("select", { name, "aria-label": formatKeyword(name) }, ...createOptions(labels)),
    ),
  );
  const region = createLiveRegion(
    async () => {
      const query = /** @type {Record<string, string>} */ (Object.fromEntries(new FormData(toolbar)));
      const firstCursors = cursors;
      // A later page that has lost its last item gives way to the one before it.
      for (let pageCursors = cursors; ; pageCursors = pageCursors.slice(0, -1)) {
        const page = await load({ ...query, limit: PAGE_SIZE, cursor: pageCursors.at(-1) });
        if (page.items.length === 0 && pageCursors.length > 0) continue;
        if (cursors === firstCursors) cursors = pageCursors;
        return { ...page, pageCursors, isSearch: query.search !== "" };
      }
    },
    ({ items, next_cursor, stale_trustline_count, pageCursors, isSearch }) => [
      Boolean(stale_trustline_count) && createBox("muted", STALE_NOTE),
      items.length > 0 ? createTable(columns, items) : createBox("empty", isSearch ? "Nothing matches." : emptyText),
      createBox(
        "pager",
        pageCursors.length > 0 && createButton("Previous", () => showPage(pageCursors.slice(0, -1))),
        (pageCursors.length > 0 || next_cursor) && `Page ${pageCursors.length + 1}`,
        next_cursor && createButton("Next", () => showPage([...pageCursors, next_cursor])),
      ),
    ],
  );
  return createBox(emptyText ? "list" : "list optional", hasToolbar && toolbar, region);
}
