// The payment run: the due bills, the file for the bank, and the earlier runs.

import { canWrite, generateRequestId, getJson, sendJson } from "../api.js";
import { downloadFile } from "../components/download.js";
import {
  createActionButton,
  createForm,
  createFormButton,
  createTaskButton,
  openFormDialog,
  openInfoDialog,
} from "../components/form.js";
import {
  createAmountColumn,
  createApiLoader,
  createArrayList,
  createButtonColumn,
  createList,
  listFirmColumns,
  STATE_COLUMN,
} from "../components/list.js";
import { showToast } from "../components/toast.js";
import {
  createBox,
  createCard,
  createElement,
  createErrorMessage,
  createFigure,
  createNote,
  createPageHeading,
  replaceChildren,
} from "../dom.js";
import { formatAmount, formatCents, formatCount, formatFirm, formatTime, parseCents } from "../format.js";
import { createOwnAccountCard, createSupplierAccountsCard, formatBankDetails } from "./bank-accounts.js";

/** @import { Bill, RunPayment, RunSummary, SupplierBills } from "#api" */
/** @import { Field, Values } from "../components/fields.js" */
/**
 * @template T
 * @typedef {import("../components/list.js").Column<T>} Column
 */

const DEFAULT_DUE_DAYS = 7;
const MS_PER_DAY = 86_400_000;
/** A supplier with more bills shows them only on request. */
const MAX_SHOWN_BILLS = 3;
/** @type {Field} */
const FORMAT_FIELD = { name: "format", label: "File", choices: { xml: "ISO 20022 pain.001", csv: "CSV" } };

/** @param {number} offsetDays */
const formatDay = (offsetDays) => new Date(Date.now() + offsetDays * MS_PER_DAY).toISOString().slice(0, 10);

/** @param {string[]} amounts */
const sumCents = (amounts) => amounts.reduce((sum, amount) => sum + parseCents(amount), 0n);

/** @param {Bill[]} bills */
const sumLeftOut = (bills) => sumCents(bills.flatMap(({ left_out }) => left_out.map(({ amount }) => amount)));

/** @param {Bill} bill */
function createBillLine({ number, due_date, total, set_off, amount, left_out }) {
  const setOff = set_off === "0.00" ? "" : `, set off ${formatAmount(set_off)}`;
  const causes = left_out.map((part) =>
    createBox("omission", `Left out ${formatAmount(part.amount)}: ${part.message}.`),
  );
  return createBox(
    "",
    `${number}, due ${due_date}: ${formatAmount(total)}${setOff}, pay ${formatAmount(amount)}`,
    ...causes,
  );
}

/** @param {SupplierBills} supplier */
function createBillLines({ bills }) {
  if (bills.length <= MAX_SHOWN_BILLS) return createBox("", ...bills.map(createBillLine));
  const summary = createElement("summary", {}, formatCount(bills.length, "bill"));
  const details = createElement("details", {}, summary);
  details.addEventListener("toggle", () => details.append(...bills.map(createBillLine)), { once: true });
  return details;
}

/**
 * @param {SupplierBills[]} suppliers
 * @param {Column<SupplierBills>[]} otherColumns
 */
function createSupplierList(suppliers, ...otherColumns) {
  const items = suppliers.map((item) => ({ ...item, bills_shown: sumLeftOut(item.bills) > 0n ? "left_out" : "" }));
  return createArrayList(items, (item) => [formatFirm(item), ...item.bills.map(({ number }) => number)], {
    columns: [
      ...listFirmColumns(),
      { title: "Bills", style: "prose", render: createBillLines },
      {
        title: "Account",
        style: "prose",
        render: ({ bank_details, warning }) =>
          createBox("", formatBankDetails(bank_details), warning && createBox("omission", `Warning: ${warning}.`)),
      },
      {
        title: "Left out",
        style: "number",
        render: ({ bills }) => sumLeftOut(bills) > 0n && formatCents(sumLeftOut(bills)),
      },
      createAmountColumn("Pay", "amount"),
      ...otherColumns,
    ],
    emptyText: "No bill is due by that day.",
    filters: { bills_shown: { "": "All suppliers", left_out: "With bills left out" } },
  });
}

/**
 * @param {string} label
 * @param {SupplierBills[]} suppliers
 */
