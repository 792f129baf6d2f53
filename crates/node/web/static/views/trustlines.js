// The lists of trustlines and invitations.

import { openAcceptDialog, openInviteDialog, showInvitation } from "../actions/invitations.js";
import { sendRequest, uploadFile } from "../api.js";
import { createActionButton } from "../components/form.js";
import {
  createApiLoader,
  createArrayLoader,
  createBadge,
  createList,
  createTrustlineLink,
} from "../components/list.js";
import { refreshRegions } from "../components/live-region.js";
import { createBox, createButton, createCard, createElement, createErrorMessage, createPageHeading } from "../dom.js";
import { formatAmount, formatCents, formatTime, parseCents } from "../format.js";

/** @import { Column } from "../components/list.js" */
/** @import { AccountResult, Invitation, Page, Trustline } from "../types.js" */

/** @param {Trustline} trustline */
export function createTrustlineBadge({ open, connected, peer_name }) {
  if (!open) return createBadge(peer_name ? "closed" : "queued");
  return createBadge(connected ? "online" : "offline");
}

/** @param {bigint} cents */
const formatIfPositive = (cents) => cents > 0n && formatCents(cents);

/** @type {Column<Trustline>[]} */
const TRUSTLINE_COLUMNS = [
  { title: "Firm", render: ({ id, peer_name }) => createTrustlineLink({ trustline_id: id, peer_name }) },
  { title: "Account code", render: ({ account_code }) => account_code },
  { title: "Owes you", style: "number", render: ({ balance }) => formatIfPositive(parseCents(balance)) },
  { title: "You owe", style: "number", render: ({ balance }) => formatIfPositive(-parseCents(balance)) },
  { title: "Their limit", style: "number", render: ({ receivable_limit }) => formatAmount(receivable_limit) },
  { title: "Your limit", style: "number", render: ({ payable_limit }) => formatAmount(payable_limit) },
  { title: "Cleared", style: "number", render: ({ cleared }) => formatAmount(cleared) },
  { title: "State", render: createTrustlineBadge },
];

/** @type {Column<Invitation>[]} */
const INVITATION_COLUMNS = [
  { title: "Note", render: ({ label }) => label },
  { title: "Account code", render: ({ account_code }) => account_code },
  { title: "Their limit", style: "number", render: ({ granted_limit }) => formatAmount(granted_limit) },
  { title: "Your limit", style: "number", render: ({ accepted_limit }) => formatAmount(accepted_limit) },
  { title: "Expires", render: ({ expires_at }) => formatTime(expires_at) },
  { title: "State", render: ({ state }) => createBadge(state) },
  {
    title: "",
    style: "actions",
    render: ({ id, state }) =>
      state === "open" && createActionButton("Revoke", () => sendRequest("DELETE", `/v1/invitations/${id}`, {})),
  },
];

/** @type {Column<AccountResult>[]} */
const ACCOUNT_COLUMNS = [
  { title: "Account code", render: ({ account_code }) => account_code },
  { title: "Name", render: ({ name }) => name },
  { title: "Result", render: ({ result }) => createBadge(result) },
  { title: "Cause", style: "prose", render: ({ message }) => message },
  {
    title: "",
    style: "actions",
    render: ({ invitation }) => invitation && createButton("Show invitation", () => showInvitation(invitation)),
  },
];

function createAccountsCard() {
  const input = createElement("input", { type: "file", "aria-label": "Accounts file" });
  const result = createBox("form");
  const upload = async () => {
    const file = input.files?.[0];
    if (!file) throw new Error("Choose a file first.");
    /** @type {Page<AccountResult>} */
    const { items } = await uploadFile("/v1/accounts/import", {}, file);
    const load = createArrayLoader(items, ({ account_code, name }) => `${account_code} ${name}`);
    await refreshRegions();
    return createList({ load, columns: ACCOUNT_COLUMNS, emptyText: "The file has no rows." });
  };
  const note =
    "A CSV file with the columns account_code, granted_limit and accepted_limit. " +
    "A known code gets the limits, and any other an invitation.";
  const button = createButton("Apply", async () => result.replaceChildren(await upload().catch(createErrorMessage)));
  return createCard("Many firms at once", createBox("muted", note), createBox("buttons", input, button), result);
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
      createButton("Accept an invitation", openAcceptDialog),
      createButton("Invite a firm", openInviteDialog, "primary"),
    ),
    createCard("Firms", trustlines),
    createCard("Invitations", createList({ load: createApiLoader("/v1/invitations"), columns: INVITATION_COLUMNS })),
    createAccountsCard(),
  ];
}
