// Queued and refused documents, as lists and as marks on the records that they concern.

import { getJson, MAX_PAGE_SIZE, sendRequest } from "../api.js";
import { createActionButton, createFormButton } from "../components/form.js";
import {
  createAmountColumn,
  createApiLoader,
  createButtonColumn,
  createList,
  listFirmColumns,
} from "../components/list.js";
import { showToast } from "../components/toast.js";
import { createBadge, createCard } from "../dom.js";
import { formatDocument, formatKeyword } from "../format.js";
import { describeError, describeSettings } from "../labels.js";

/** @import { QueuedDocument, RefusedDocument } from "#api" */
/** @import { Page, Query } from "../api.js" */
/** @import { Column } from "../components/list.js" */
/**
 * @template T
 * @typedef {T & {queued: QueuedDocument[]}} WithQueued
 */

/** The names of the documents whose numbers mean nothing to a user. @type {Record<string, string>} */
const CHANGE_NAMES = {
  open: "Opening the trustline",
  limit: "Change of terms",
  close: "Closing the trustline",
  bank_details: "Your bank account",
};

/** @type {Record<import("#api").QueueReason, string>} */
const QUEUE_REASONS = {
  peer_offline: "The other firm is offline.",
  peer_upgrade: "The other firm must upgrade its node first.",
  peer_not_open: "The other firm has not opened the trustline yet.",
  holders: "It waits for the partners that hold your recovery record. Saving the clearing switch ends that wait.",
  reservation: "It waits for a set-off that is under way.",
  peer_document: "The other firm has queued a document that may lower the same debt, which goes first.",
  no_answer: "The other firm has not answered yet.",
  key_blocked: "The other firm's key is blocked.",
  key_refused: "The other firm has blocked your key, or has yet to approve it.",
  restored: "It comes from a backup, and waits until you confirm the restore.",
};

/** @param {QueuedDocument | RefusedDocument} document */
function describeDocument(document) {
  if (document.announcement && !document.amount) return `End of announcement ${document.announcement}`;
  return [CHANGE_NAMES[document.kind] ?? formatDocument(document), ...describeSettings(document.changes)].join(". ");
}

/** @param {QueuedDocument} document */
function createWithdrawButton(document) {
  const withdraw = async () => {
    await sendRequest("DELETE", `/v1/trustlines/${document.trustline_id}/outbox/${document.id}`, {
      force: !document.can_withdraw,
    });
    if (document.can_withdraw) return showToast("withdrawn", describeDocument(document));
    const warning = "has left the queue, but may still be saved. In that case it is listed under “Needs attention”.";
    showToast("warning", `${describeDocument(document)} ${warning}`);
  };
  if (document.can_withdraw) return createActionButton("Withdraw", withdraw);
  const content = {
    title: `Withdraw ${describeDocument(document)}?`,
    note: "The other firm may already have it. In that case it is still saved when that firm is online again.",
    submitLabel: "Withdraw anyway",
  };
  return document.can_force_withdrawal && createFormButton("Withdraw", content, withdraw);
}

/**
 * Returns a loader of an API list that adds to each item the queued documents that would change it.
 * @template {{trustline_id: string}} T
 * @param {string} path
 * @param {(item: T, document: QueuedDocument) => boolean} isAffected
 * @returns {(query: Query) => Promise<Page<WithQueued<T>>>}
 */
export function createLoaderWithQueued(path, isAffected) {
  return async (query) => {
    // The outbox is read first, so that a document that is saved in between is in at least one of the answers.
    /** @type {Page<QueuedDocument>} */
    const outbox = await getJson("/v1/outbox", {
      trustline_id: query.trustline_id,
      invoices: "false",
      limit: MAX_PAGE_SIZE,
    });
    /** @type {Page<T>} */
    const page = await getJson(path, query);
    const listQueued = (/** @type {T} */ item) =>
      outbox.items.filter((document) => document.trustline_id === item.trustline_id && isAffected(item, document));
    return { ...page, items: page.items.map((item) => ({ ...item, queued: listQueued(item) })) };
  };
}

/**
 * Returns a mark for each of `queued`. They take the position of a record's buttons, so that nothing is sent twice.
 * @param {QueuedDocument[]} queued
 */
export function listQueuedMarks(queued) {
  return queued.flatMap((document) => [
    createBadge("queued", `${formatKeyword(document.kind)} queued`),
    createWithdrawButton(document),
  ]);
}

/**
 * Returns the cards of queued and of refused documents, which are hidden while they are empty.
 * @param {string} [trustline_id] Shows only this trustline's.
 */
export function createOutboxCards(trustline_id) {
  /** @type {Column<QueuedDocument | RefusedDocument>[]} */
  const commonColumns = [
    ...listFirmColumns(trustline_id),
    { title: "Document", render: describeDocument },
    createAmountColumn("Amount", "amount"),
    { title: "State", render: (document) => createBadge("error" in document ? "refused" : "queued") },
  ];
  /** @type {Column<QueuedDocument>[]} */
  const queuedColumns = [
    ...commonColumns,
    { title: "Cause", style: "prose", render: ({ reason }) => QUEUE_REASONS[reason] },
    createButtonColumn((document) => [createWithdrawButton(document)]),
  ];
  /** @type {Column<RefusedDocument>[]} */
  const refusedColumns = [
    ...commonColumns,
    { title: "Cause", style: "prose", render: ({ error }) => describeError(error) },
    createButtonColumn(({ id }) => [createActionButton("Dismiss", () => sendRequest("DELETE", `/v1/refusals/${id}`))]),
  ];
  return [
    createCard(
      "Refused documents",
      createList({ load: createApiLoader("/v1/refusals", { trustline_id }), columns: refusedColumns }),
    ),
    createCard(
      "Queued documents",
      createList({ load: createApiLoader("/v1/outbox", { trustline_id }), columns: queuedColumns }),
    ),
  ];
}