function createFigures(label, suppliers) {
  const bills = suppliers.flatMap((supplier) => supplier.bills);
  const paidCount = suppliers.filter(({ amount }) => amount !== "0.00").length;
  return createBox(
    "figures",
    createFigure(label, formatCents(sumCents(bills.map(({ amount }) => amount))), formatCount(paidCount, "supplier")),
    createFigure("Set off", formatCents(sumCents(bills.map(({ set_off }) => set_off))), "Of these bills"),
    createFigure("Left out", formatCents(sumLeftOut(bills)), "Each with its cause below"),
  );
}

/** @type {(id: string, format: string) => Promise<void>} */
const downloadRun = (id, format) => downloadFile("GET", `/v1/payment-runs/${id}/file`, { format });

/**
 * Downloads the file of an earlier run, and asks first if one of its payments is outdated.
 * @param {string} id
 * @param {string} format
 */
async function downloadEarlierRun(id, format) {
  /** @type {import("#api").PaymentRun} */
  const { payments } = await getJson(`/v1/payment-runs/${id}`);
  const firms = payments.filter(({ is_outdated }) => is_outdated).map(formatFirm);
  if (firms.length === 0) return downloadRun(id, format);
  const content = {
    title: `Run ${id} is outdated`,
    note: `The bills or the account of ${firms.join(", ")} have changed. If your bank has not got this file, cancel the run and start a new one.`,
    fields: /** @type {Field[]} */ ([{ name: "unsent", type: "confirmation", label: "I will not send this copy" }]),
    submitLabel: "Download a copy",
  };
  openFormDialog(content, () => downloadRun(id, format));
}

/**
 * Returns the preview, whose amounts bound the run. It is not refreshed, so that they stay the ones that the user has read.
 * @param {string} due_by
 * @param {SupplierBills[]} suppliers
 * @param {(...children: import("../dom.js").Child[]) => void} show
 */
function listPreviewNodes(due_by, suppliers, show) {
  /** @type {Set<string>} */
  const skippedIds = new Set();
  const listSelected = () => suppliers.filter(({ trustline_id }) => !skippedIds.has(trustline_id));
  const figures = createBox("", createFigures("To pay", suppliers));
  const createSwitch = (/** @type {SupplierBills} */ { trustline_id, peer_name }) => {
    const change = () => {
      if (!skippedIds.delete(trustline_id)) skippedIds.add(trustline_id);
      figures.replaceChildren(createFigures("To pay", listSelected()));
    };
    const checked = !skippedIds.has(trustline_id);
    return createElement("input", { type: "checkbox", "aria-label": `Include ${peer_name}`, checked, change });
  };
  const request_id = generateRequestId();
  const makeRun = async (/** @type {Values} */ { execution_date, format }) => {
    const selection = listSelected().map(({ trustline_id, amount, bills, bank_details }) => ({
      trustline_id,
      max_amount: amount,
      bills: Object.fromEntries(bills.map((bill) => [bill.number, bill.amount])),
      bank_details,
    }));
    /** @type {import("#api").RunResult} */
    const result = await sendJson("POST", "/v1/payment-runs", {
      due_by,
      execution_date,
      suppliers: selection,
      request_id,
    });
    const text = result.run
      ? `Run ${result.run.id} pays ${formatAmount(result.run.total)}. Send its file to your bank once.`
      : "Nothing was announced, so there is no file.";
    const hasBills = result.suppliers.length > 0;
    show(
      createElement("p", { role: "status" }, text),
      hasBills && createFigures("In the file", result.suppliers),
      hasBills && createSupplierList(result.suppliers),
    );
    if (result.run) await downloadRun(result.run.id, format).catch((error) => showToast("failed", error.message));
  };
  const content = {
    title: "Make the payment run",
    note: "The set-offs on these bills become final, and each payment is announced to its supplier. The file has only the payments that the suppliers' nodes have saved.",
    fields: /** @type {Field[]} */ ([
      { name: "execution_date", label: "Pay on", type: "date", value: formatDay(0) },
      FORMAT_FIELD,
    ]),
    submitLabel: "Announce and download",
  };
  return [
    figures,
    suppliers.length > 0 && createBox("buttons", createFormButton("Pay these bills", content, makeRun)),
    createSupplierList(suppliers, ...(canWrite() ? [{ title: "Include", render: createSwitch }] : [])),
  ];
}

