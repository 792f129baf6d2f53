// Announced payments, disputes and suppliers' holds: the amounts that are out of clearing.

import { createConfirmButton, createDocumentButton, createReleaseButton } from "../actions/documents.js";
import { createAmountColumn, createButtonColumn, createList, listFirmColumns } from "../components/list.js";
import { createBadge, createCard, createPageHeading } from "../dom.js";
import { formatTime } from "../format.js";
import { createLoaderWithQueued, createOutboxCards, listQueuedMarks } from "./outbox.js";
import { createPostedThroughButton, listTransferCards } from "./transfers.js";

/** @import { ListedHold, QueuedDocument } from "#api" */
/** @typedef {import("./outbox.js").WithQueued<ListedHold>} Hold */

/** @type {(hold: ListedHold, document: QueuedDocument) => boolean} */
function isHoldAffected({ number, is_own }, document) {
  return is_own ? document.kind === "release" && document.number === number : document.announcement === number;
}

export const loadHolds = createLoaderWithQueued("/v1/holds", isHoldAffected);

/** @param {Hold} hold */
export function listHoldButtons(hold) {
  if (hold.queued.length > 0) return listQueuedMarks(hold.queued);
  return [hold.is_own ? createReleaseButton(hold) : hold.reason === "payment" && createConfirmButton(hold)];
}

/** @param {string} [trustline_id] Shows only this trustline's holds, and hides the card while it has none. */
export function createHoldsCard(trustline_id) {
  /** @type {import("../components/list.js").Column<Hold>[]} */
  const columns = [
    ...listFirmColumns(trustline_id),
    { title: "Reference", render: ({ number }) => number },
    {
      title: "Reason",
      render: ({ reason, is_own, direction }) =>
        is_own === (direction === "receivable") ? createBadge("held", "Supplier's hold") : createBadge(reason),
    },
    { title: "Held by", render: ({ is_own }) => (is_own ? "You" : "Them") },
    { title: "Invoices", render: ({ invoices }) => invoices.join(", ") },
    { title: "Since", render: ({ booked_at }) => formatTime(booked_at) },
    createAmountColumn("Amount", "amount"),
    createButtonColumn(listHoldButtons),
  ];
  const emptyText = trustline_id ? undefined : "No payment, dispute or hold is open.";
  const list = createList({ load: (query) => loadHolds({ ...query, trustline_id }), columns, emptyText });
  return createCard("Payments under way, disputes and holds", list);
}

export function createHoldsView() {
  const buttons = /** @type {const} */ (["announcement", "dispute", "receivable_hold"]).map((kind) =>
    createDocumentButton(kind),
  );
  return [
    createPageHeading("Holds", ...buttons, createPostedThroughButton()),
    ...createOutboxCards(),
    ...listTransferCards(),
    createHoldsCard(),
  ];
}
