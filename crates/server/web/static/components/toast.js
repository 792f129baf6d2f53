// Short-lived messages that report the result of an action.

import { createBadge, createBox, createElement } from "../dom.js";

const TOAST_DURATION_MS = 10_000;
const MAX_TOAST_COUNT = 3;

/**
 * @param {"saved" | "queued" | "unchanged" | "withdrawn" | "warning" | "failed"} state
 * @param {string} text
 */
export function showToast(state, text) {
  const toasts = /** @type {HTMLElement} */ (document.getElementById("toasts"));
  const toast = createBox("toast", createBadge(state), createElement("p", {}, text));
  toasts.replaceChildren(...[...toasts.children, toast].slice(-MAX_TOAST_COUNT));
  setTimeout(() => toast.remove(), TOAST_DURATION_MS);
}

/**
 * Shows the node's answer to a document. One that changed nothing is an error, so that its form stays open.
 * @param {string} subject What was sent, such as "Invoice 17".
 * @param {import("#api").Receipt} receipt
 * @param {{queued?: string, repeat?: string}} advice What the user should do in these cases.
 */
export function reportReceipt(subject, { state, effect, message }, advice = {}) {
  if (effect !== "new") throw new Error(joinSentences(`${subject}:`, message, effect === "repeat" && advice.repeat));
  // The first sentence replaces the state with which the node's message starts.
  const details = message?.replace(/^(Saved|Queued)[.:] ?/, "");
  if (state === "saved") showToast(state, joinSentences(`${subject} is recorded at both firms.`, details));
  else showToast(state, joinSentences(`${subject} is queued.`, details, advice.queued));
}

/** @param {(string | false | null | undefined)[]} sentences */
function joinSentences(...sentences) {
  return sentences.filter(Boolean).join(" ");
}
