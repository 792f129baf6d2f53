// Dialogs and buttons that issue documents.

import { ApiError, sendJson } from "../api.js";
import { createActionButton, openFormDialog, showReceipt } from "../components/form.js";
import { createButton } from "../dom.js";
import { formatKeyword } from "../format.js";

/** @typedef {import("../components/form.js").Field} Field */
/** What is known when a dialog opens. @typedef {Partial<import("../types.js").Invoice>} Subject */
/** @typedef {{kind: string, number: string} & Record<string, unknown>} DocumentRequest */

/**
 * @typedef {object} DocumentForm
 * @property {string} title
 * @property {string} note
 * @property {(invoice: Subject) => Field[]} listFields
 */

/** @type {(value?: string) => Field} */
const createAmountField = (value) => ({ name: "amount", label: "Amount", type: "amount", value });
/**
 * An invoice that is disputed or already announced gets no default, so that nobody pays it twice.
 * @type {(invoice: Subject) => Field}
 */
const createRemainderField = ({ remainder, held_amount }) =>
  createAmountField(held_amount === "0.00" ? remainder : undefined);
/** @type {(value?: string) => Field} */
const createInvoicesField = (value) => ({
  name: "invoices",
  label: "Invoice numbers",
  type: "lines",
  hint: "Optional, one on each line. Otherwise the oldest due come first.",
  value,
  isOptional: true,
});
/** @type {Field} */
const ISSUE_DATE_FIELD = { name: "issue_date", label: "Issue date", type: "date", isOptional: true };

/** @type {(invoice: Subject) => Field[]} */
const listPaymentFields = (invoice) => [
  { name: "number", label: "Bank reference" },
  createRemainderField(invoice),
  createInvoicesField(invoice.number),
];

/** @satisfies {Record<string, DocumentForm>} */
const FORMS = {
  invoice: {
    title: "New invoice",
    note: "It is saved once both firms have recorded it. Sending the same invoice again is harmless.",
    listFields: () => [
      { name: "number", label: "Number" },
      createAmountField(),
      ISSUE_DATE_FIELD,
      { name: "due_date", label: "Due date", type: "date", isOptional: true },
    ],
  },
  credit_note: {
    title: "Credit note",
    note: "It lowers what the other firm owes you. Without an invoice number it stays as credit.",
    listFields: ({ number }) => [
      { name: "number", label: "Number" },
      createAmountField(),
      { name: "invoice", label: "Corrects invoice", value: number, isOptional: true },
      ISSUE_DATE_FIELD,
    ],
  },
  announcement: {
    title: "Announce payment",
    note: "Send the bank transfer once this is saved. The amount stays out of clearing until the payee confirms it.",
    listFields: listPaymentFields,
  },
  payment: {
    title: "Record payment",
    note: "For money that you received without an announcement. Confirm an announced payment under Holds.",
    listFields: listPaymentFields,
  },
  dispute: {
    title: "Dispute",
    note: "The amount stays in the balance and leaves clearing until you release it.",
    listFields: (invoice) => [
      // The reference of a released dispute would count as a repeat, and hold nothing.
      { name: "number", label: "Your reference", value: `Dispute ${new Date().toISOString().slice(0, 19)}` },
      createRemainderField(invoice),
      createInvoicesField(invoice.number),
    ],
  },
};

/**
 * Issues a document and reports its state. If only this firm's own limit prevents it, offers to raise that.
 * @param {DocumentRequest} request
 */
async function issueDocument(request) {
  const send = async (/** @type {boolean} */ raise_limit) =>
    showReceipt(
      `${formatKeyword(request.kind)} ${request.number}`,
      await sendJson("POST", "/v1/documents", request, { raise_limit }),
    );
  try {
    await send(false);
  } catch (error) {
    if (!(error instanceof ApiError && error.code === "over_own_limit")) throw error;
    const content = { title: "Raise your limit", note: error.message, fields: [], submitLabel: "Raise and send" };
    openFormDialog(content, () => send(true));
  }
}

/**
 * @param {keyof typeof FORMS} kind
 * @param {Subject} subject
 */
function openDocumentDialog(kind, subject) {
  const { title, note, listFields } = FORMS[kind];
  const { trustline_id, peer_name } = subject;
  /** @type {Field[]} */
  const trustlineFields = trustline_id ? [] : [{ name: "trustline_id", label: "Trustline", type: "trustline" }];
  const fields = [...trustlineFields, ...listFields(subject)];
  const content = { title: peer_name ? `${title}: ${peer_name}` : title, note, fields, submitLabel: "Send" };
  openFormDialog(content, (values) => {
    const invoices = values.invoices?.split(/\s*\n\s*/);
    return issueDocument({ kind, trustline_id, number: values.number, ...values, invoices });
  });
}

/**
 * Returns a button that opens the form of a document. The form asks for the trustline unless `subject` has one.
 * @param {keyof typeof FORMS} kind
 * @param {Subject} subject
 */
export function createDocumentButton(kind, subject = {}) {
  const style = kind === "invoice" ? "primary" : "secondary";
  return createButton(FORMS[kind].title, () => openDocumentDialog(kind, subject), style);
}

/** @param {import("../types.js").Invoice} invoice */
export function createApproveButton({ trustline_id, number }) {
  return createActionButton("Approve", () => issueDocument({ kind: "approval", trustline_id, number }));
}

/** @param {import("../types.js").Hold} hold */
export function createReleaseButton({ trustline_id, number }) {
  return createActionButton("Release", () => issueDocument({ kind: "release", trustline_id, number }));
}

/** @param {import("../types.js").Hold} hold An announced payment. */
export function createConfirmButton({ trustline_id, number, amount, invoices }) {
  const request = { kind: "payment", trustline_id, number, invoices, announcement: number };
  const note = "Enter what has arrived in your bank account. It lowers the debt, and ends the hold.";
  const content = {
    title: `Confirm payment ${number}`,
    note,
    fields: [createAmountField(amount)],
    submitLabel: "Confirm",
  };
  return createButton("Confirm receipt", () =>
    openFormDialog(content, (values) => issueDocument({ ...request, amount: values.amount })),
  );
}
