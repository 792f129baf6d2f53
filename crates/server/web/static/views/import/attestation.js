// What the owner confirms before a file of invoices is posted: its side, its attestation and its concerns.

import { createForm } from "../../components/form.js";
import { createAmountColumn, createArrayList, createTrustlineLink } from "../../components/list.js";
import { createBadge, createBox, createElement, createNote } from "../../dom.js";
import { formatAmount } from "../../format.js";
import { describeError, formatSentence } from "../../labels.js";

/** @import { AccountChange, ExportSummary, ImportSummary } from "#api" */
/** @import { Field } from "../../components/fields.js" */
/** @import { UploadActions } from "../../components/upload.js" */

/** @param {ExportSummary} summary */
const describeExport = ({ number, to }) => `Export ${number}, which ends on ${to}`;

/**
 * Returns the form that replaces the preview while the side of a file needs confirmation.
 * @param {string} cause
 * @param {UploadActions["showPreview"]} showPreview
 */
export function renderSideForm(cause, showPreview) {
  const choices = { "": "Choose…", receivables: "What customers owe you", payables: "What you owe suppliers" };
  return [
    createBox("warning-message", `Nothing can be posted until you say what the file lists: ${cause}.`),
    createForm([{ name: "side", label: "The file lists", choices }], "Confirm side", async (values) =>
      showPreview(values),
    ),
  ];
}

/**
 * Returns the form for the next answer that a post needs, if any.
 * @param {ImportSummary} summary
 * @param {ExportSummary[]} exports
 * @param {UploadActions} actions
 */
export function createQuestionForm(
  { attestation, needs_collection_answer, concerns },
  exports,
  { showPreview, query },
) {
  /** @type {Field[]} */
  const fields = [];
  if (attestation?.is_proposal) {
    const choices = Object.fromEntries(exports.map((summary) => [summary.number, describeExport(summary)]));
    fields.push(
      {
        name: "posted_through",
        type: "date",
        value: attestation.posted_through,
        hint: "The files have all payments, credit notes and cancellations up to this day.",
      },
      {
        name: "set_offs_through",
        choices: { none: "None", ...choices },
        value: String(attestation.set_off_export?.number ?? "none"),
        hint: "The last export of set-offs that you had booked when you made the files.",
      },
    );
  }
  if (needs_collection_answer) {
    const hint = "Answer none, all, or names separated by commas. Set-offs with them are switched off.";
    fields.push({ name: "collected_customers", hint });
  }
  if (fields.length > 0) return createForm(fields, "Confirm attestation", async (values) => showPreview(values));
  if (concerns.length === 0 || query?.confirm) return null;
  const confirmation = /** @type {Field} */ ({ name: "confirm", type: "confirmation", label: "The files are right" });
  return createForm([confirmation], "Continue", async () => showPreview({ confirm: true }));
}

/** @param {ImportSummary} summary Returns its concerns, its attestation and each firm's old and new balance. */
export function renderSummary({ accounts, attestation, concerns }) {
  const hasPayables = accounts.some(({ payable_amount }) => payable_amount);
  /** @type {import("../../components/list.js").Column<AccountChange>[]} */
  const columns = [
    { title: "Firm", render: createTrustlineLink },
    createAmountColumn("Old balance", "old_balance"),
    createAmountColumn("New balance", "new_balance"),
    ...(hasPayables ? [{ title: "In your payables", render: formatPayableAmount }] : []),
    { title: "Result", render: ({ state, error }) => (error ? describeError(error) : createBadge(state)) },
  ];
  const isUnchanged = (/** @type {AccountChange} */ account) => Number(account.old_balance === account.new_balance);
  const sortedAccounts = accounts.toSorted((first, second) => isUnchanged(first) - isUnchanged(second));
  const lastExport = attestation?.set_off_export ? describeExport(attestation.set_off_export) : "None";
  return [
    ...concerns.map((concern) => createBox("warning-message", formatSentence(concern))),
    attestation?.is_proposal === false &&
      createNote(`Payments up to ${attestation.posted_through} are in the files. Booked set-offs: ${lastExport}.`),
    attestation &&
      accounts.length > 0 &&
      createElement(
        "section",
        { "aria-label": "Balances" },
        createArrayList(sortedAccounts, ({ peer_name }) => [peer_name], { columns, emptyText: "No firm matches." }),
      ),
  ];
}

/** @param {AccountChange} account */
function formatPayableAmount({ payable_amount }) {
  return payable_amount && formatAmount(payable_amount);
}
