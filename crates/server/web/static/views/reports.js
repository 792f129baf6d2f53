// Notices, statements, exports and the backup.

import { isOwner } from "../api.js";
import { downloadFile } from "../components/download.js";
import { createForm } from "../components/form.js";
import { createApiLoader, createList } from "../components/list.js";
import { sendWithQuestion } from "../components/question.js";
import { createBox, createCard, createNote, createPageHeading } from "../dom.js";
import { formatTime } from "../format.js";
import { createAgeingCard } from "./ageing.js";

/** @import { Field } from "../components/fields.js" */
/** @typedef {{title: string, note: string, path: string, fields: Field[]}} Report */

const ALL_FIRMS = "all";
const ASK = "ask";
const UNSIGNED_JSON = "unsigned_json";

/** A file of all firms shows one firm's invoices to another, so it is never the default. @type {Field} */
const FIRM_OR_ALL_FIELD = {
  name: "trustline_id",
  type: "trustline",
  choices: { [ALL_FIRMS]: "All firms, for your own books only" },
};
/** @type {Field[]} */
const PERIOD_FIELDS = [
  { name: "from", type: "date", hint: "The day of booking in UTC, not of issue.", isOptional: true },
  { name: "to", type: "date", hint: "The last day of booking, in UTC.", isOptional: true },
];
/** @type {Field} */
const STALE_FIELD = { name: "allow_stale", type: "checkbox" };
/** @type {Field[]} */
const STATEMENT_FIELDS = [
  ...PERIOD_FIELDS,
  {
    name: "format",
    choices: {
      html: "Printable HTML",
      csv: "CSV",
      json: "JSON with signatures",
      [UNSIGNED_JSON]: "JSON without signatures",
    },
  },
  STALE_FIELD,
];

/** @type {Report} */
const NOTICES = {
  title: "Set-off notices",
  note: "One numbered notice for each firm and day, with the invoices that it paid. The other firm gets the same.",
  path: "/v1/statements/notices",
  fields: [FIRM_OR_ALL_FIELD, ...STATEMENT_FIELDS],
};

/** @type {Report} */
const ACCOUNTING_EXPORT = {
  title: "Export to your accounts",
  note: "The notices as payments against a clearing account, in a file that your accounting program imports. Export each day only once. Each export has a number, which your next import asks for.",
  path: "/v1/notices/export",
  fields: [
    {
      name: "layout",
      label: "Program",
      choices: { xero: "Xero", quickbooks: "QuickBooks", sage: "Sage 50", odoo: "Odoo" },
    },
    { name: "clearing_account", hint: "Sage 50 needs its nominal code.", isOptional: true },
    { name: "receivable_account", hint: "Optional, for QuickBooks.", isOptional: true },
    { name: "payable_account", hint: "Optional, for QuickBooks.", isOptional: true },
    {
      name: "vendor_suffix",
      hint: "For QuickBooks, if a vendor is a customer too. Empty means “(vendor)”.",
      isOptional: true,
    },
    // Without a period, each export would repeat the payments of the earlier ones.
    ...PERIOD_FIELDS.map((field) => ({ ...field, isOptional: false })),
    {
      name: "earlier",
      choices: { [ASK]: "Stop and tell me", include: "Include them", skip: "Skip them: they are booked" },
    },
    { name: "allow_provisional", type: "checkbox" },
    STALE_FIELD,
  ],
};

/** @type {Report} */
const COUNTERPARTY_STATEMENT = {
  title: "Counterparty statement",
  note: "From the opening to the closing balance with one firm, which gets the same figures.",
  path: "/v1/statements/counterparty",
  fields: [{ name: "trustline_id", type: "trustline" }, ...STATEMENT_FIELDS],
};

/** @type {Report} */
const SET_OFF_STATEMENT = {
  title: "Set-off statement",
  note: "Each single set-off of the period, with the invoices that it paid, for an audit.",
  path: "/v1/statements/set-offs",
  fields: [FIRM_OR_ALL_FIELD, ...STATEMENT_FIELDS],
};

/** @type {Report} */
const JOURNAL = {
  title: "Journal export",
  note: "Every booking of the period by day, in the format of hledger.",
  path: "/v1/journal",
  fields: [
    ...PERIOD_FIELDS,
    { name: "allow_provisional", type: "checkbox", hint: "Also days that can get other entries." },
    STALE_FIELD,
  ],
};

/** @type {Report} */
const SIGNED_TOTAL = {
  title: "Signed total",
  note: "The debt that you cleared in the period, without any other firm's name. A circle of firms can add these files.",
  path: "/v1/cleared/signed-total",
  fields: [...PERIOD_FIELDS, STALE_FIELD],
};

/** @type {import("../components/list.js").Column<import("#api").ExportSummary>[]} */
const EXPORT_COLUMNS = [
  { title: "Number", render: ({ number }) => String(number) },
  { title: "From", style: "nowrap", render: ({ from }) => from },
  { title: "To", style: "nowrap", render: ({ to }) => to },
  { title: "Firms", render: ({ trustline_id }) => (trustline_id ? "One" : "All") },
  { title: "Exported", render: ({ exported_at }) => formatTime(exported_at) },
];

/**
 * @param {Report} report
 * @param {string} [trustlineId] Replaces the choice of a firm.
 */
function createReportCard({ title, note, path, fields }, trustlineId) {
  const shownFields = fields.filter(({ type }) => !trustlineId || type !== "trustline");
  const form = createForm(shownFields, "Download", ({ trustline_id = trustlineId, ...values }) =>
    sendWithQuestion((ask) =>
      downloadFile("GET", path, {
        ...values,
        ask,
        earlier: values.earlier !== ASK && values.earlier,
        trustline_id: trustline_id !== ALL_FIRMS && trustline_id,
        ...(values.format === UNSIGNED_JSON && { format: "json", evidence: "false" }),
      }),
    ),
  );
  return createCard(title, createNote(note), form);
}

/** @param {string} trustlineId */
export function createTrustlineReports(trustlineId) {
  return createBox(
    "columns",
    ...[COUNTERPARTY_STATEMENT, SET_OFF_STATEMENT].map((report) => createReportCard(report, trustlineId)),
  );
}

function createBackupCard() {
  const download = () =>
    downloadFile("POST", "/v1/backup", {}, `sinbrook_${new Date().toISOString().slice(0, 10)}.backup`);
  const note = createNote(
    "One encrypted file with the ledger and your private key. Restoring it needs your recovery phrase.",
  );
  return createCard("Backup", note, createForm([], "Download backup", download));
}

export function createReportsView() {
  const reports = [NOTICES, ACCOUNTING_EXPORT, COUNTERPARTY_STATEMENT, SET_OFF_STATEMENT, JOURNAL, SIGNED_TOTAL];
  const cards = reports.map((report) => createReportCard(report));
  const exports = createList({
    load: createApiLoader("/v1/set-off-exports"),
    columns: EXPORT_COLUMNS,
    hasToolbar: false,
  });
  return [
    createPageHeading("Reports"),
    createBox("columns", ...cards, isOwner() && createBackupCard()),
    createAgeingCard(),
    createCard("Earlier exports", exports),
  ];
}
