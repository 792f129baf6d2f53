// Parts of the page that load their data again after an action and on a timer.

import { createBox, createElement, createErrorMessage, getButtonIdentity, replaceChildren } from "../dom.js";
import { formatAge } from "../format.js";

/** @import { Child } from "../dom.js" */

/** @type {WeakMap<Element, () => Promise<void>>} */
const refreshers = new WeakMap();

/**
 * Replaces the content of `region`, and keeps the keyboard focus on the same button of the same record.
 * @param {Element} region
 * @param {Child[]} children
 */
function replaceContent(region, children) {
  const focusedIdentity = getButtonIdentity(region.querySelector("button:focus"));
  replaceChildren(region, ...children);
  const buttons = [...region.querySelectorAll("button")];
  buttons.find((button) => getButtonIdentity(button) === focusedIdentity)?.focus({ preventScroll: true });
}

/**
 * Returns an element that shows `render(await load())`. Unchanged data keeps its nodes, and so the text selection.
 * @template T
 * @param {() => Promise<T>} load
 * @param {(data: T) => Child[]} render
 */
export function createLiveRegion(load, render) {
  const region = createBox("live-region", createBox("empty", "Loading…"));
  let shownJson = "";
  let startedCount = 0;
  let shownIndex = 0;
  const refresh = async () => {
    const index = ++startedCount;
    const result = await load().then(
      (data) => ({ json: JSON.stringify(data), createNodes: () => render(data) }),
      (error) => ({ json: String(error), createNodes: () => [createErrorMessage(error)] }),
    );
    if (index < shownIndex) return;
    shownIndex = index;
    if (result.json !== shownJson) replaceContent(region, result.createNodes());
    shownJson = result.json;
  };
  refreshers.set(region, refresh);
  refresh();
  return region;
}

/** @param {string} since RFC 3339. Returns the time since then, which grows even while its region's data is unchanged. */
export function createAge(since) {
  return createElement("time", { class: "age", datetime: since }, formatAge(since));
}

/** @param {Iterable<Element>} regions By default, all on the page. */
export async function refreshRegions(regions = document.querySelectorAll(".live-region")) {
  for (const age of document.querySelectorAll(".age")) age.textContent = formatAge(age.getAttribute("datetime") ?? "");
  await Promise.all([...regions].map((region) => refreshers.get(region)?.()));
}
