// Dialogs that change a trustline.

import { getJson, sendJson } from "../api.js";
import { createActionButton, openFormDialog, showReceipt } from "../components/form.js";
import { createButton } from "../dom.js";

/** @typedef {import("../types.js").Trustline} Trustline */
/** @typedef {import("../components/form.js").Field} Field */

/**
 * @param {Partial<import("../types.js").TrustlineSide>} terms
 * @returns {Field[]}
 */
export function listTermsFields({ granted_limit, accepted_limit, daily_approval_limit }) {
  return [
    { name: "granted_limit", label: "They may owe you", type: "amount", value: granted_limit },
    { name: "accepted_limit", label: "You may owe them", type: "amount", value: accepted_limit },
    {
      name: "daily_approval_limit",
      label: "Approve per day",
      type: "amount",
      hint: "Their invoices beyond it wait for you. Empty means the amount that you may owe.",
      value: daily_approval_limit ?? undefined,
      isOptional: true,
    },
  ];
}

/** @type {Field} */
export const ACCOUNT_CODE_FIELD = {
  name: "account_code",
  label: "Account code",
  hint: "Optional. Their code or name in your accounting program, by which imports find them.",
  isOptional: true,
};

/** @param {string} id */
export function createLimitsButton(id) {
  return createActionButton("Change limits", async () => {
    /** @type {Trustline} */
    const { peer_name, own } = await getJson(`/v1/trustlines/${id}`);
    const note = "Each limit is the lower of the two firms' settings. One below the balance stops new debt.";
    const content = { title: `Limits: ${peer_name}`, note, fields: listTermsFields(own), submitLabel: "Save" };
    openFormDialog(content, async (values) => {
      const limits = { daily_approval_limit: null, ...values };
      showReceipt("The change of limits", await sendJson("PUT", `/v1/trustlines/${id}/limits`, limits));
    });
  });
}

/** @param {Trustline} trustline */
export function createAccountCodeButton({ id, peer_name, account_code }) {
  const fields = [{ ...ACCOUNT_CODE_FIELD, value: account_code ?? undefined }];
  const content = { title: `Account code: ${peer_name}`, note: "Only you see it.", fields, submitLabel: "Save" };
  return createButton("Account code", () =>
    openFormDialog(content, (values) =>
      sendJson("PUT", `/v1/trustlines/${id}/account-code`, { account_code: null, ...values }),
    ),
  );
}

/** @param {Trustline} trustline */
export function createCloseButton({ id, peer_name }) {
  const note =
    "Neither firm can send invoices afterwards. Payments, credit notes and set-offs still settle the balance.";
  const content = { title: `Close the trustline with ${peer_name}?`, note, fields: [], submitLabel: "Close trustline" };
  return createButton("Close", () =>
    openFormDialog(content, async () =>
      showReceipt("Closing the trustline", await sendJson("POST", `/v1/trustlines/${id}/close`, {})),
    ),
  );
}
