// Builds DOM nodes. Strings always become text nodes, so users' text is never parsed as markup.

/** @typedef {Node | string | null | undefined | false} Child */
/** @typedef {Record<string, string | number | boolean | undefined | ((event: Event) => unknown)>} Attributes */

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
  element.append(...children.flatMap((child) => child || []));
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
 * @param {"primary" | "secondary"} style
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
