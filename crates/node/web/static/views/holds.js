// Announced payments and disputes: the amounts that are out of clearing.

import { createConfirmButton, createDocumentButton, createReleaseButton } from "../actions/documents.js";
import { createApiLoader, createBadge, createList, createTrustlineLink } from "../components/list.js";
import { createCard, createPageHeading } from "../dom.js";
import { formatAmount, formatTime } from "../format.js";

/** @type {import("../components/list.js").Column<import("../types.js").Hold>[]} */
const HOLD_COLUMNS = [
  { title: "Firm", render: createTrustlineLink },
  { title: "Reference", render: ({ number }) => number },
  { title: "Reason", render: ({ reason }) => createBadge(reason) },
  { title: "Held by", render: ({ direction }) => (direction === "payable" ? "You" : "Them") },
  { title: "Invoices", render: ({ invoices }) => invoices.join(", ") },
  { title: "Since", render: ({ booked_at }) => formatTime(booked_at) },
  { title: "Amount", style: "number", render: ({ amount }) => formatAmount(amount) },
  {
    title: "",
    style: "actions",
    render: (hold) =>
      hold.direction === "payable" ? createReleaseButton(hold) : hold.reason === "payment" && createConfirmButton(hold),
  },
];

/** @param {string} [trustline_id] Shows only this trustline's holds, and hides the card while it has none. */
export function createHoldsCard(trustline_id) {
  const list = createList({
    load: createApiLoader("/v1/holds", { trustline_id }),
    columns: HOLD_COLUMNS.slice(trustline_id ? 1 : 0),
    emptyText: trustline_id ? undefined : "No payment or dispute is open.",
  });
  return createCard("Payments under way and disputes", list);
}

export function createHoldsView() {
  const buttons = /** @type {const} */ (["announcement", "payment", "dispute"]).map((kind) =>
    createDocumentButton(kind),
  );
  return [createPageHeading("Holds", ...buttons), createHoldsCard()];
}
