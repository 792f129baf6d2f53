// Dialogs and buttons that issue documents.

import { hasErrorCode, isOwner, sendJson } from "../api.js";
import { createActionButton, createFormButton, createWriteButton, openFormDialog } from "../components/form.js";
import { sendWithQuestion } from "../components/question.js";
import { reportReceipt } from "../components/toast.js";
import { formatAmount, formatDocument, formatFirm } from "../format.js";

/** @import { ListedHold, ListedInvoice } from "#api" */
/** @import { Field } from "../components/fields.js" */
/** What is known when a dialog opens. @typedef {Partial<ListedInvoice>} Subject */
/** @typedef {{initialValues?: Record<string, Field["value"]>, transfer?: string, handleIssued?: () => unknown}} DialogOptions */
/** @typedef {{kind: string, number: string} & Record<string, unknown>} DocumentRequest */

/**
 * @typedef {object} DocumentForm
 * @property {string} title
 * @property {string} note
 * @property {Record<string, string>} [fixedValues]
 * @property {(invoice: Subject) => Field[]} listFields
 */

/** @type {(value?: string) => Field} */
const createAmountField = (value) => ({ name: "amount", type: "amount", value });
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
const ISSUE_DATE_FIELD = { name: "issue_date", type: "date", isOptional: true };
/** @type {Field} */
const VALUE_DATE_FIELD = { name: "value_date", type: "date", isOptional: true };

/** @type {(invoice: Subject) => Field[]} */
const listPaymentFields = (invoice) => [
  { name: "number", label: "Bank reference" },
  createRemainderField(invoice),
  createInvoicesField(invoice.number),
];

/** @type {(prefix: string, invoice: Subject) => Field[]} */
const listHoldFields = (prefix, invoice) => [
  // The reference of a released hold cannot be used again.
  { name: "number", label: "Your reference", value: `${prefix} ${new Date().toISOString().slice(0, 19)}` },
  createRemainderField(invoice),
  createInvoicesField(invoice.number),
];

