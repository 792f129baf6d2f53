// Dialogs that open trustlines.

import { sendJson } from "../api.js";
import { openDialog, openFormDialog, showNotice } from "../components/form.js";
import { createBox, createButton, createElement } from "../dom.js";
import { ACCOUNT_CODE_FIELD, listTermsFields } from "./trustlines.js";

/** @typedef {import("../components/form.js").Field} Field */

/** @param {string} invitation */
export function showInvitation(invitation) {
  const text = createElement("textarea", { readonly: true, rows: 7, "aria-label": "Invitation" }, invitation);
  const dialog = openDialog(
    "Send this invitation",
    createElement(
      "p",
      { class: "muted" },
      "Copy it into an email. It works once, for whoever has it, until it expires.",
    ),
    text,
    createBox(
      "buttons",
      createButton("Done", () => dialog.close(), "primary"),
    ),
  );
  text.select();
}

export function openInviteDialog() {
  /** @type {Field[]} */
  const fields = [
    ...listTermsFields({}),
    ACCOUNT_CODE_FIELD,
    { name: "label", label: "Note to yourself", isOptional: true },
    {
      name: "peer_address",
      label: "Their address",
      hint: "host:port, needed only if your node accepts no inbound connections.",
      isOptional: true,
    },
  ];
  const note = "The other firm sees your name and these limits before it accepts.";
  openFormDialog({ title: "Invite a firm", note, fields, submitLabel: "Create invitation" }, async (values) => {
    /** @type {{invitation: string}} */
    const { invitation } = await sendJson("POST", "/v1/invitations", values);
    showInvitation(invitation);
  });
}

/**
 * @param {string} invitation
 * @param {import("../types.js").InvitationPreview} preview
 */
function openTermsDialog(invitation, preview) {
  const { peer_name, peer_key, currency, replaces_terms } = preview;
  const replacement = replaces_terms ? " You have a trustline with this firm, and these limits replace its own." : "";
  const content = {
    title: `Invitation from ${peer_name}`,
    note: `It offers these limits in ${currency}, which you may lower. Its key is ${peer_key}.${replacement}`,
    fields: [...listTermsFields(preview), ACCOUNT_CODE_FIELD],
    submitLabel: "Accept",
  };
  openFormDialog(content, async (values) => {
    /** @type {{state: "accepted" | "waiting"}} */
    const { state } = await sendJson("POST", "/v1/invitations/accept", { invitation, ...values });
    if (state === "accepted") showNotice("saved", `The trustline with ${peer_name} is open.`);
    else showNotice("queued", `The trustline opens when ${peer_name} connects.`);
  });
}

export function openAcceptDialog() {
  /** @type {Field[]} */
  const fields = [{ name: "invitation", label: "Invitation", type: "lines" }];
  const note = "Paste the invitation that you received. You see the firm and its terms next.";
  openFormDialog({ title: "Accept an invitation", note, fields, submitLabel: "Continue" }, async ({ invitation }) =>
    openTermsDialog(invitation, await sendJson("POST", "/v1/invitations/preview", { invitation })),
  );
}
