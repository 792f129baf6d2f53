// The connector, which imports the open items of the accounting program and books the set-offs in it.

import { getJson, sendJson, sendRequest } from "../../api.js";
import { createOwnerActionButton, createOwnerFormButton } from "../../components/form.js";
import { createLiveRegion } from "../../components/live-region.js";
import { createBox, createCard, createErrorMessage, createFacts, createNote } from "../../dom.js";
import { formatTime } from "../../format.js";
import { formatSentence } from "../../labels.js";
import { listTableFields } from "./options.js";

/** @import { Field } from "../../components/fields.js" */

const PATH = "/v1/connector";

/** @type {Field[]} */
const ATTESTATION_FIELDS = [
  {
    name: "posting_delay_days",
    label: "Days until payments are booked",
    choices: Object.fromEntries(Array.from({ length: 13 }, (_, index) => [index + 1, String(index + 1)])),
    value: "3",
    hint: "You attest that each payment and credit note is in the books by then. Otherwise paid debt can be set off.",
  },
  { name: "collected_customers", hint: "Their names with commas, or all, or none.", isOptional: true },
  { name: "exports_are_booked", label: "All exports of set-offs so far are booked", type: "checkbox" },
];

/** @type {Field[]} */
const TRYTON_FIELDS = [
  { name: "url", label: "Server and database", type: "word", hint: "Such as https://books.example/bakery" },
  { name: "user", type: "word", hint: "It has one company, and the group Accounting." },
  { name: "password", type: "password" },
  { name: "clearing_account", hint: "Its code." },
  { name: "journal", hint: "The code of a general journal." },
];

/** @type {Field[]} */
const DIRECTORY_FIELDS = [
  { name: "path", type: "word", hint: "On the node's computer. It gets receivables-DAY.csv and payables-DAY.csv." },
  {
    name: "layout",
    label: "Layout of set-offs",
    choices: { xero: "Xero", quickbooks: "QuickBooks", sage: "Sage 50", odoo: "Odoo" },
  },
  { name: "clearing_account", isOptional: true },
  ...listTableFields([]).filter(({ name }) => name !== "columns"),
];

/**
 * @param {string} title
 * @param {string} kind The program's name in the API.
 * @param {Field[]} fields
 */
function createSetupButton(title, kind, fields) {
  const note = "Your books become the source of what customers owe, and get each day's set-offs.";
  const content = { title, note, fields: [...fields, ...ATTESTATION_FIELDS], submitLabel: "Connect" };
  return createOwnerFormButton(title, content, (values) => {
    const { posting_delay_days, collected_customers, exports_are_booked, ...settings } = values;
    return sendJson("PUT", PATH, {
      program: { [kind]: settings },
      posting_delay_days: Number(posting_delay_days),
      collected_customers,
      exports_are_booked: exports_are_booked === "true",
    });
  });
}

/** @param {import("#api").ConnectorStatus} status */
function renderStatus({ program, last_run_at, last_success_at, posted_through, error, waiting_for, ...status }) {
  const removal = { title: "Remove connector", note: "This deletes its password too.", submitLabel: "Remove" };
  const createRunButton = (/** @type {string} */ label, /** @type {boolean} */ confirm) =>
    createOwnerActionButton(label, () => sendRequest("POST", `${PATH}/run`, { confirm }));
  return [
    program
      ? createFacts({
          "Connected to": program,
          "Last run": last_run_at && formatTime(last_run_at),
          "Last success": last_success_at ? formatTime(last_success_at) : "Never",
          "Payments recorded up to": posted_through,
          Waiting: waiting_for,
        })
      : createNote("A connector imports your open items and books your set-offs every 15 minutes."),
    error && createErrorMessage(formatSentence(error)),
    ...status.warnings.map((warning) => createNote(formatSentence(warning))),
    createBox(
      "buttons",
      program && createRunButton("Run now", false),
      status.needs_confirmation && createRunButton("Import anyway", true),
      createSetupButton("Connect Tryton", "tryton", TRYTON_FIELDS),
      createSetupButton("Watch a directory", "directory", DIRECTORY_FIELDS),
      program && createOwnerFormButton(removal.title, removal, () => sendRequest("DELETE", PATH)),
    ),
  ];
}

export function createConnectorPanel() {
  const region = createLiveRegion(() => getJson(PATH), renderStatus);
  return [createCard("Accounting program", region)];
}
