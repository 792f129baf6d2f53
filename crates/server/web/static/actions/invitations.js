// Dialogs that open trustlines.

import { generateRequestId, getAccess, getJson, isOwner, sendJson } from "../api.js";
import {
  createOwnerActionButton,
  createOwnerFormButton,
  createTaskButton,
  openFormDialog,
  openInfoDialog,
} from "../components/form.js";
import { showToast } from "../components/toast.js";
import { createElement, createNote } from "../dom.js";
import {
  ACCOUNT_CODE_FIELD,
  createConsentFacts,
  listLimitFields,
  listSetOffFields,
  parseSetOffValues,
} from "./trustlines.js";

/** @import { AcceptReceipt, Clearing, InvitationItem, InvitationPreview } from "#api" */
/** @import { Field } from "../components/fields.js" */

const PENDING_INVITATION_KEY = "invitation";

/** @param {string} text */
export function createCopyButton(text) {
  const button = createTaskButton("Copy", async () => {
    await navigator.clipboard.writeText(text);
    button.textContent = "Copied";
  });
  // Only loopback and HTTPS pages may use the clipboard.
  return isSecureContext && button;
}

/** @param {string} invitation Returns what to send. A hosted firm's link also works for a firm without a node. */
export function formatInvitation(invitation) {
  const { public_url } = getAccess();
  return public_url ? `${public_url}/#join=${invitation}` : invitation;
}

/**
 * @param {string} invitation
 * @param {string | null | undefined} firmName
 */
function showInvitation(invitation, firmName) {
  const text = createElement("textarea", { readonly: true, rows: 7, "aria-label": "Invitation" }, invitation);
  const note = createNote("Send it by email. It works once, for whoever has it, until it expires.");
  openInfoDialog(
    firmName ? `Invitation for ${firmName}` : "Your invitation",
    [note, text],
    createCopyButton(invitation),
  );
  text.select();
}

async function openInviteDialog() {
  /** @type {Clearing} */
  const { set_off_clause, default_set_off } = await getJson("/v1/clearing");
  /** @type {Field[]} */
  const fields = [
    { name: "label", label: "Their name", hint: "Optional. Only you see it.", isOptional: true },
    ACCOUNT_CODE_FIELD,
    ...listLimitFields({}),
    { name: "peer_address", hint: "Needed only if other firms cannot reach your node.", isOptional: true },
    ...listSetOffFields(default_set_off),
  ];
  const note = "The other firm sees your name and these terms before it accepts.";
  const details = createNote(set_off_clause);
  const request_id = generateRequestId();
  openFormDialog(
    { title: "Invite a firm", note, details, fields, submitLabel: "Create invitation" },
    async (values) => {
      const request = { ...parseSetOffValues(values), request_id };
      /** @type {InvitationItem} */
      const { invitation, label, account_code } = await sendJson("POST", "/v1/invitations", request);
      showInvitation(formatInvitation(String(invitation)), label ?? account_code);
    },
  );
}

export function createInviteButton() {
  return createOwnerActionButton("Invite a firm", openInviteDialog, "primary");
}

/**
 * @param {string} invitation
 * @param {InvitationPreview} preview
 */
function openTermsDialog(invitation, preview) {
  const { peer_name, peer_key, currency, has_trustline } = preview;
  const offer = has_trustline
    ? "You have a trustline with this firm, which keeps its terms. Accepting only connects the two nodes again."
    : `It offers these limits in ${currency}, which you may lower.`;
  const content = {
    title: `Invitation from ${peer_name}`,
    note: `${offer} Its first key is ${peer_key}, which identifies it even if it has replaced that key.`,
    details: has_trustline ? undefined : createConsentFacts(preview.set_off, preview.set_off_clause),
    fields: [...(has_trustline ? [] : listLimitFields(preview)), ACCOUNT_CODE_FIELD],
    submitLabel: "Accept",
  };
  openFormDialog(content, async (values) => {
    /** @type {AcceptReceipt} */
    const { state } = await sendJson("POST", "/v1/invitations/accept", { invitation, ...values });
    if (state === "accepted")
      showToast("saved", `The trustline with ${peer_name} is ${has_trustline ? "unchanged" : "open"}.`);
    else showToast("queued", `The trustline opens when ${peer_name} connects.`);
    if (location.hash === "#/setup") location.replace("#/trustlines");
  });
}

/** @param {string} invitation */
async function previewInvitation(invitation) {
  openTermsDialog(invitation, await sendJson("POST", "/v1/invitations/preview", { invitation }));
}

/** @param {string} invitation One that came in a link, and waits until an owner has signed in and set the firm up. */
export function setPendingInvitation(invitation) {
  sessionStorage.setItem(PENDING_INVITATION_KEY, invitation);
}

export function openPendingInvitation() {
  const invitation = sessionStorage.getItem(PENDING_INVITATION_KEY);
  if (invitation === null || !isOwner()) return;
  sessionStorage.removeItem(PENDING_INVITATION_KEY);
  previewInvitation(invitation).catch((error) => showToast("failed", error.message));
}

export function createAcceptButton() {
  /** @type {Field[]} */
  const fields = [{ name: "invitation", type: "lines" }];
  const note = "Paste the invitation that you received. You see the firm and its terms next.";
  const content = { title: "Accept an invitation", note, fields, submitLabel: "Continue" };
  return createOwnerFormButton(content.title, content, ({ invitation }) => previewInvitation(invitation));
}
