// The labelled controls of a form, and their values.

import { getJson } from "../api.js";
import { createBox, createElement } from "../dom.js";
import { formatFirm } from "../format.js";
import { getLabel } from "../labels.js";

/**
 * @typedef {object} Field
 * @property {string} name The name in the API.
 * @property {string} [label] The default is `getLabel(name)`.
 * @property {keyof typeof INPUT_ATTRIBUTES | "lines" | "trustline"} [type]
 * @property {Record<string, string>} [choices] Values with their labels, which make it a drop-down list.
 * @property {string | boolean | null} [value]
 * @property {string} [hint]
 * @property {boolean} [isOptional]
 */

/** The filled fields of a form by name. A check box has the value "true" or "false". @typedef {Record<string, string>} Values */

const TRUSTLINE_CHOICE_COUNT = 50;
/** The bounds are those of the API, so that the browser reports a wrong value at its field. */
const INPUT_ATTRIBUTES = {
  // Thousands separators are refused, so a comma can only be the decimal separator.
  amount: {
    inputmode: "decimal",
    pattern: " *([0-9]{1,12}([.,][0-9]{1,2})?|10{12}([.,]00?)?) *",
    title: "An amount of up to one trillion without thousands separators, such as 1240.50",
  },
  checkbox: { type: "checkbox", required: false },
  // It must be ticked, and is not sent.
  confirmation: { type: "checkbox" },
  date: { type: "date", min: "1900-01-01", max: "2999-12-31" },
  hours: { type: "number", min: 0, max: 65_535 },
  new_password: { type: "password", autocomplete: "new-password", minlength: 12 },
  password: { type: "password", autocomplete: "current-password" },
  text: { type: "text" },
  time: { type: "time" },
  username: { autocomplete: "username", autocapitalize: "none", spellcheck: "false" },
  word: { autocapitalize: "none", spellcheck: "false" },
};

let fieldCount = 0;

/** @param {Record<string, string>} choices */
export function createOptions(choices) {
  return Object.entries(choices).map(([value, label]) => new Option(label, value));
}

/**
 * Returns a search box that fills `select` with the matching trustlines, followed by `otherChoices`.
 * @param {HTMLSelectElement} select
 * @param {Record<string, string>} otherChoices
 */
function createTrustlineSearch(select, otherChoices = {}) {
  const attributes = { type: "search", placeholder: "Search by name or account code", "aria-label": "Search" };
  const input = createElement("input", attributes);
  const loadChoices = async () => {
    const search = input.value;
    /** @type {import("../api.js").Page<import("#api").Trustline>} */
    const { items, next_cursor } = await getJson("/v1/trustlines", { search, limit: TRUSTLINE_CHOICE_COUNT });
    if (search !== input.value) return;
    const labels = items.map(formatFirm);
    const options = labels.map((label, index) => {
      const { id } = items[index];
      return new Option(
        labels.indexOf(label) === labels.lastIndexOf(label) ? label : `${label} (${id.slice(0, 6)})`,
        id,
      );
    });
    const prompt = items.length === 0 ? "Nothing matches" : next_cursor ? "Choose, or search for others…" : "Choose…";
    select.replaceChildren(...options, ...createOptions(otherChoices));
    if (items.length !== 1) select.prepend(new Option(prompt, "", true, true));
  };
  const showChoices = () => loadChoices().catch((error) => select.replaceChildren(new Option(error.message, "")));
  input.addEventListener("input", showChoices);
  showChoices();
  return input;
}

/** @param {Field} field */
function getInitialValue({ type, value }) {
  return String(value ?? (type === "checkbox" ? false : ""));
}

/** @param {Field} field */
function createControl(field) {
  const [{ name, type = "text", choices, isOptional }, value] = [field, getInitialValue(field)];
  const attributes = { id: `field-${++fieldCount}`, name, required: !isOptional, autocomplete: "off" };
  if (type === "trustline") return createElement("select", attributes);
  if (type === "lines") return createElement("textarea", { ...attributes, rows: 3, spellcheck: "false" }, value);
  if (choices) {
    const select = createElement("select", attributes, ...createOptions(choices));
    if (value) select.value = value;
    return select;
  }
  const checked = type === "checkbox" && value === "true";
  return createElement("input", { ...attributes, value, checked, ...INPUT_ATTRIBUTES[type] });
}

/** @param {Field[]} fields */
export function createFields(fields) {
  const createField = (/** @type {Field} */ field) => {
    const control = createControl(field);
    return createBox(
      `field ${field.type ?? ""}`,
      createElement("label", { for: control.id }, field.label ?? getLabel(field.name)),
      field.type === "trustline" && createTrustlineSearch(/** @type {HTMLSelectElement} */ (control), field.choices),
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
  const pairs = fields
    .filter(({ type }) => type !== "confirmation")
    .map(({ name, type }) => {
      const rawText = String(type === "checkbox" ? data.has(name) : (data.get(name) ?? ""));
      const text = type?.endsWith("password") ? rawText : rawText.trim();
      return [name, type === "amount" ? text.replace(",", ".") : text];
    });
  return Object.fromEntries(pairs.filter(([, text]) => text !== ""));
}

/**
 * Returns only the values that the user has changed, with null for an emptied field. Sending the others too would
 * undo a change that is queued, or that somebody made while the form was open.
 * @param {Field[]} fields
 * @param {Values} values
 * @returns {Record<string, string | null>}
 */
export function selectChanges(fields, values) {
  const changedFields = fields.filter((field) => (values[field.name] ?? "") !== getInitialValue(field));
  return Object.fromEntries(changedFields.map(({ name }) => [name, values[name] ?? null]));
}
