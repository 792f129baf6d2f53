// One trustline: its balance, limits, documents and statement.

import { createDocumentButton } from "../actions/documents.js";
import { createAccountCodeButton, createCloseButton, createLimitsButton } from "../actions/trustlines.js";
import { getJson } from "../api.js";
import { createLiveRegion } from "../components/live-region.js";
import { createBox, createFigure, createPageHeading } from "../dom.js";
import { formatAmount, formatCents, parseCents } from "../format.js";
import { createHoldsCard } from "./holds.js";
import { createInvoiceCards } from "./invoices.js";
import { createCounterpartyStatementCard } from "./reports.js";
import { createTrustlineBadge } from "./trustlines.js";

/** @import { Trustline } from "../types.js" */

/** @param {Trustline} trustline */
function createFigures({ balance, cleared, receivable_limit, payable_limit, own, peer }) {
  const cents = parseCents(balance);
  const describeTerms = (/** @type {string} */ ownSetting, /** @type {string} */ peerSetting) =>
    `You set ${formatAmount(ownSetting)}, they set ${formatAmount(peerSetting)}`;
  return createBox(
    "figures",
    cents < 0n
      ? createFigure("You owe", formatCents(-cents), `${formatAmount(own.held)} held`)
      : createFigure("Owes you", formatCents(cents), `${formatAmount(peer.held)} held`),
    createFigure("Their limit", formatAmount(receivable_limit), describeTerms(own.granted_limit, peer.accepted_limit)),
    createFigure("Your limit", formatAmount(payable_limit), describeTerms(own.accepted_limit, peer.granted_limit)),
    createFigure("Cleared", formatAmount(cleared), "Set off so far"),
  );
}

/** @param {Trustline} trustline */
function renderSummary(trustline) {
  const { id, peer_name, account_code, synced, entry_count, open } = trustline;
  const subject = { trustline_id: id, peer_name };
  const agreement = synced
    ? `Agrees with the other side through entry ${entry_count.toLocaleString()}`
    : "The other side may have newer entries";
  const kinds = /** @type {const} */ (["credit_note", "announcement", "payment", "dispute"]);
  return [
    createPageHeading(
      peer_name || "Not connected yet",
      createLimitsButton(id),
      createAccountCodeButton(trustline),
      trustline.own.open && createCloseButton(trustline),
    ),
    createBox("buttons muted", createTrustlineBadge(trustline), account_code && `${account_code} · `, agreement),
    createFigures(trustline),
    createBox(
      "buttons",
      open && createDocumentButton("invoice", subject),
      ...kinds.map((kind) => createDocumentButton(kind, subject)),
    ),
  ];
}

/** @param {string} id */
export function createTrustlineView(id) {
  return [
    createLiveRegion(() => getJson(`/v1/trustlines/${id}`), renderSummary),
    createHoldsCard(id),
    ...createInvoiceCards(id),
    createCounterpartyStatementCard(id),
  ];
}
