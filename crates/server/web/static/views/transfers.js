// The bank transfers that need a decision, and the other money that the balances do not have yet.

import { createDocumentButton } from "../actions/documents.js";
import { sendJson } from "../api.js";
import { createFormButton } from "../components/form.js";
import {
  createAmountColumn,
  createApiLoader,
  createButtonColumn,
  createList,
  listFirmColumns,
} from "../components/list.js";
import { showToast } from "../components/toast.js";
import { createCard } from "../dom.js";
import { formatCount } from "../format.js";
import { formatSentence } from "../labels.js";

/** @import { OpenTransfer } from "#api" */

/** @type {(id: string, request: {resolution: import("#api").Resolution}) => Promise<void>} */
async function resolveTransfer(id, request) {
  /** @type {import("#api").Receipt} */
  const { state, message } = await sendJson("POST", `/v1/transfers/${id}/resolution`, request);
  showToast(state, message ?? "The transfer is resolved.");
}

/** @param {OpenTransfer} transfer */
function listTransferButtons({ id, trustline_id, peer_name, is_from_peer, resolutions, invoices, ...transfer }) {
  const { number, value_date, currency } = transfer;
  const subject = is_from_peer || invoices.length > 0 ? { trustline_id, peer_name } : {};
  // An amount in another currency is no default.
  const amount = currency ? undefined : transfer.amount.replace("-", "");
  const initialValues = { number, value_date, amount, invoices: invoices.join("\n") };
  const cause = formatSentence(transfer.message);
  /** @type {import("../components/form.js").FormContent} */
  const returnContent = {
    title: "Return or refund",
    note: `${cause} An invoice raises the debt by this amount. Leave out the charge of your bank.`,
    fields: [{ name: "amount", type: "amount", value: amount }],
    submitLabel: "Confirm",
  };
  const dismissalNote = `${cause} It changes no debt, and what it keeps out of clearing can be set off again.`;
  return [
    resolutions.includes("record") && createDocumentButton("payment", subject, { initialValues, transfer: id }),
    resolutions.includes("returned") &&
      createFormButton("Returned", returnContent, (values) =>
        resolveTransfer(id, { resolution: "returned", ...values }),
      ),
    createFormButton("Dismiss", { title: "Dismiss", note: dismissalNote, submitLabel: "Confirm" }, () =>
      resolveTransfer(id, { resolution: "dismiss" }),
    ),
  ];
}

/** @type {(title: string, query: import("../api.js").Query & {trustline_id?: string}) => HTMLElement} */
function createListCard(title, query) {
  /** @type {import("../components/list.js").Column<OpenTransfer>[]} */
  const columns = [
    ...listFirmColumns(query.trustline_id),
    { title: "Date", style: "nowrap", render: ({ value_date }) => value_date },
    { title: "Reference", render: ({ reference, invoices, number }) => reference || invoices.join(", ") || number },
    createAmountColumn("Amount", "amount"),
    { title: "Cause", style: "prose", render: ({ message }) => formatSentence(message) },
    createButtonColumn(listTransferButtons),
  ];
  return createCard(title, createList({ load: createApiLoader("/v1/transfers", query), columns }));
}

/** @param {string} [trustline_id] Shows only this trustline's transfers. Each card is hidden while it has none. */
export function listTransferCards(trustline_id) {
  return [
    createListCard("Bank transfers to decide", { trustline_id }),
    createListCard("Pending until the source has them", { trustline_id, state: "pending" }),
  ];
}

/** Returns the button with which a firm that types its payments states that it has typed all up to a day. */
export function createPostedThroughButton() {
  /** @type {import("../components/form.js").FormContent} */
  const content = {
    title: "All payments are recorded",
    note: "Imported invoices up to this day can then be set off, and its pending bank credits end. With exports or bank statements, you give this day when you import them.",
    fields: [{ name: "day", label: "Payments and credit notes are recorded through", type: "date" }],
    submitLabel: "Confirm",
  };
  return createFormButton(content.title, content, async (values) => {
    /** @type {import("#api").PostedDay} */
    const { saved_count, queued_count, refusals } = await sendJson("PUT", "/v1/posted-through", values);
    if (refusals.length > 0) throw new Error(refusals.join("; "));
    showToast(queued_count > 0 ? "queued" : "saved", `Posted for ${formatCount(saved_count + queued_count, "firm")}.`);
  });
}
