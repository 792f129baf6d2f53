// Statements, the journal export and the backup.

import { downloadFile } from "../api.js";
import { createForm } from "../components/form.js";
import { createBox, createCard, createPageHeading } from "../dom.js";

/** @import { Field } from "../components/form.js" */

/** @type {Field[]} */
const PERIOD_FIELDS = [
  { name: "from", label: "From", type: "date", isOptional: true },
  { name: "to", label: "To", type: "date", isOptional: true },
  {
    name: "allow_stale",
    label: "Trustlines that have not caught up",
    choices: { "": "Stop with an error", true: "Include as last known" },
    isOptional: true,
  },
];

/** @type {Field} */
const FORMAT_FIELD = {
  name: "format",
  label: "Format",
  choices: { html: "Printable HTML", csv: "CSV", json: "JSON, with signatures" },
};

/**
 * @param {{title: string, note: string, path: string, fileStem: string}} report
 * @param {Field[]} fields
 * @param {import("../api.js").Query} fixedQuery
 */
function createReportCard({ title, note, path, fileStem }, fields, fixedQuery = {}) {
  const form = createForm(fields, "Download", (values) => {
    const name = [fileStem, values.from, values.to].filter(Boolean).join("_");
    return downloadFile("GET", path, { ...values, ...fixedQuery }, `${name}.${values.format ?? "journal"}`);
  });
  return createCard(title, createBox("muted", note), form);
}

/** @param {string} [trustline_id] Without it, the form asks for the trustline. */
export function createCounterpartyStatementCard(trustline_id) {
  const report = {
    title: "Counterparty statement",
    note: "From the opening to the closing balance with one firm, which gets the same figures.",
    path: "/v1/statements/counterparty",
    fileStem: "statement",
  };
  const fields = [...PERIOD_FIELDS, FORMAT_FIELD];
  return trustline_id
    ? createReportCard(report, fields, { trustline_id })
    : createReportCard(report, [{ name: "trustline_id", label: "Trustline", type: "trustline" }, ...fields]);
}

export function createReportsView() {
  const setOffs = {
    title: "Set-off statement",
    note: "Each set-off of the period, with the invoices that it paid on both sides.",
    path: "/v1/statements/set-offs",
    fileStem: "set-offs",
  };
  const journal = {
    title: "Journal export",
    note: "Every booking of the period by day, in the format of hledger.",
    path: "/v1/journal",
    fileStem: "sinbrook",
  };
  const backupCard = createCard(
    "Backup",
    createBox("muted", "One file with the ledger and your private key. Keep it as safe as a bank password."),
    createForm([], "Download backup", () =>
      downloadFile("POST", "/v1/backup", {}, `sinbrook_${new Date().toISOString().slice(0, 10)}.backup`),
    ),
  );
  return [
    createPageHeading("Reports"),
    createBox(
      "columns",
      createReportCard(setOffs, [...PERIOD_FIELDS, FORMAT_FIELD]),
      createCounterpartyStatementCard(),
      createReportCard(journal, PERIOD_FIELDS),
      backupCard,
    ),
  ];
}
