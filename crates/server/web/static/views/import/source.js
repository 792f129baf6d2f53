// The source of this firm's receivables, and the invoices that it keeps out of set-offs.

import { getJson, sendJson } from "../../api.js";
import { createFormButton, createOwnerFormButton } from "../../components/form.js";
import { createLiveRegion } from "../../components/live-region.js";
import { showToast } from "../../components/toast.js";
import { createBox, createCard, createNote } from "../../dom.js";

/** @type {Record<string, string>} */
const SOURCES = {
  books: "Books: complete exports of the open items",
  bank: "Bank: bank statements",
  typed: "Typed: payments and credit notes that you enter",
};

/** @param {import("#api").SourceStatus} status */
function createSourceButton({ source }) {
  const content = {
    title: "Change source",
    note:
      "Only this route lowers what your customers owe. Other news of money only keeps debt out of set-offs. " +
      "With books, nothing is set off until a complete export lists it.",
    /** @type {import("../../components/fields.js").Field[]} */
    fields: [
      { name: "source", choices: SOURCES, value: source },
      {
        name: "from",
        label: "First bank day",
        type: "date",
        hint: "Only for the bank. The balances must have all earlier payments.",
        isOptional: true,
      },
    ],
    submitLabel: "Save",
  };
  return createOwnerFormButton(content.title, content, (values) => sendJson("PUT", "/v1/source", values));
}

function createExclusionButton() {
  const content = {
    title: "Exclude or release invoices",
    note: "An excluded invoice stays in the balance and is never set off, as a factored or collected one must be.",
    /** @type {import("../../components/fields.js").Field[]} */
    fields: [
      { name: "trustline_id", type: "trustline" },
      { name: "invoices", type: "lines", hint: "One number on each line." },
      { name: "action", choices: { exclude: "Exclude from set-offs", release: "Release" } },
    ],
    submitLabel: "Send",
  };
  return createFormButton(content.title, content, async ({ trustline_id, invoices, action }) => {
    const numbers = invoices.split("\n").flatMap((line) => line.trim() || []);
    /** @type {{items: import("#api").Receipt[]}} */
    const { items } = await sendJson("POST", "/v1/exclusions", {
      trustline_id,
      invoices: numbers,
      excluded: action === "exclude",
    });
    const state = items.some((item) => item.state === "queued") ? "queued" : "saved";
    showToast(state, `${action === "exclude" ? "Exclusion" : "Release"} of ${numbers.join(", ")}`);
  });
}

export function createSourceCard() {
  const render = (/** @type {import("#api").SourceStatus} */ status) => [
    createNote(`${SOURCES[status.source]}.`, status.posted_through && ` Recorded up to ${status.posted_through}.`),
    createBox("buttons", createSourceButton(status), createExclusionButton()),
  ];
  return createCard(
    "Source of payments",
    createLiveRegion(() => getJson("/v1/source"), render),
  );
}
