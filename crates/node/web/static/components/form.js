// Forms, the dialogs that hold them, and the notices that report their results.

import { getJson } from "../api.js";
import { createBox, createButton, createElement, createErrorMessage } from "../dom.js";
import { createBadge } from "./list.js";
import { refreshRegions } from "./live-region.js";

/**
 * @typedef {object} Field
 * @property {string} name
 * @property {string} label
 * @property {"text" | "amount" | "date" | "password" | "lines" | "trustline"} [type]
 * @property {Record<string, string>} [choices] Values with their labels, which make it a drop-down list.
 * @property {string} [value]
 * @property {string} [hint]
 * @property {boolean} [isOptional]
 */

/** The filled fields of a form by name. @typedef {Record<string, string>} Values */

const NOTICE_DURATION_MS = 8000;
const MAX_NOTICE_COUNT = 3;
const TRUSTLINE_CHOICE_COUNT = 20;
/** Thousands separators are refused, so a comma can only be the decimal separator. */
const AMOUNT_ATTRIBUTES = {
  inputmode: "decimal",
  pattern: " *[0-9]+([.,][0-9]{1,2})? *",
  title: "An amount without thousands separators, such as 1240.50",
};

let fieldCount = 0;

/**
 * Returns a search box that fills `select` with the matching trustlines.
 * @param {HTMLSelectElement} select
 */
function createTrustlineSearch(select) {
  const input = createElement("input", { type: "search", placeholder: "Search by name", "aria-label": "Search" });
  const loadChoices = async () => {
    const search = input.value;
    /** @type {import("../types.js").Page<import("../types.js").Trustline>} */
    const { items } = await getJson("/v1/trustlines", { search, limit: TRUSTLINE_CHOICE_COUNT });
    if (search !== input.value) return;
    const prompt = items.length === 1 ? [] : [new Option(items.length > 0 ? "Choose…" : "Nothing matches", "")];
    select.replaceChildren(...prompt, ...items.map(({ id, peer_name }) => new Option(peer_name || id, id)));
  };
  const showChoices = () => loadChoices().catch((error) => select.replaceChildren(new Option(error.message, "")));
  input.addEventListener("input", showChoices);
  showChoices();
  return input;
}

/** @param {Field} field */
function createControl({ name, type = "text", choices, value, isOptional }) {
  const attributes = { id: `field-${++fieldCount}`, name, required: !isOptional, autocomplete: "off" };
  if (choices || type === "trustline") {
    const options = Object.entries(choices ?? {}).map(([choice, label]) => new Option(label, choice));
    return createElement("select", attributes, ...options);
  }
  if (type === "lines") return createElement("textarea", { ...attributes, rows: 3 }, value);
  return createElement("input", { ...attributes, value, ...(type === "amount" ? AMOUNT_ATTRIBUTES : { type }) });
}

/** @param {Field[]} fields */
export function createFields(fields) {
  const createField = (/** @type {Field} */ field) => {
    const control = createControl(field);
    return createBox(
      field.type === "lines" || field.type === "trustline" ? "field wide" : "field",
      createElement("label", { for: control.id }, field.label),
      field.type === "trustline" && createTrustlineSearch(/** @type {HTMLSelectElement} */ (control)),
      control,
      field.hint && createBox("muted", field.hint),
    );
  };
  return createBox("fields", ...fields.map(createField));
}

/**
 * @param {HTMLFormElement} form
 * @param {Field[]} fields
 * @returns {Values}
 */
export function readValues(form, fields) {
  const data = new FormData(form);
  const pairs = fields.map(({ name, type }) => {
    const text = String(data.get(name) ?? "").trim();
    return [name, type === "amount" ? text.replace(",", ".") : text];
  });
  return Object.fromEntries(pairs.filter(([, text]) => text !== ""));
}

/**
 * Returns a form that keeps its values and shows the error if `submit` throws.
 * @param {Field[]} fields
 * @param {string} submitLabel
 * @param {(values: Values) => Promise<unknown>} submit
 * @param {Node[]} otherButtons
 */
export function createForm(fields, submitLabel, submit, ...otherButtons) {
  const button = createElement("button", { class: "primary" }, submitLabel);
  const buttons = createBox("buttons", ...otherButtons, button);
  const form = createElement("form", { class: "form" }, fields.length > 0 && createFields(fields), buttons);
  form.addEventListener("submit", async (event) => {
    event.preventDefault();
    form.querySelector(".error")?.remove();
    button.disabled = true;
    await submit(readValues(form, fields)).catch((error) => buttons.before(createErrorMessage(error)));
    button.disabled = false;
  });
  return form;
}

/**
 * @param {string} title
 * @param {import("../dom.js").Child[]} children
 */
export function openDialog(title, ...children) {
  const dialog = createElement("dialog", { "aria-label": title });
  dialog.addEventListener("close", () => dialog.remove());
  dialog.append(createElement("h2", {}, title), createBox("form", ...children));
  document.body.append(dialog);
  dialog.showModal();
  return dialog;
}

/**
 * Opens a form that closes, and refreshes the page, when `submit` succeeds.
 * @param {{title: string, note: string, fields: Field[], submitLabel: string}} content
 * @param {(values: Values) => Promise<unknown>} submit
 */
export function openFormDialog({ title, note, fields, submitLabel }, submit) {
  const submitAndClose = async (/** @type {Values} */ values) => {
    await submit(values);
    dialog.close();
    refreshRegions();
  };
  const cancelButton = createButton("Cancel", () => dialog.close());
  const form = createForm(fields, submitLabel, submitAndClose, cancelButton);
  const dialog = openDialog(title, createElement("p", { class: "muted" }, note), form);
}

/**
 * @param {"saved" | "queued" | "failed"} state
 * @param {string} text
 */
export function showNotice(state, text) {
  const notices = /** @type {HTMLElement} */ (document.getElementById("notices"));
  const notice = createBox("notice", createBadge(state), createElement("p", {}, text));
  notices.replaceChildren(...[...notices.children, notice].slice(-MAX_NOTICE_COUNT));
  setTimeout(() => notice.remove(), NOTICE_DURATION_MS);
}

/**
 * Returns a button that runs `action` at once, then refreshes the page or reports the error.
 * @param {string} label
 * @param {() => Promise<unknown>} action
 */
export function createActionButton(label, action) {
  const button = createButton(label, async () => {
    button.disabled = true;
    await action().catch((error) => showNotice("failed", error.message));
    await refreshRegions();
    button.disabled = false;
  });
  return button;
}

/**
 * @param {string} subject What was sent, such as "Invoice 17".
 * @param {import("../types.js").Receipt} receipt
 */
export function showReceipt(subject, { state }) {
  const text = state === "saved" ? "is recorded at both firms." : "is not saved yet. It waits for the other firm.";
  showNotice(state, `${subject} ${text}`);
}
