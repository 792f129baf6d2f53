// The connector, which imports the open items of the accounting program and books the set-offs in it.

import { getJson, sendJson, sendRequest } from "../../api.js";
import { createOwnerActionButton, createOwnerFormButton, openFormDialog } from "../../components/form.js";
import { createLiveRegion } from "../../components/live-region.js";
import { createBox, createCard, createElement, createErrorMessage, createFacts, createNote } from "../../dom.js";
import { formatTime } from "../../format.js";
import { formatSentence } from "../../labels.js";
import { listTableFields } from "./options.js";

/** @import { Field, Values } from "../../components/fields.js" */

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
const REMOVAL_FIELDS = [{ name: "confirm", label: "Also if the books cannot be read", type: "checkbox" }];

/** @type {Field[]} */
const TRYTON_FIELDS = [
  { name: "url", label: "Server and database", type: "word", hint: "Such as https://books.example/bakery" },
  { name: "user", type: "word", hint: "It has one company, and the group Accounting." },
  { name: "password", type: "password" },
  { name: "clearing_account", hint: "Its code." },
  { name: "journal", hint: "The code of a general journal." },
];

/** @type {Field[]} */
const XERO_FIELDS = [
  {
    name: "redirect_url",
    label: "Address after the sign-in",
    type: "word",
    hint: "The sign-in ends at a page that does not load. Copy its address within 5 minutes.",
  },
  { name: "clearing_account", hint: "The code of a bank account that exists only in your books." },
  { name: "organisation", hint: "Only if the app is connected to several.", isOptional: true },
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
 * Returns the content and the action of the form that connects a program.
 * @param {string} title
 * @param {string} kind The program's name in the API.
 * @param {Field[]} fields
 * @param {Values} [otherSettings]
 * @returns {Parameters<typeof openFormDialog>}
 */
function buildSetupForm(title, kind, fields, otherSettings) {
  const note = "Your books become the source of what customers owe, and get each day's set-offs.";
  return [
    { title, note, fields: [...fields, ...ATTESTATION_FIELDS], submitLabel: "Connect" },
    ({ posting_delay_days, collected_customers, exports_are_booked, ...settings }) =>
      sendJson("PUT", PATH, {
        program: { [kind]: { ...settings, ...otherSettings } },
        posting_delay_days: Number(posting_delay_days),
        collected_customers,
        exports_are_booked: exports_are_booked === "true",
      }),
  ];
}

/** @type {(title: string, kind: string, fields: Field[]) => import("../../dom.js").Child} */
const createSetupButton = (title, kind, fields) => createOwnerFormButton(title, ...buildSetupForm(title, kind, fields));

function createXeroButton() {
  const title = "Connect Xero";
  const note = "Create a mobile or desktop app at developer.xero.com, with the redirect URI http://localhost/sinbrook.";
  /** @type {Field[]} */
  const fields = [{ name: "client_id", label: "Client id", type: "word" }];
  return createOwnerFormButton(title, { title, note, fields, submitLabel: "Continue" }, async ({ client_id }) => {
    /** @type {import("#api").XeroAuthorization} */
    const { url, code_verifier } = await sendJson("POST", `${PATH}/xero-authorization`, { client_id });
    const [content, submit] = buildSetupForm(title, "xero", XERO_FIELDS, { client_id, code_verifier });
    const details = createElement("a", { href: url, target: "_blank", rel: "noreferrer" }, "Sign in to Xero");
    openFormDialog({ ...content, details }, submit);
  });
}

/** @param {import("#api").ConnectorStatus} status */
function renderStatus({ program, last_run_at, last_success_at, posted_through, error, waiting_for, ...status }) {
  const removal = {
    title: "Remove connector",
    note: "This deletes its credentials too.",
    submitLabel: "Remove",
    fields: REMOVAL_FIELDS,
  };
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
      : createNote("A connector imports your open items and books your set-offs at least every hour."),
    error && createErrorMessage(formatSentence(error)),
    ...status.warnings.map((warning) => createNote(formatSentence(warning))),
    createBox(
      "buttons",
      program && createRunButton("Run now", false),
      status.needs_confirmation && createRunButton("Import anyway", true),
      createSetupButton("Connect Tryton", "tryton", TRYTON_FIELDS),
      createXeroButton(),
      createSetupButton("Watch a directory", "directory", DIRECTORY_FIELDS),
      program &&
        createOwnerFormButton(removal.title, removal, ({ confirm }) => sendRequest("DELETE", PATH, { confirm })),
    ),
  ];
}

export function createConnectorPanel() {
  const region = createLiveRegion(() => getJson(PATH), renderStatus);
  return [createCard("Accounting program", region)];
}
