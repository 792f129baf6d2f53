// Dialogs that change a trustline.

import { getJson, sendJson, sendRequest } from "../api.js";
import { selectChanges } from "../components/fields.js";
import {
  createFormButton,
  createOwnerActionButton,
  createOwnerFormButton,
  openFormDialog,
} from "../components/form.js";
import { reportReceipt, showToast } from "../components/toast.js";
import { createFacts } from "../dom.js";
import { formatCount, formatFirm, formatKeyword } from "../format.js";
import { getLabel } from "../labels.js";

/** @import { Clearing, LimitChange, SetOffChange, SetOffControl, Trustline } from "#api" */
/** @import { Field } from "../components/fields.js" */

/**
 * @param {LimitChange} terms
 * @returns {Field[]}
 */
export function listLimitFields({ granted_limit, accepted_limit, daily_approval_limit }) {
  return [
    { name: "granted_limit", type: "amount", value: granted_limit },
    { name: "accepted_limit", type: "amount", value: accepted_limit },
    {
      name: "daily_approval_limit",
      type: "amount",
      hint: "Their invoices beyond it wait for you. Empty means the amount that you may owe.",
      value: daily_approval_limit,
      isOptional: true,
    },
  ];
}

/** @type {Field} */
export const ACCOUNT_CODE_FIELD = {
  name: "account_code",
  hint: "Optional. Their code or name in your accounting program, by which imports find them.",
  isOptional: true,
};

/**
 * @param {SetOffChange} terms
 * @returns {Field[]}
 */
export function listSetOffFields({ enabled = true, after_due_date, delay_hours }) {
  return [
    { name: "enabled", label: getLabel("set_off_enabled"), type: "checkbox", value: enabled },
    { name: "after_due_date", type: "checkbox", value: after_due_date },
    {
      name: "delay_hours",
      type: "hours",
      value: String(delay_hours ?? 0),
      hint: "Time to correct a mistyped invoice.",
    },
  ];
}

/**
 * Returns `values` with the fields of `listSetOffFields` in the API's types, apart from the others.
 * @param {Record<string, string | null>} values
 */
export function parseSetOffValues({ enabled, after_due_date, delay_hours, ...otherValues }) {
  const parseValue = (/** @type {string | null} */ text) => (text ? JSON.parse(text) : undefined);
  const set_off = {
    enabled: parseValue(enabled),
    after_due_date: parseValue(after_due_date),
    delay_hours: delay_hours ? Number(delay_hours) : undefined,
  };
  return { ...otherValues, set_off };
}

/** @param {SetOffControl} terms */
export function describeSetOffTerms({ enabled, after_due_date, delay_hours }, corrections = true) {
  if (!enabled) return "No set-offs";
  const conditions = [after_due_date && "the due date", delay_hours > 0 && formatCount(delay_hours, "hour")].filter(
    Boolean,
  );
  const start = conditions.length > 0 ? `Not before ${conditions.join(", nor before ")}` : "At once";
  return corrections ? start : `${start}, without corrections`;
}

/**
 * Returns a button whose form starts from the current terms with the queued changes, and sends only what was edited.
 * @param {string} id
 * @param {{name: string, note: string, route: string}} form
 * @param {(trustline: Trustline) => Field[]} listFields
 * @param {(changes: Record<string, string | null>) => object} buildRequest
 */
function createTermsButton(id, { name, note, route }, listFields, buildRequest = (changes) => changes) {
  return createOwnerActionButton(`Change ${name}`, async () => {
    /** @type {Trustline} */
    const trustline = await getJson(`/v1/trustlines/${id}`);
    const [title, fields] = [`${formatKeyword(name)}: ${formatFirm(trustline)}`, listFields(trustline)];
    openFormDialog({ title, note, fields, submitLabel: "Save" }, async (values) => {
      const changes = selectChanges(fields, values);
      if (Object.keys(changes).length === 0) return showToast("unchanged", "You changed nothing.");
      /** @type {import("#api").Receipt} */
      const receipt = await sendJson("PUT", `/v1/trustlines/${id}/${route}`, buildRequest(changes));
      reportReceipt(`The change of ${name}`, receipt);
    });
  });
}

/** @param {string} id */
export function createLimitsButton(id) {
  const note = "Each limit is the lower of the two firms' settings. One below the balance stops new debt.";
  return createTermsButton(id, { name: "limits", note, route: "limits" }, ({ own, pending_changes }) =>
    listLimitFields({ ...own, ...pending_changes }),
  );
}

