// One trustline: its balance, terms, connection, documents and statements.

import { createDocumentButton } from "../actions/documents.js";
import { createApproveKeyButton, createBlockButton } from "../actions/keys.js";
import {
  createAccountCodeButton,
  createAddressButton,
  createCloseOrReopenButton,
  createConsentButton,
  createFinalizeButton,
  createLimitsButton,
  createSetOffTermsButton,
  createWriteOffButton,
  describeSetOffTerms,
} from "../actions/trustlines.js";
import { getJson } from "../api.js";
import { createLiveRegion } from "../components/live-region.js";
import {
  createBadge,
  createBox,
  createCard,
  createElement,
  createFacts,
  createFigure,
  createPageHeading,
} from "../dom.js";
import {
  formatAmount,
  formatAwaitedAmount,
  formatFirm,
  formatOptionalAmount,
  formatProvisionalAmount,
  formatTime,
} from "../format.js";
import { formatSentence, getLabel } from "../labels.js";
import { listAccountCards } from "./debt-accounts.js";
import { createDocumentsCard } from "./documents.js";
import { createHoldsCard } from "./holds.js";
import { createOutboxCards } from "./outbox.js";
import { createTrustlineReports } from "./reports.js";
import { createNoticesCard } from "./set-offs.js";
import { listTransferCards } from "./transfers.js";
import { describeClearingState, listTrustlineBadges } from "./trustlines.js";

/** @import { Trustline, TrustlineSide } from "#api" */

/** @param {Trustline} trustline */
function createFigures(trustline) {
  const { receivable, payable, written_off, cleared, receivable_limit, payable_limit, own, peer } = trustline;
  const [receivableNote, payableNote] = /** @type {const} */ (["receivable", "payable"]).map(
    (name) =>
      formatProvisionalAmount(trustline[`${name}_provisional`]) +
      formatAwaitedAmount(trustline[`${name}_awaiting_peer`]),
  );
  const [hasPayable, isWrittenOff] = [payable !== "0.00" || payableNote !== "", written_off !== "0.00"];
  const describeTerms = (/** @type {string} */ ownSetting, /** @type {string} */ peerSetting) =>
    `You set ${formatAmount(ownSetting)}, they set ${formatAmount(peerSetting)}`;
  return createBox(
    "figures",
    (receivable !== "0.00" || !(hasPayable || isWrittenOff)) &&
      createFigure("Owes you", formatAmount(receivable), `${formatAmount(peer.held)} held${receivableNote}`),
    isWrittenOff && createFigure("Written off", formatAmount(written_off), `Still in the balance${receivableNote}`),
    hasPayable && createFigure("You owe", formatAmount(payable), `${formatAmount(own.held)} held${payableNote}`),
    createFigure(
      getLabel("granted_limit"),
      formatAmount(receivable_limit),
      describeTerms(own.granted_limit, peer.accepted_limit),
    ),
    createFigure(
      getLabel("accepted_limit"),
      formatAmount(payable_limit),
      describeTerms(own.accepted_limit, peer.granted_limit),
    ),
    createFigure("Set off in loops", formatAmount(cleared), "In both directions, so far"),
  );
}

/** @param {Trustline} trustline */
function createProvisionalLine(trustline) {
  const { provisional, cut_off, block, write_off } = trustline;
  const subject = `${formatAmount(provisional.replace("-", ""))} of ${provisional.startsWith("-") ? "your" : "their"} debt`;
  const end = cut_off ? `A better loop may replace that until ${formatTime(cut_off)}.` : "";
  const text = `${subject} is set off. ${block || write_off ? "Your reports show that as final." : end}`;
  return createBox(
    "buttons muted",
    createBadge("provisional"),
    createElement("span", {}, text),
    createFinalizeButton(trustline),
  );
}

