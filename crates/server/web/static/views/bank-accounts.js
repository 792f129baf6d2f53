// The firm's own bank account, and the approval of its suppliers' accounts.

import { getJson, isOwner, MAX_PAGE_SIZE, sendJson } from "../api.js";
import { createOwnerActionButton, createOwnerFormButton, openFormDialog } from "../components/form.js";
import {
  createApiLoader,
  createArrayList,
  createButtonColumn,
  createList,
  listFirmColumns,
  STATE_COLUMN,
} from "../components/list.js";
import { createLiveRegion } from "../components/live-region.js";
import { showToast } from "../components/toast.js";
import { createBox, createCard, createFacts, createNote } from "../dom.js";
import { formatCount, formatFirm } from "../format.js";

/** @import { BankDetails, SupplierAccount } from "#api" */
/** @import { Field, Values } from "../components/fields.js" */

const FRAUD_NOTE =
  "Whoever controls a supplier's computer can state any account. Confirm it in person, or by a telephone number that you already know.";
/** @type {Field} */
const CONFIRMATION_FIELD = {
  name: "confirmed",
  type: "confirmation",
  label: "I have confirmed this with the supplier",
};
/** @type {(Field & {name: keyof BankDetails})[]} */
const DETAIL_FIELDS = [
  { name: "holder", label: "Account holder" },
  { name: "iban", label: "IBAN", type: "word", isOptional: true },
  { name: "bic", label: "BIC", type: "word", isOptional: true },
  { name: "account_number", type: "word", hint: "Only without an IBAN.", isOptional: true },
  { name: "bank_code", type: "word", hint: "Such as a routing number or a sort code.", isOptional: true },
  { name: "town", hint: "With the country, for transfers outside the EEA.", isOptional: true },
  { name: "country", type: "word", hint: "Two letters, such as CH.", isOptional: true },
];

/** @param {BankDetails | null} [details] */
export function formatBankDetails(details) {
  const fields = details && { ...details, iban: details.iban?.replace(/.{4}(?=.)/g, "$& ") };
  return fields && DETAIL_FIELDS.flatMap(({ name }) => fields[name] ?? []).join(" · ");
}

/** @param {Partial<BankDetails> | null} [details] */
const listFields = (details) => DETAIL_FIELDS.map((field) => ({ ...field, value: details?.[field.name] }));

/**
 * @param {SupplierAccount} account
 * @param {() => void} onApproval
 */
function listAccountButtons(account, onApproval) {
  const { trustline_id, state, stated, approved, peer_name, revision } = account;
  const approve = async (/** @type {object} */ details) => {
    await sendJson("PUT", `/v1/trustlines/${trustline_id}/bank-details`, details, { revision: String(revision) });
    onApproval();
    showToast("saved", `Payments to ${formatFirm(account)} go to this account.`);
  };
  const content = { title: `Bank account of ${formatFirm(account)}`, note: FRAUD_NOTE, submitLabel: "Approve" };
  const details = createFacts({ "Stated now": formatBankDetails(stated), "Until now": formatBankDetails(approved) });
  // After a change, the old account in the fields would reject the new one without a keystroke.
  const fields = [...listFields(state === "approved" ? approved : { holder: peer_name }), CONFIRMATION_FIELD];
  return [
    stated &&
      state !== "approved" &&
      createOwnerFormButton("Approve", { ...content, details, fields: [CONFIRMATION_FIELD] }, () => approve(stated)),
    createOwnerFormButton("Enter", { ...content, details, fields }, approve),
  ];
}

/** @type {import("../components/list.js").Column<SupplierAccount>[]} */
const ACCOUNT_COLUMNS = [
  ...listFirmColumns(),
  STATE_COLUMN,
  {
    title: "Account",
    style: "prose",
    render: ({ state, stated, approved }) => formatBankDetails(state === "approved" ? approved : stated),
  },
];

/**
 * Shows up to one page of first accounts, and approves exactly those.
 * @param {() => void} onApproval
 */
async function openBulkApproval(onApproval) {
  /** @type {import("../api.js").Page<SupplierAccount>} */
  const { items: accounts } = await getJson("/v1/supplier-accounts", { state: "new", limit: MAX_PAGE_SIZE });
  if (accounts.length === 0) return showToast("unchanged", "No first account awaits approval.");
  const content = {
    title: `Approve ${formatCount(accounts.length, "first account")}`,
    note: FRAUD_NOTE,
    details: createArrayList(accounts, (account) => [formatFirm(account)], { columns: ACCOUNT_COLUMNS }),
    fields: [{ ...CONFIRMATION_FIELD, label: "I have confirmed each of them" }],
    submitLabel: "Approve",
  };
  openFormDialog(content, async () => {
    const items = accounts.map(({ trustline_id, stated, revision }) => ({
      trustline_id,
      bank_details: stated,
      revision,
    }));
    /** @type {{items: {error?: import("#api").ErrorDetail}[]}} */
    const results = await sendJson("POST", "/v1/supplier-accounts/batch", { items });
    onApproval();
    const errors = results.items.flatMap(({ error }, index) =>
      error ? `${formatFirm(accounts[index])}: ${error.message}` : [],
    );
    if (errors.length > 0) throw new Error(`All but these are approved. ${errors.join("; ")}`);
  });
}

/** @param {() => void} onApproval */
export function createSupplierAccountsCard(onApproval) {
  const list = createList({
    load: createApiLoader("/v1/supplier-accounts"),
    columns: [...ACCOUNT_COLUMNS, createButtonColumn((account) => listAccountButtons(account, onApproval))],
    emptyText: "No firm has invoiced you or stated an account.",
    filters: { state: { "": "All states", changed: "Changed", new: "New", missing: "Missing", approved: "Approved" } },
  });
  const note = createNote("A run pays only to an account that an owner has approved.");
  const button =
    isOwner() &&
    createBox(
      "buttons",
      createOwnerActionButton("Approve all new", () => openBulkApproval(onApproval)),
    );
  return createCard("Suppliers' bank accounts", note, button, list);
}

export function createOwnAccountCard() {
  const note = "Payment runs pay from this account. Your customers get it too, and must approve each change.";
  const save = (/** @type {Values} */ values) => sendJson("PUT", "/v1/bank-details", values);
  const region = createLiveRegion(
    () => /** @type {Promise<import("#api").OwnBankDetails>} */ (getJson("/v1/bank-details")),
    ({ bank_details }) => {
      const content = { title: "Your bank account", note, fields: listFields(bank_details), submitLabel: "Save" };
      return [
        bank_details
          ? createBox("", formatBankDetails(bank_details))
          : createBox("warning-message", "No account is set."),
        createBox("buttons", createOwnerFormButton(bank_details ? "Change account" : "Set account", content, save)),
      ];
    },
  );
  return createCard("Your bank account", createNote(note), region);
}