/** @param {string} id */
export function createSetOffTermsButton(id) {
  const note = "The stricter of the two firms' terms applies, to the debts of both.";
  return createTermsButton(
    id,
    { name: "set-off terms", note, route: "set-off" },
    ({ own, pending_changes }) => [
      ...listSetOffFields({
        ...own.set_off,
        ...pending_changes,
        enabled: pending_changes.set_off_enabled ?? own.set_off.enabled,
      }),
      {
        name: "corrections",
        type: "checkbox",
        value: pending_changes.corrections ?? own.corrections,
        hint: "A set-off stays provisional until midnight UTC, so that a better loop can replace it. That clears more.",
      },
      {
        name: "payment_run",
        type: "checkbox",
        value: pending_changes.payment_run ?? own.payment_run,
        hint: "Their imported invoices can then be set off whatever their dates. One that you pay unannounced may be paid twice.",
      },
    ],
    (changes) => ({
      ...parseSetOffValues(changes).set_off,
      corrections: JSON.parse(changes.corrections ?? "null"),
      payment_run: JSON.parse(changes.payment_run ?? "null"),
    }),
  );
}

/** @param {Trustline} trustline One with a provisional amount. */
export function createFinalizeButton(trustline) {
  const content = {
    title: `Finalize the set-offs with ${formatFirm(trustline)}?`,
    note: "The provisional amount then pays invoices and is on today's notice. No later loop can restore it.",
    submitLabel: "Finalize",
  };
  return createFormButton("Finalize now", content, async () =>
    reportReceipt("The final set-off", await sendJson("POST", `/v1/trustlines/${trustline.id}/finalize`, {})),
  );
}

/**
 * Returns what a firm agrees to.
 * @param {SetOffControl} terms
 * @param {string} clause
 */
export function createConsentFacts(terms, clause) {
  return createFacts({ "Set-offs": describeSetOffTerms(terms), Agreement: clause });
}

/** @param {Trustline} trustline One that was opened without an invitation, or by an older release. */
export function createConsentButton(trustline) {
  return createOwnerActionButton("Give consent", async () => {
    /** @type {Clearing} */
    const { set_off_clause } = await getJson("/v1/clearing");
    const content = {
      title: `Consent: ${formatFirm(trustline)}`,
      note: "Your consent is recorded at both firms.",
      details: createConsentFacts(trustline.set_off, set_off_clause),
      submitLabel: "Agree",
    };
    openFormDialog(content, async () =>
      reportReceipt("Your consent", await sendJson("POST", `/v1/trustlines/${trustline.id}/consent`, {})),
    );
  });
}

/** @param {Trustline} trustline */
export function createAccountCodeButton({ id, peer_name, account_code }) {
  const fields = [{ ...ACCOUNT_CODE_FIELD, value: account_code }];
  const content = { title: `Account code: ${peer_name}`, note: "Only you see it.", fields, submitLabel: "Save" };
  return createFormButton("Account code", content, (values) =>
    sendJson("PUT", `/v1/trustlines/${id}/account-code`, { account_code: null, ...values }),
  );
}

/** @param {Trustline} trustline */
export function createAddressButton(trustline) {
  const content = {
    title: `Address: ${formatFirm(trustline)}`,
    note: "Ask the firm for one of the addresses on its Trustlines page.",
    fields: [{ name: "address", label: "Their address", value: trustline.peer_address }],
    submitLabel: "Save",
  };
  return createOwnerFormButton("Change address", content, (values) =>
    sendJson("PUT", `/v1/trustlines/${trustline.id}/address`, values),
  );
}

/** @param {Trustline} trustline Returns Close if this firm's side is open, and else Reopen. */
export function createCloseOrReopenButton(trustline) {
  const [verb, note] = trustline.own.open
    ? [
        "Close",
        "Neither firm can send invoices afterwards. Payments and credit notes still settle the balance, and so do set-offs unless you change the set-off terms.",
      ]
    : [
        "Reopen",
        "Your last limits and set-off terms apply again. If the other firm has closed too, it must reopen its side.",
      ];
  const content = {
    title: `${verb} the trustline with ${formatFirm(trustline)}?`,
    note,
    submitLabel: `${verb} trustline`,
  };
  return createOwnerFormButton(verb, content, async () =>
    reportReceipt("The change", await sendJson("POST", `/v1/trustlines/${trustline.id}/${verb.toLowerCase()}`, {})),
  );
}

/** @param {Trustline} trustline */
export function createWriteOffButton(trustline) {
  const path = `/v1/trustlines/${trustline.id}/write-off`;
  if (trustline.write_off) return createOwnerActionButton("Undo write-off", () => sendRequest("DELETE", path));
  const content = {
    title: `Write off ${formatFirm(trustline)}?`,
    note: "For a firm that is gone for good. It stops warnings, and new set-offs in loops. Until you close the trustline, invoices from that firm are still set off against its debt. That debt leaves your receivables but stays in the balance. Only you see it, and you can undo it.",
    fields: [{ name: "note", isOptional: true }],
    submitLabel: "Write off",
  };
  return createOwnerFormButton("Write off", content, (values) => sendJson("PUT", path, values));
}
