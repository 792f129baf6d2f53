// The bank transfers that need a decision.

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
import { translateMessage } from "../labels.js";

/** @import { OpenTransfer, Resolution } from "#api" */

/** The label of each resolution, and its consequence. @type {Record<Resolution, [string, string]>} */
const RESOLUTIONS = {
  duplicate: [
    "Same money",
    "No second payment is recorded, and its hold ends. Any part that exceeds that money stays open.",
  ],
  returned: ["Returned", "If the payment is recorded already, an invoice restores the debt."],
  dismiss: ["Dismiss", "It changes no debt, and its hold ends."],
};

/** @type {(id: string, resolution: Resolution) => Promise<void>} */
async function resolveTransfer(id, resolution) {
  /** @type {import("#api").Receipt} */
  const { state, message } = await sendJson("POST", `/v1/transfers/${id}/resolution`, { resolution });
  showToast(state, message ?? "The transfer is resolved.");
}

/** @param {OpenTransfer} transfer */
function listTransferButtons({ named_invoices, ...transfer }) {
  const { id, trustline_id, peer_name, is_from_peer, resolutions, message, invoices, ...values } = transfer;
  const subject = is_from_peer || invoices.length > 0 ? { trustline_id, peer_name } : {};
  // An amount in another currency is no default for a payment.
  const initialValues = {
    ...values,
    amount: values.currency ? undefined : values.amount,
    invoices: named_invoices.join("\n"),
  };
  return [
    !values.amount.startsWith("-") && createDocumentButton("payment", subject, { initialValues, transfer: id }),
    ...resolutions.map((resolution) => {
      const [title, consequence] = RESOLUTIONS[resolution];
      const content = { title, note: `${translateMessage(message)} ${consequence}`, submitLabel: "Confirm" };
      return createFormButton(title, content, () => resolveTransfer(id, resolution));
    }),
  ];
}

/** @param {string} [trustline_id] Shows only this trustline's transfers. The card is hidden while there are none. */
export function createTransfersCard(trustline_id) {
  /** @type {import("../components/list.js").Column<OpenTransfer>[]} */
  const columns = [
    ...listFirmColumns(trustline_id),
    { title: "Value date", style: "nowrap", render: ({ value_date }) => value_date },
    { title: "Reference", render: ({ reference }) => reference },
    createAmountColumn("Amount", "amount"),
    { title: "Cause", style: "prose", render: ({ message }) => translateMessage(message) },
    createButtonColumn(listTransferButtons),
  ];
  return createCard(
    "Bank transfers to decide",
    createList({ load: createApiLoader("/v1/transfers", { trustline_id }), columns }),
  );
}
