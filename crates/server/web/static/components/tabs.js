// Tabs, of which only the selected one is in the document and loads data.

import { createBox, createElement, replaceChildren } from "../dom.js";

/**
 * @param {Record<string, () => import("../dom.js").Child[]>} panels The content of each tab by its label.
 * @param {string} initialLabel
 */
export function createTabs(panels, initialLabel = Object.keys(panels)[0]) {
  const panel = createElement("div", { class: "form", role: "tabpanel" });
  const selectTab = (/** @type {string} */ label) => {
    for (const tab of tabs) tab.ariaSelected = String(tab.textContent === label);
    replaceChildren(panel, ...panels[label]());
  };
  const tabs = Object.keys(panels).map((label) =>
    createElement("button", { type: "button", role: "tab", click: () => selectTab(label) }, label),
  );
  selectTab(initialLabel);
  return createBox("form", createElement("div", { role: "tablist" }, ...tabs), panel);
}