/** @param {Trustline} trustline */
function renderSummary(trustline) {
  const { id, peer_name, account_code, synced, entry_count, open } = trustline;
  const subject = { trustline_id: id, peer_name, account_code };
  const agreement = synced
    ? `Agrees with the other side through entry ${entry_count.toLocaleString()}`
    : "The other side may have newer entries";
  const kinds = /** @type {const} */ (["credit_note", "announcement", "payment", "dispute", "receivable_hold"]);
  return [
    createPageHeading(
      formatFirm(trustline),
      createLimitsButton(id),
      createAccountCodeButton(trustline),
      createCloseOrReopenButton(trustline),
    ),
    createBox("buttons muted", ...listTrustlineBadges(trustline), agreement),
    createFigures(trustline),
    createBox(
      "buttons muted",
      "Clearing",
      createBadge(trustline.clearing.state, describeClearingState(trustline)),
      createElement("span", {}, trustline.clearing.message),
    ),
    trustline.provisional !== "0.00" && createProvisionalLine(trustline),
    createBox(
      "buttons",
      open && createDocumentButton("invoice", subject),
      ...kinds.map((kind) => createDocumentButton(kind, subject)),
    ),
  ];
}

/** @param {Trustline} trustline */
function createSetOffTermsCard(trustline) {
  const { id, clearing, reserved, set_off, own, peer } = trustline;
  const describeSide = (/** @type {TrustlineSide} */ side) =>
    `${describeSetOffTerms(side.set_off, side.corrections)}. ${side.consent ? `Consent recorded on ${formatTime(side.consent.accepted_at)}` : "No consent recorded"}`;
  const debtor = trustline.balance.startsWith("-") ? own : peer;
  const facts = createFacts({
    "In force": describeSetOffTerms(set_off, trustline.corrections),
    Yours: describeSide(own),
    Theirs: describeSide(peer),
    "Can be set off now": formatAmount(clearing.amount),
    "Not yet": formatOptionalAmount(debtor.immature),
    "Under way": formatOptionalAmount(reserved),
    "Awaiting an absent firm": formatOptionalAmount(trustline.unlocked),
  });
  return createCard(
    "Set-off terms",
    facts,
    createBox("buttons", createSetOffTermsButton(id), !own.consent && createConsentButton(trustline)),
  );
}

/** @param {Trustline} trustline */
function createFirmCard(trustline) {
  const { connection, peer, violation, write_off, block } = trustline;
  const state = { direct: "Direct", relayed: `Through the relay ${connection.relay_address}`, disconnected: "None" }[
    connection.state
  ];
  const isAbsent = connection.state === "disconnected";
  const facts = createFacts({
    "Registration number": peer.registration_number,
    "Postal address": peer.postal_address,
    Connection: `${state} since ${formatTime(connection.since)}`,
    Cause: connection.message && formatSentence(connection.message),
    Problem: violation && formatSentence(violation),
    Key: trustline.peer_signing_key,
    "Key blocked": block && [formatTime(block.blocked_at), block.note].filter(Boolean).join(": "),
    "Written off": write_off && [formatTime(write_off.written_off_at), write_off.note].filter(Boolean).join(": "),
  });
  const buttons = [
    isAbsent && createAddressButton(trustline),
    (isAbsent || write_off) && createWriteOffButton(trustline),
    createBlockButton(trustline),
    createApproveKeyButton(trustline),
  ];
  return createCard("Firm and connection", facts, createBox("buttons", ...buttons));
}

/** @param {string} id */
export function createTrustlineView(id) {
  /** @type {() => Promise<Trustline>} */
  const load = () => getJson(`/v1/trustlines/${id}`);
  return [
    createLiveRegion(load, renderSummary),
    createLiveRegion(load, listAccountCards),
    ...createOutboxCards(id),
    ...listTransferCards(id),
    createHoldsCard(id),
    createDocumentsCard(id),
    createLiveRegion(load, (trustline) => [
      createBox("columns", createSetOffTermsCard(trustline), createFirmCard(trustline)),
    ]),
    createNoticesCard(id),
    createTrustlineReports(id),
  ];
}
