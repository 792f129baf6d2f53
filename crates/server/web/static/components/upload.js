// Uploads files twice: for a preview, and then to post exactly the previewed bytes with the previewed options.

import { createBox, createButton, createCard, createElement, createErrorMessage, createNote } from "../dom.js";
import { createFields, readValues } from "./fields.js";
import { showToast } from "./toast.js";

/** @import { Query } from "../api.js" */

/**
 * @typedef {object} UploadActions
 * @property {(query?: Query) => unknown} showPreview Previews the files again, with `query` added to their options.
 * @property {() => Promise<void>} [post] Only a preview has it.
 * @property {Query} [query] The options of a preview.
 */

/**
 * @template Report
 * @typedef {object} UploadOptions
 * @property {string} title
 * @property {string} note
 * @property {boolean} [isMultiple]
 * @property {import("./fields.js").Field[]} fields Options, whose values `upload` gets in `query`.
 * @property {(files: File[], query: Query) => Promise<Report>} upload
 * @property {(report: Report, actions: UploadActions) => import("../dom.js").Child[]} render
 */

const PREVIEW_NOTE = "This shows what would happen. Nothing is saved or held until you confirm it.";

/**
 * Returns a copy of `file` in memory. A browser may refuse to read a file that has changed since it was chosen.
 * @param {File} file
 */
async function readSnapshot(file) {
  const buffer = await file.arrayBuffer().catch(() => {
    throw new Error(`${file.name} has changed or is gone, so nothing was posted. Choose it again for a new preview.`);
  });
  return { bytes: new Uint8Array(buffer), copy: new File([buffer], file.name) };
}

/** @type {(first: Uint8Array, second: Uint8Array) => boolean} */
const areEqual = (first, second) =>
  first.length === second.length && first.every((byte, index) => byte === second[index]);

/** @param {Element} card Returns the values of its forms, without the filters of its lists, as one text. */
const readAnswers = (card) =>
  JSON.stringify(
    [...card.querySelectorAll("form:has(> fieldset)")].flatMap((form) => [
      ...new FormData(/** @type {HTMLFormElement} */ (form)),
    ]),
  );

/**
 * @template Report
 * @param {UploadOptions<Report>} options
 */
export function createUploadCards({ title, note, isMultiple, fields, upload, render }) {
  /** @type {File[]} */
  let chosenFiles = [];
  let hasUnpostedFiles = false;
  const [fileNames, output] = [createBox("muted"), createBox("form")];

  /** @type {(files: File[], query: Query) => Promise<Node>} */
  const loadPreview = async (files, query) => {
    const snapshots = await Promise.all(files.map(readSnapshot));
    const copies = snapshots.map(({ copy }) => copy);
    const extendPreview = (/** @type {Query} */ changes = {}) => showPreview({ ...query, ...changes });
    const post = async () => {
      if (readAnswers(card) !== previewedAnswers) {
        throw new Error("You have changed an answer since this preview, so nothing was posted. Confirm it first.");
      }
      const current = await Promise.all(files.map(readSnapshot)).catch(() => null);
      if (!current?.every(({ bytes }, index) => areEqual(bytes, snapshots[index].bytes))) {
        showToast("warning", "The file has changed since its preview, so nothing was posted.");
        return showPreview();
      }
      output.replaceChildren(
        createCard("Result", ...render(await upload(copies, query), { showPreview: extendPreview })),
      );
      clearDates();
    };
    const report = await upload(copies, { ...query, dry_run: true });
    const card = createCard(
      "Preview",
      createNote(PREVIEW_NOTE),
      ...render(report, { showPreview: extendPreview, post, query }),
    );
    const previewedAnswers = readAnswers(card);
    return card;
  };
  const showPreview = async (/** @type {Query} */ query = {}) => {
    if (chosenFiles.length === 0) return;
    // A newer preview detaches the placeholder, so a slow older one is never shown.
    const placeholder = createBox("empty", "Reading…");
    output.replaceChildren(placeholder);
    const content = await loadPreview(chosenFiles, { ...readValues(form, fields), ...query }).catch((error) => {
      details.open = true;
      return createErrorMessage(error);
    });
    placeholder.replaceWith(content);
  };
  // A date is the owner's statement about certain files, so it must not carry over to others.
  const clearDates = () => {
    for (const input of form.querySelectorAll("input[type=date]")) /** @type {HTMLInputElement} */ (input).value = "";
    hasUnpostedFiles = false;
  };
  const takeFiles = () => {
    if (hasUnpostedFiles) clearDates();
    hasUnpostedFiles = true;
    chosenFiles = [...(input.files ?? [])];
    fileNames.textContent =
      chosenFiles.length > 3 ? `${chosenFiles.length} files` : chosenFiles.map(({ name }) => name).join(", ");
    // An empty input reports the same file again when it is chosen again.
    input.value = "";
  };

  const input = createElement("input", { type: "file", hidden: true, multiple: isMultiple, change: takeFiles });
  const chooseButton = createButton(isMultiple ? "Choose files" : "Choose a file", () => input.click());
  const { visible, collapsed = [] } = Object.groupBy(fields, ({ type }) =>
    type === "checkbox" ? "visible" : "collapsed",
  );
  const details = createElement(
    "details",
    {},
    createElement("summary", {}, "Options and columns"),
    createFields(collapsed),
  );
  const form = createElement(
    "form",
    { class: "form", change: () => showPreview(), submit: (event) => event.preventDefault() },
    createBox("buttons", input, chooseButton, fileNames),
    visible && createFields(visible),
    collapsed.length > 0 && details,
  );
  return [createCard(title, createNote(note), form), output];
}
