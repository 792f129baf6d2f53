// Dialogs for a stolen key.

import { getAccess, recordKeyReplacement, sendJson, sendRequest, setToken, startSession, waitUntil } from "../api.js";
import { createOwnerFormButton } from "../components/form.js";
import { sendWithQuestion } from "../components/question.js";
import { showToast } from "../components/toast.js";
import { formatFirm } from "../format.js";
import { checkRepetition, NEW_PASSWORD_FIELDS } from "../views/sign-in.js";

/** @import { NewKey, OwnKeys, Trustline } from "#api" */

/** @param {string} id The trustline whose catch-up has stopped at unproven invoices. */
export function createAcceptanceButton(id) {
  const note = "They are then saved as approved, and can be set off.";
  const content = { title: "Accept the invoices of past days?", note, submitLabel: "Accept" };
  return createOwnerFormButton("Accept invoices", content, () => sendRequest("DELETE", `/v1/trustlines/${id}/block`));
}

/** @param {Trustline} trustline Returns Unblock if the other firm's key is blocked, and else Block. */
export function createBlockButton(trustline) {
  const path = `/v1/trustlines/${trustline.id}/block`;
  if (trustline.block) {
    const content = {
      title: `Unblock the key of ${formatFirm(trustline)}?`,
      note: "Only after a false alarm. Every document that the key has queued is then saved.",
      submitLabel: "Unblock",
    };
    return createOwnerFormButton("Unblock key", content, () => sendRequest("DELETE", path));
  }
  const content = {
    title: `Block the key of ${formatFirm(trustline)}?`,
    note: "For a key that may be stolen. No document is saved until you approve a new key or unblock this one. Set-offs that have started still finish.",
    fields: [{ name: "note", isOptional: true }],
    submitLabel: "Block",
  };
  return createOwnerFormButton("Block key", content, (values) => sendJson("PUT", path, values));
}

/** @param {Trustline} trustline */
export function createApproveKeyButton(trustline) {
  const content = {
    title: `New key: ${formatFirm(trustline)}`,
    note: "Get it from the firm in person, or by a telephone number that you know. Whoever has this key can act as the firm, and its previous key is refused. Every document that its node has queued, also before it replaced the key, is then saved and can be set off. Ask the firm to check its outbox first.",
    fields: [{ name: "signing_key", label: "Their new key" }],
    submitLabel: "Approve",
  };
  return createOwnerFormButton("Approve new key", content, async (values) => {
    await sendWithQuestion((ask) => sendJson("PUT", `/v1/trustlines/${trustline.id}/signing-key`, values, { ask }));
    showToast("saved", `${formatFirm(trustline)} can now connect only with its new key.`);
  });
}

/** @param {OwnKeys} keys */
export function createReplaceKeyButton({ signing_key }) {
  const { name, is_session } = getAccess();
  const content = {
    title: "Replace your key?",
    note: "For a key or backup that may be stolen. Every trustline stops until the other firm has approved your new key. You get a new recovery phrase, and the one on your paper stops working. Your API tokens change too, every other login needs a reset, and unused invitations are revoked. You cannot undo it. Make a new backup afterwards.",
    fields: is_session ? NEW_PASSWORD_FIELDS : [],
    submitLabel: "Replace",
  };
  return createOwnerFormButton("Replace key", content, async (values) => {
    const { password } = checkRepetition(values);
    recordKeyReplacement();
    /** @type {NewKey} */
    const { api_token } = await sendJson("POST", "/v1/key/replace", { replaced_key: signing_key, password });
    setToken(is_session ? null : api_token);
    await waitUntil(async () => {
      if (is_session) startSession(await sendJson("POST", "/v1/session", { name, password }));
      return (await sendRequest("GET", "/v1/access")).ok;
    });
    location.assign("#/phrase");
  });
}
