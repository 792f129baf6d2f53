// Builds DOM nodes. Strings always become text nodes, so users' text is never parsed as markup.

import { formatKeyword } from "./format.js";

/** @typedef {"primary" | "secondary" | "link"} ButtonStyle */
/** @typedef {Node | string | null | undefined | false} Child */
/** @typedef {Record<string, string | number | boolean | undefined | ((event: Event) => unknown)>} Attributes */

/**
 * @param {Element} element
 * @param {Child[]} children
 */
export function replaceChildren(element, ...children) {
  element.replaceChildren(...children.flatMap((child) => child || []));
}

/**
 * Sets attributes and appends children. A function is a listener for the event with the attribute's name.
 * @template {Element} T
 * @param {T} element
 * @param {Attributes} attributes
 * @param {Child[]} children
 */
function fillElement(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) {
    if (typeof value === "function") element.addEventListener(name, value);
    else if (value !== undefined && value !== false) element.setAttribute(name, value === true ? "" : String(value));
  }
  replaceChildren(element, ...children);
  return element;
}

/**
 * @template {keyof HTMLElementTagNameMap} Tag
 * @param {Tag} tag
 * @param {Attributes} attributes
 * @param {Child[]} children
 */
export function createElement(tag, attributes = {}, ...children) {
  return fillElement(document.createElement(tag), attributes, children);
}

/**
 * @param {keyof SVGElementTagNameMap} tag
 * @param {Attributes} attributes
 * @param {Child[]} children
 */
export function createSvgElement(tag, attributes, ...children) {
  return fillElement(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);
}

/**
 * @param {string} className
 * @param {Child[]} children
 */
export function createBox(className, ...children) {
  return createElement("div", { class: className }, ...children);
}

/**
 * @param {string} label
 * @param {() => unknown} handleClick
 * @param {ButtonStyle} style
 */
export function createButton(label, handleClick, style = "secondary") {
  return createElement("button", { type: "button", class: style, click: handleClick }, label);
}

/**
 * @param {string} title
 * @param {Child[]} children
 */
export function createCard(title, ...children) {
  return createElement("section", { class: "card", "aria-label": title }, createElement("h2", {}, title), ...children);
}

/** @param {Parameters<typeof createCard>} cardArguments Returns a card that stands alone on the page. */
export function createNarrowCard(...cardArguments) {
  const card = createCard(...cardArguments);
  card.classList.add("narrow");
  return card;
}

/**
 * @param {string} title
 * @param {Child[]} buttons
 */
export function createPageHeading(title, ...buttons) {
  return createBox("page-heading", createElement("h1", {}, title), createBox("buttons", ...buttons));
}

/**
 * @param {string} label
 * @param {string} value
 * @param {string} note
 */
export function createFigure(label, value, note) {
  return createBox("figure", createBox("label", label), createBox("value", value), createBox("muted", note));
}

/** @param {unknown} error */
export function createErrorMessage(error) {
  return createElement("p", { class: "error", role: "alert" }, error instanceof Error ? error.message : String(error));
}

/** @param {Child[]} children */
export function createNote(...children) {
  return createElement("p", { class: "muted" }, ...children);
}

/**
 * @param {string} keyword A state, whose style is in the style sheet.
 * @param {Child} label
 */
export function createBadge(keyword, label = formatKeyword(keyword)) {
  return createElement("span", { class: `badge ${keyword}` }, label);
}

/**
 * Returns a string that is equal for two buttons if they do the same to the same record, as `data-record` has it.
 * @param {Element | null | undefined} button
 */
export function getButtonIdentity(button) {
  if (!button) return undefined;
  return [
    button.textContent,
    button.closest("[data-record]")?.getAttribute("data-record"),
    button.closest("dialog")?.ariaLabel,
  ].join();
}

/** @param {Record<string, Child>} facts Values by their label. An empty one is left out. */
export function createFacts(facts) {
  const entries = Object.entries(facts).filter(([, value]) => value);
  return createElement(
    "dl",
    {},
    ...entries.flatMap(([label, value]) => [createElement("dt", {}, label), createElement("dd", {}, value)]),
  );
}