/** @satisfies {Record<string, DocumentForm>} */
const FORMS = {
  invoice: {
    title: "New invoice",
    note: "It is saved once both firms have recorded it. Sending the same invoice again is harmless.",
    listFields: () => [
      { name: "number" },
      createAmountField(),
      ISSUE_DATE_FIELD,
      { name: "due_date", type: "date", isOptional: true },
    ],
  },
  credit_note: {
    title: "Credit note",
    note: "It lowers what the other firm owes you. Without an invoice number it lowers the oldest due invoices, and any rest stays as credit.",
    listFields: ({ number }) => [
      { name: "number" },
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
    note: "For money that you received without an announcement. Confirm an announced payment under Holds. If your payments come from exports or bank statements, it is pending until those have it.",
    listFields: (invoice) => [VALUE_DATE_FIELD, ...listPaymentFields(invoice)],
  },
  dispute: {
    title: "Dispute",
    note: "The amount stays in the balance and leaves clearing until you release it.",
    listFields: (invoice) => listHoldFields("Dispute", invoice),
  },
  receivable_hold: {
    title: "Hold",
    note: "The other firm still owes the amount, but it is not set off until you release it.",
    fixedValues: { kind: "dispute", direction: "receivable" },
    listFields: (invoice) => listHoldFields("Hold", invoice),
  },
};

/**
 * Asks whether a payment or credit note that the node doubts is right.
 * @param {Error & {code: string}} error
 * @param {(decision: string) => Promise<unknown>} answer
 * @param {boolean} isAnnounced
 */
function openPaymentQuestion({ code, message }, answer, isAnnounced) {
  const choices = { "": "Choose…", duplicate: "The same money: only end the announcement", record: "Further money" };
  const fields = code === "possible_duplicate" && isAnnounced ? [{ name: "decision", label: "It is", choices }] : [];
  const submitLabel = fields.length > 0 ? "Confirm" : "Record anyway";
  openFormDialog({ title: "Check this document", note: message, fields, submitLabel }, ({ decision = "record" }) =>
    answer(decision),
  );
}

/**
 * Issues a document and reports its state. If only this firm's own limit or a doubt about a payment prevents that, it
 * asks the user.
 * @param {DocumentRequest} request
 * @param {() => unknown} [handleIssued]
 */
async function issueDocument(request, handleIssued) {
  const advice = {
    queued: request.kind === "announcement" ? "Do not send the money until it is saved." : undefined,
    repeat: "amount" in request ? "If this is another one, give it its own number or reference." : undefined,
  };
  const isDuplicate = request.decision === "duplicate";
  const subject = isDuplicate
    ? `The end of announcement ${request.number}, with no further payment,`
    : formatDocument(request);
  const send = async (/** @type {boolean} */ raise_limit, ask = false) => {
    reportReceipt(subject, await sendJson("POST", "/v1/documents", request, { raise_limit, ask }), advice);
    handleIssued?.();
  };
  try {
    await sendWithQuestion((ask) => send(false, ask && !request.decision));
  } catch (error) {
    if (hasErrorCode(error, "possible_duplicate") || hasErrorCode(error, "needs_confirmation")) {
      const answer = (/** @type {string} */ decision) => issueDocument({ ...request, decision }, handleIssued);
      return openPaymentQuestion(error, answer, "announcement" in request);
    }
    if (!hasErrorCode(error, "over_own_limit") || !isOwner()) throw error;
    const content = { title: "Raise your limit", note: error.message, submitLabel: "Raise and send" };
    openFormDialog(content, () => send(true));
  }
}

/**
 * @param {keyof typeof FORMS} kind
 * @param {Subject} subject
 * @param {DialogOptions} options
 */
function openDocumentDialog(kind, subject, { initialValues = {}, transfer, handleIssued }) {
  const { title, note, fixedValues, listFields } = /** @type {DocumentForm} */ (FORMS[kind]);
  const { trustline_id } = subject;
  /** @type {Field[]} */
  const trustlineFields = trustline_id ? [] : [{ name: "trustline_id", type: "trustline" }];
  const fields = [
    ...trustlineFields,
    ...listFields(subject)
      .filter(({ name }) => !transfer || name !== "number")
      .map((field) => ({ ...field, value: initialValues[field.name] ?? field.value })),
  ];
  const content = {
    title: trustline_id ? `${title}: ${formatFirm(subject)}` : title,
    note,
    fields,
    submitLabel: "Send",
  };
  openFormDialog(content, async (values) => {
    // Without a direction, the node holds whichever side has the named invoices.
    const direction = kind === "dispute" ? subject.direction : undefined;
    const invoices = values.invoices?.split(/\s*\n\s*/);
    await issueDocument(
      {
        kind,
        trustline_id,
        number: values.number ?? initialValues.number,
        ...values,
        direction,
        ...fixedValues,
        invoices,
        transfer,
      },
      handleIssued,
    );
  });
}

/**
 * Returns a button that opens the form of a document. The form asks for the trustline unless `subject` has one.
 * @param {keyof typeof FORMS} kind
 * @param {Subject} subject
 * @param {DialogOptions} options
 */
export function createDocumentButton(kind, subject = {}, options = {}) {
  const style = kind === "invoice" ? "primary" : "secondary";
  return createWriteButton(FORMS[kind].title, () => openDocumentDialog(kind, subject, options), style);
}

/** @param {ListedInvoice} invoice */
export function createApproveButton({ trustline_id, number, status, remainder }) {
  const amount = status === "awaiting_approval" ? undefined : remainder;
  return createActionButton("Approve", () => issueDocument({ kind: "approval", trustline_id, number, amount }));
}

/**
 * Withdrawing an announcement returns its invoices to clearing, so it needs an answer.
 * @param {ListedHold} hold
 */
export function createReleaseButton({ trustline_id, number, reason, amount }) {
  const release = () => issueDocument({ kind: "release", trustline_id, number });
  if (reason !== "payment") return createActionButton("Release", release);
  const note = `${formatAmount(amount)} can then be set off again. If the money is on its way, you would pay it twice.`;
  /** @type {Field[]} */
  const fields = [{ name: "confirmation", label: "This payment was not sent, or has come back", type: "confirmation" }];
  const content = { title: `Withdraw announcement ${number}`, note, fields, submitLabel: "Withdraw" };
  return createFormButton("Withdraw announcement", content, release);
}

/**
 * After an instalment or a credit note only the bank statement tells what has arrived, so the amount gets no default.
 * @param {ListedHold} hold An announced payment.
 */
export function createConfirmButton({ trustline_id, number, amount, original_amount }) {
  const hint = `${formatAmount(original_amount)} was announced, and ${formatAmount(amount)} of it is still open. Leave out any part that you have recorded already.`;
  const amountField = amount === original_amount ? createAmountField(amount) : { ...createAmountField(), hint };
  const request = { kind: "payment", trustline_id, number, announcement: number };
  const note = "Enter what has arrived in your bank account. It lowers the debt, and ends the hold.";
  const content = {
    title: `Confirm payment ${number}`,
    note,
    fields: [amountField, VALUE_DATE_FIELD],
    submitLabel: "Confirm",
  };
  return createFormButton("Confirm receipt", content, (values) => issueDocument({ ...request, ...values }));
}
