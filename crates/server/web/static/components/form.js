// Forms, and the dialogs that hold them.

import { canWrite, isOwner } from "../api.js";
import { createBox, createButton, createElement, createErrorMessage, createNote } from "../dom.js";
import { createFields, readValues } from "./fields.js";
import { refreshRegions } from "./live-region.js";
import { showToast } from "./toast.js";

/** @import { ButtonStyle, Child } from "../dom.js" */
/** @import { Field, Values } from "./fields.js" */
/** @typedef {{title: string, note: string, details?: Child, fields?: Field[], submitLabel: string}} FormContent */
/** @typedef {(values: Values) => Promise<unknown>} Submit */

/**
 * Returns a form that is disabled while `submit` runs. If that throws, it keeps its values and shows the error.
 * @param {Field[]} fields
 * @param {string} submitLabel
 * @param {Submit} submit
 * @param {Node[]} otherButtons
 */
export function createForm(fields, submitLabel, submit, ...otherButtons) {
  const buttons = createBox("buttons", ...otherButtons, createElement("button", { class: "primary" }, submitLabel));
  const fieldset = createElement("fieldset", { class: "form" }, fields.length > 0 && createFields(fields), buttons);
  const form = createElement("form", {}, fieldset);
  const showError = (/** @type {Error} */ error) =>
    form.isConnected ? buttons.before(createErrorMessage(error)) : showToast("failed", error.message);
  form.addEventListener("submit", async (event) => {
    event.preventDefault();
    form.querySelector(".error")?.remove();
    const [values, focusedElement] = [readValues(form, fields), document.activeElement];
    fieldset.disabled = true;
    await submit(values).catch(showError);
    fieldset.disabled = false;
    if (focusedElement instanceof HTMLElement && document.activeElement === document.body) focusedElement.focus();
  });
  return form;
}

/**
 * Opens a dialog that the user cannot dismiss while its form is being sent, because that would not stop the request.
 * @param {string} title
 * @param {Child[]} children
 */
function openDialog(title, ...children) {
  const dialog = createElement("dialog", { "aria-label": title });
  const blockDismissal = (/** @type {KeyboardEvent} */ event) => {
    if (event.key === "Escape" && dialog.querySelector("fieldset:disabled")) event.preventDefault();
  };
  addEventListener("keydown", blockDismissal);
  dialog.addEventListener("close", () => {
    removeEventListener("keydown", blockDismissal);
    dialog.remove();
  });
  dialog.append(createElement("h2", {}, title), createBox("form", ...children));
  document.body.append(dialog);
  dialog.showModal();
  return dialog;
}

/**
 * Opens a dialog that only shows `children`.
 * @param {string} title
 * @param {Child[]} children
 * @param {Child[]} otherButtons
 */
export function openInfoDialog(title, children, ...otherButtons) {
  const doneButton = createButton("Done", () => dialog.close());
  const dialog = openDialog(title, ...children, createBox("buttons", ...otherButtons, doneButton));
}

/**
 * Opens a form that closes, and refreshes the page, when `submit` succeeds.
 * @param {FormContent} content
 * @param {Submit} submit
 */
export function openFormDialog({ title, note, details, fields = [], submitLabel }, submit) {
  const submitAndClose = async (/** @type {Values} */ values) => {
    await submit(values);
    dialog.close();
    refreshRegions();
  };
  const cancelButton = createButton("Cancel", () => dialog.close());
  const form = createForm(fields, submitLabel, submitAndClose, cancelButton);
  const dialog = openDialog(title, createNote(note), details, form);
  return dialog;
}

/**
 * Returns a button that opens a form, or false if the token is read-only.
 * @param {string} label
 * @param {FormContent} content
 * @param {Submit} submit
 */
export function createFormButton(label, content, submit) {
  return createWriteButton(label, () => openFormDialog(content, submit));
}

/**
 * Returns a button that leads to a change, or false if the token is read-only.
 * @param {Parameters<typeof createButton>} buttonArguments
 */
export function createWriteButton(...buttonArguments) {
  return canWrite() && createButton(...buttonArguments);
}

/**
 * Returns a button that is disabled while `task` runs, and that reports its error.
 * @param {string} label
 * @param {() => Promise<unknown>} task
 * @param {ButtonStyle} [style]
 */
export function createTaskButton(label, task, style) {
  const runTask = async () => {
    button.disabled = true;
    await task().catch((error) => showToast("failed", error.message));
    button.disabled = false;
  };
  const button = createButton(label, runTask, style);
  return button;
}

/**
 * Returns a button that makes or prepares a change and then refreshes the page, or false if the token is read-only.
 * @param {string} label
 * @param {() => Promise<unknown>} change
 * @param {ButtonStyle} [style]
 */
export function createActionButton(label, change, style) {
  return canWrite() && createTaskButton(label, () => change().finally(refreshRegions), style);
}

/** @param {Parameters<typeof createActionButton>} buttonArguments Returns false unless the role is owner. */
export function createOwnerActionButton(...buttonArguments) {
  return isOwner() && createActionButton(...buttonArguments);
}

/** @param {Parameters<typeof createFormButton>} buttonArguments Returns false unless the role is owner. */
export function createOwnerFormButton(...buttonArguments) {
  return isOwner() && createFormButton(...buttonArguments);
}
