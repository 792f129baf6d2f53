// The lists of trustlines and invitations.

import { createAcceptButton, createCopyButton, createInviteButton, formatInvitation } from "../actions/invitations.js";
import { createReplaceKeyButton } from "../actions/keys.js";
import { getJson, isOwner, sendRequest } from "../api.js";
import { createOwnerActionButton, createWriteButton } from "../components/form.js";
import {
  createAmountColumn,
  createApiLoader,
  createButtonColumn,
  createList,
  createTrustlineLink,
  STATE_COLUMN,
} from "../components/list.js";
import { createAge, createLiveRegion } from "../components/live-region.js";
import { createBadge, createBox, createCard, createElement, createNote, createPageHeading } from "../dom.js";
import { formatCount, formatOptionalAmount, formatTime } from "../format.js";
import { getLabel } from "../labels.js";
import { loadRecovery, renderRecovery } from "./recovery.js";

/** @import { OwnAddresses, OwnKeys, InvitationItem, Trustline } from "#api" */
/** @import { Column } from "../components/list.js" */

const CLOSED_LABELS = { this_firm: "Closed by you", other_firm: "Closed by them", both_firms: "Closed by both" };

/** @type {Record<Trustline["clearing"]["state"], string>} */
const CLEARING_LABELS = {
  written_off: "Excluded",
  key_blocked: "Excluded",
  hold_queued: "Waits for your hold",
  set_off_disabled: "No set-offs",
  clearing_off: "Off",
  outside_hours: "Outside your hours",
  peer_offline: "Waits for them",
  other_currency: "Other currency",
  other_version: "Other version",
  peer_paused: "Paused by them",
  no_debt: "No debt",
  not_due: "Not before",
  not_clearable: "Not clearable",
  held: "Held",
  waiting_for_link: "Waits for other firms",
  in_progress: "In progress",
  next_batch: "Next batch",
  no_cycle: "No cycle found",
};

/** @param {Trustline} trustline */
export function describeClearingState({ clearing: { state, until } }) {
  return CLEARING_LABELS[state] + (until ? `${state === "no_cycle" ? "; next batch" : ""} ${formatTime(until)}` : "");
}

/** @param {Trustline} trustline */
export function listTrustlineBadges({ open, connection, closed_by, write_off, block }) {
  const connectionBadges = {
    direct: () => createBadge("online"),
    relayed: () => createBadge("online", "Online by relay"),
    disconnected: () =>
      connection.cause === "key_refused"
        ? createBadge("blocked_key", "Your key is refused")
        : createBadge("offline", createElement("span", {}, "Offline for ", createAge(connection.since))),
  };
  return [
    !open && (closed_by ? createBadge("closed", CLOSED_LABELS[closed_by]) : createBadge("queued")),
    block && createBadge("blocked_key"),
    write_off ? createBadge("written_off") : connectionBadges[connection.state](),
  ];
}

/** @type {Column<Trustline>[]} */
const TRUSTLINE_COLUMNS = [
  { title: "Firm", render: ({ id, peer_name }) => createTrustlineLink({ trustline_id: id, peer_name }) },
  { title: "Account code", render: ({ account_code }) => account_code },
  { title: "Owes you", style: "number", render: ({ receivable }) => formatOptionalAmount(receivable) },
  { title: "You owe", style: "number", render: ({ payable }) => formatOptionalAmount(payable) },
  createAmountColumn(getLabel("granted_limit"), "receivable_limit"),
  createAmountColumn(getLabel("accepted_limit"), "payable_limit"),
  {
    title: "Provisional",
    style: "number",
    render: ({ provisional }) => formatOptionalAmount(provisional.replace("-", "")),
  },
  { title: "Clearing", render: describeClearingState },
  { title: "State", render: (trustline) => createBox("badges", ...listTrustlineBadges(trustline)) },
];

/** @type {Column<InvitationItem>[]} */
const INVITATION_COLUMNS = [
  { title: "Name", render: ({ label, peer_name }) => peer_name ?? label },
  { title: "Account code", render: ({ account_code }) => account_code },
  createAmountColumn(getLabel("granted_limit"), "granted_limit"),
  createAmountColumn(getLabel("accepted_limit"), "accepted_limit"),
  { title: "Expires", render: ({ expires_at }) => formatTime(expires_at) },
  STATE_COLUMN,
  { title: "Note", style: "prose", render: ({ message }) => message },
  createButtonColumn(({ id, state, received, invitation }) => [
    invitation && createCopyButton(formatInvitation(invitation)),
    (state === "open" || received) &&
      createOwnerActionButton(received ? "Remove" : "Revoke", () => sendRequest("DELETE", `/v1/invitations/${id}`)),
  ]),
];

/** @param {OwnAddresses} reachability */
function renderAddresses({ addresses, relay, relayed_count }) {
  const note =
    addresses.length > 0
      ? "Your invitations carry these addresses."
      : "None. Other firms cannot reach your node until one of your trading partners relays for it. Until then, accept their invitations, or give their address when you invite.";
  return [
    createNote(
      note,
      relay && ` Your node relays ${formatCount(relayed_count, "connection")} for its trading partners.`,
    ),
    ...addresses.map((address) => createBox("buttons", createElement("code", {}, address), createCopyButton(address))),
  ];
}

/** @param {OwnKeys} keys */
function renderKey(keys) {
  const isReplaced = keys.signing_key !== keys.public_key;
  return [
    isReplaced && createNote("Give this key to each trading partner in person or by telephone, who must approve it."),
    createBox(
      "buttons",
      createElement("code", {}, keys.signing_key),
      createCopyButton(keys.signing_key),
      createReplaceKeyButton(keys),
    ),
    isReplaced &&
      createNote(`Your invitations show your first key, which still identifies your firm: ${keys.public_key}`),
  ];
}

export function createTrustlinesView() {
  const trustlines = createList({
    load: createApiLoader("/v1/trustlines"),
    columns: TRUSTLINE_COLUMNS,
    filters: { order: { exposure: "Largest balance first", added: "Oldest first" } },
    emptyText: "No trustlines yet. Invite a firm, or accept an invitation.",
  });
  return [
    createPageHeading(
      "Trustlines",
      isOwner() && createWriteButton("Many firms from a file", () => location.assign("#/import/firms")),
      createAcceptButton(),
      createInviteButton(),
    ),
    createCard("Firms", trustlines),
    createCard(
      "Invitations",
      createList({
        load: createApiLoader("/v1/invitations", { include_text: isOwner() }),
        columns: INVITATION_COLUMNS,
      }),
    ),
    createCard(
      "Your addresses",
      createLiveRegion(() => getJson("/v1/addresses"), renderAddresses),
    ),
    createCard(
      "Your key",
      createLiveRegion(() => getJson("/v1/key"), renderKey),
    ),
    createCard("Recovery", createLiveRegion(loadRecovery, renderRecovery)),
  ];
}
