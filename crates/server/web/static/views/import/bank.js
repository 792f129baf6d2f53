// Imports bank statements.

import { uploadFile } from "../../api.js";
import { createForm } from "../../components/form.js";
import { createAmountColumn } from "../../components/list.js";
import { createUploadCards } from "../../components/upload.js";
import { createBox, createElement } from "../../dom.js";
import { formatCount, parseCents } from "../../format.js";
import { formatSentence } from "../../labels.js";
import { createPostForm, renderLayoutForm } from "./layout.js";
import { buildTableQuery, listTableFields } from "./options.js";
import { convertSkippedItem, FIRM_COLUMN, renderResults } from "./results.js";

/** @import { BankReport, MatchedTransaction } from "#api" */
/** @typedef {Partial<Omit<MatchedTransaction, "state" | "amount">> & {amount?: string | null, state: string}} Row */
/** @typedef {import("../../components/upload.js").UploadActions} UploadActions */

const COLUMN_MEANINGS = ["sign", "status", "reference", "counterparty", "charge", "currency", "account"];
const STATE_ORDER = ["refused", "unmatched", "queued", "new", "saved", "pending", "already_saved", "skipped"];

/** @type {import("../../components/list.js").Column<Row>[]} */
const COLUMNS = [
  { title: "Value date", style: "nowrap", render: ({ value_date }) => value_date },
  FIRM_COLUMN,
  { title: "Reference", render: ({ reference, number }) => reference || number },
  {
    title: "Pays",
    render: ({ announcement, invoices = [] }) =>
      [announcement && `Announcement ${announcement}`, ...invoices].filter(Boolean).join(", "),
  },
  createAmountColumn("Amount", "amount"),
];

/**
 * Returns the form with which the owner attests the days of a preview. The preview then shows what that books.
 * @type {(proposedDay: string, actions: UploadActions) => Node}
 */
function createDaysForm(proposedDay, { query, showPreview }) {
  /** @type {import("../../components/fields.js").Field[]} */
  const fields = [
    {
      name: "posted_through",
      label: "Complete through",
      type: "date",
      value: String(query?.posted_through ?? proposedDay),
      hint: "The files have every row of all your bank accounts up to this day, and no skipped credit is a customer's payment.",
    },
    {
      name: "from",
      type: "date",
      value: String(query?.from ?? ""),
      isOptional: true,
      hint: "Only if they start before their first row.",
    },
  ];
  return createForm(fields, "Confirm these days", async (values) => showPreview(values));
}

/** @type {import("../../components/upload.js").UploadOptions<{items: BankReport[]}>["render"]} */
function renderReports({ items: reports }, actions) {
  const layoutForm = renderLayoutForm(reports, COLUMN_MEANINGS, actions.showPreview);
  if (layoutForm) return layoutForm;
  const [items, { proposed_posted_through, warnings }] = [reports.flatMap((report) => report.items), reports[0]];
  const paymentCount = items.filter(({ effect }) => effect === "payment").length;
  const hasEffect = actions.query?.posted_through || items.some(({ effect }) => effect !== "none");
  const label = paymentCount > 0 ? `Record ${formatCount(paymentCount, "payment")}` : Boolean(hasEffect) && "Import";
  const rows = items.map((item) => (item.state === "held" ? { ...item, state: "pending" } : item));
  const skipped = reports.flatMap((report) => report.skipped.map(convertSkippedItem));
  const hasQuestions = !actions.post && items.some(({ state, transfer }) => state === "unmatched" && transfer);
  return [
    ...warnings.map((warning) => createBox("warning-message", formatSentence(warning))),
    actions.post && proposed_posted_through && createDaysForm(proposed_posted_through, actions),
    ...renderResults({
      rows: /** @type {Row[]} */ ([...rows, ...skipped]),
      stateOrder: STATE_ORDER,
      columns: COLUMNS,
      listSearchTexts: ({ counterparty, peer_name, reference }) => [counterparty, peer_name, reference],
      getCents: ({ amount }) => parseCents(amount ?? "0"),
      actions: [
        createPostForm(label, actions),
        hasQuestions && createElement("a", { href: "#/holds" }, "Decide the unmatched rows"),
      ],
    }),
  ];
}

export function createBankImport() {
  return createUploadCards({
    title: "Bank statement",
    note:
      "The camt or CSV files of all your bank accounts. If they are your source of payments, your customers' credits " +
      "are recorded. Your own payments leave clearing. You see a preview first.",
    isMultiple: true,
    fields: listTableFields(["value_date", "counterparty", "amount", "reference"]),
    upload: (files, values) => {
      const query = { ...buildTableQuery(values), file_sizes: files.map(({ size }) => size).join() };
      return uploadFile("/v1/bank-statements/batch", query, new Blob(files));
    },
    render: renderReports,
  });
}