/** Returns the card, and a function that replaces its content by a current preview. */
function createDueBillsCard() {
  const output = createBox("form", createBox("empty", "Loading…"));
  const show = (/** @type {import("../dom.js").Child[]} */ ...children) => replaceChildren(output, ...children);
  let [due_by, loadCount] = [formatDay(DEFAULT_DUE_DAYS), 0];
  const loadPreview = async () => {
    const loadIndex = ++loadCount;
    /** @type {import("#api").RunPreview} */
    const { suppliers } = await getJson("/v1/due-bills", { due_by });
    if (loadIndex === loadCount) show(...listPreviewNodes(due_by, suppliers, show));
  };
  const reloadPreview = () => {
    show(createBox("empty", "Loading…"));
    loadPreview().catch((error) => show(createErrorMessage(error)));
  };
  const form = createForm([{ name: "due_by", type: "date", value: due_by }], "Show bills", loadPreview);
  form.addEventListener("input", ({ target }) => {
    due_by = /** @type {HTMLInputElement} */ (target).value;
    loadCount++;
    show(createBox("empty", "Press “Show bills” for this day."));
  });
  reloadPreview();
  return { card: createCard("Due bills", createBox("inline-form", form), output), reloadPreview };
}

/**
 * @param {string} id
 * @param {() => void} onCancellation
 * @param {string} [reference] One payment, in place of all.
 */
function createCancelButton(id, onCancellation, reference) {
  const otherPayments =
    " Its other payments stay announced, so cancel the whole run if your bank has not got the file.";
  const content = {
    title: reference ? `Cancel payment ${reference}` : `Cancel run ${id}`,
    note: `Its bills can then be set off, or paid by another run. The file of this run must not be sent any more.${reference ? otherPayments : ""}`,
    fields: /** @type {Field[]} */ ([
      { name: "unsent", type: "confirmation", label: "The bank has not paid this, and will not" },
    ]),
    submitLabel: "Release the bills",
  };
  return createFormButton(reference ? "Cancel payment" : "Cancel run", content, async () => {
    await sendJson("POST", `/v1/payment-runs/${id}/cancel`, { references: reference && [reference] });
    showToast(
      "withdrawn",
      `${reference ?? id} is cancelled. Its bills are free once the supplier's node has saved that.`,
    );
    onCancellation();
    for (const dialog of document.querySelectorAll("dialog")) dialog.close();
  });
}

/**
 * @param {string} id
 * @param {() => void} onCancellation
 */
async function showPayments(id, onCancellation) {
  /** @type {import("#api").PaymentRun} */
  const { payments } = await getJson(`/v1/payment-runs/${id}`);
  /** @type {Column<RunPayment>[]} */
  const columns = [
    { title: "Firm", render: formatFirm },
    { title: "Reference", render: ({ reference }) => reference },
    STATE_COLUMN,
    createAmountColumn("Amount", "amount"),
    createButtonColumn(({ state, reference }) => [
      state === "announced" && createCancelButton(id, onCancellation, reference),
    ]),
  ];
  const list = createArrayList(payments, (item) => [formatFirm(item), item.reference], {
    columns,
    emptyText: "It has no payments.",
  });
  openInfoDialog(`Run ${id}`, [list]);
}

/** @type {(onCancellation: () => void) => Column<RunSummary>[]} */
const listRunColumns = (onCancellation) => [
  { title: "Run", style: "nowrap", render: ({ id }) => id },
  { title: "Made", render: ({ created_at }) => formatTime(created_at) },
  {
    title: "File",
    render: ({ state, is_downloaded }) =>
      state === "ready" && (is_downloaded ? "Downloaded" : createBox("omission", "Not downloaded")),
  },
  STATE_COLUMN,
  createAmountColumn("Total", "total"),
  createButtonColumn(({ id, state, payment_count }) => [
    ...["xml", "csv"].map(
      (format) => state === "ready" && createActionButton(format.toUpperCase(), () => downloadEarlierRun(id, format)),
    ),
    payment_count > 0 && state !== "archived" && createTaskButton("Payments", () => showPayments(id, onCancellation)),
    !["cancelled", "archived"].includes(state) && createCancelButton(id, onCancellation),
  ]),
];

export function createPaymentRunView() {
  const { card, reloadPreview } = createDueBillsCard();
  const runs = createList({
    load: createApiLoader("/v1/payment-runs"),
    columns: listRunColumns(reloadPreview),
    hasToolbar: false,
  });
  return [
    createPageHeading("Payment run"),
    card,
    createCard(
      "Earlier runs",
      createNote("A run stays ready after the bank has paid it. Send each file only once."),
      runs,
    ),
    createSupplierAccountsCard(reloadPreview),
    createOwnAccountCard(),
  ];
}
