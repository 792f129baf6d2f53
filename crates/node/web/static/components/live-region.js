// Parts of the page that load their data again after an action and on a timer.

import { createBox, createErrorMessage } from "../dom.js";

/** @type {WeakMap<Element, () => Promise<void>>} */
const refreshers = new WeakMap();

/**
 * Returns an element that shows `render(await load())`. Unchanged data keeps its nodes, and so focus and selection.
 * @template T
 * @param {() => Promise<T>} load
 * @param {(data: T) => (Node | false)[]} render
 */
export function createLiveRegion(load, render) {
  const region = createBox("live-region", createBox("empty", "Loading…"));
  let shownJson = "";
  let startedCount = 0;
  let shownIndex = 0;
  const refresh = async () => {
    const index = ++startedCount;
    const result = await load().then(
      (data) => ({ json: JSON.stringify(data), createNodes: () => render(data).filter((node) => node !== false) }),
      (error) => ({ json: String(error), createNodes: () => [createErrorMessage(error)] }),
    );
    if (index < shownIndex) return;
    shownIndex = index;
    if (result.json !== shownJson) region.replaceChildren(...result.createNodes());
    shownJson = result.json;
  };
  refreshers.set(region, refresh);
  refresh();
  return region;
}

/** @param {Iterable<Element>} regions By default, all on the page. */
export async function refreshRegions(regions = document.querySelectorAll(".live-region")) {
  await Promise.all([...regions].map((region) => refreshers.get(region)?.()));
}
