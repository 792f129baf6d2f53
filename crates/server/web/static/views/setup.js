// The steps of a new firm's owner: the firm's details, the recovery phrase and the first trustline.

import { createAcceptButton, createInviteButton, openPendingInvitation } from "../actions/invitations.js";
import { getJson, MAX_PAGE_SIZE, sendJson, waitUntil } from "../api.js";
import { createForm } from "../components/form.js";
import { createBox, createButton, createElement, createErrorMessage, createNarrowCard, createNote } from "../dom.js";
import { setCurrency } from "../format.js";

/** @import { FirmProfile, Phrase } from "#api" */
/** @import { Field, Values } from "../components/fields.js" */
/** @typedef {(card: Element) => void} ShowCard */

const CONFIRMED_WORD_COUNT = 3;

/**
 * @param {FirmProfile} profile
 * @returns {Field[]}
 */
export function listProfileFields({ name, currency, registration_number, postal_address }) {
  const hint = "Optional. Set-off notices show it.";
  return [
    { name: "name", label: "Firm's name", value: name, hint: "Your trading partners see it." },
    { name: "currency", value: currency, hint: "A code such as EUR. It is fixed by your first trustline." },
    { name: "registration_number", value: registration_number, hint, isOptional: true },
    { name: "postal_address", value: postal_address, hint, isOptional: true },
  ];
}

/** @param {Values} values Returns once the node has restarted with them. */
export async function saveProfile(values) {
  /** @type {FirmProfile} */
  const saved = await sendJson("PUT", "/v1/profile", values);
  await waitUntil(async () => JSON.stringify(await getJson("/v1/profile")) === JSON.stringify(saved));
  setCurrency(saved.currency);
  document.querySelector(".firm span")?.replaceChildren(saved.name);
}

/** @param {ShowCard} showCard */
async function showProfileStep(showCard) {
  const form = createForm(listProfileFields(await getJson("/v1/profile")), "Continue", async (values) => {
    await saveProfile(values);
    /** @type {Phrase} */
    const { recovery_phrase } = await sendJson("POST", "/v1/recovery/phrase", {});
    showPhraseStep(showCard, recovery_phrase.split(" "));
  });
  showCard(createNarrowCard("1 of 3: Your firm", form));
}

/** @type {(showCard: ShowCard, words: string[]) => void} */
function showPhraseStep(showCard, words) {
  const note =
    "Write these words on paper, in this order. They bring back your firm's data and your password if those are lost. Whoever has them can act as your firm.";
  const list = createElement("ol", { class: "phrase" }, ...words.map((word) => createElement("li", {}, word)));
  const button = createButton("I have written them down", () => showConfirmationStep(showCard, words), "primary");
  showCard(createNarrowCard("2 of 3: Recovery phrase", createNote(note), list, createBox("buttons", button)));
}

/** @type {(showCard: ShowCard, words: string[]) => void} */
function showConfirmationStep(showCard, words) {
  const partLength = words.length / CONFIRMED_WORD_COUNT;
  const indexes = Array.from({ length: CONFIRMED_WORD_COUNT }, (_, part) =>
    Math.floor((part + Math.random()) * partLength),
  );
  /** @type {Field[]} */
  const fields = indexes.map((index) => ({ name: `word_${index}`, label: `Word ${index + 1}`, type: "word" }));
  const checkWords = async (/** @type {Values} */ values) => {
    const wrongIndex = indexes.find((index) => values[`word_${index}`]?.toLowerCase() !== words[index]);
    if (wrongIndex !== undefined) throw new Error(`Word ${wrongIndex + 1} is wrong. Check your paper.`);
    showTrustlineStep(showCard);
  };
  const backButton = createButton("Show the words", () => showPhraseStep(showCard, words));
  const form = createForm(fields, "Confirm", checkWords, backButton);
  showCard(createNarrowCard("2 of 3: Confirm the phrase", createNote("Enter these words from your paper."), form));
}

/** @param {ShowCard} showCard */
function showTrustlineStep(showCard) {
  const note = "Open a trustline with a customer or a supplier. One of you invites, and the other accepts.";
  const laterButton = createButton("Go to the overview", () => location.assign("#/"));
  const buttons = createBox("buttons", createAcceptButton(), createInviteButton(), laterButton);
  showCard(createNarrowCard("3 of 3: First trustline", createNote(note), buttons));
  openPendingInvitation();
}

/** Returns the link of a new owner login, unless an owner has a password. */
async function addFirstOwner() {
  /** @type {import("../api.js").Page<import("#api").LoginItem>} */
  const { items } = await getJson("/v1/logins", { limit: MAX_PAGE_SIZE });
  const owners = items.filter(({ role, kind }) => role === "owner" && kind === "person");
  if (owners.some(({ state }) => state === "active")) return null;
  /** @type {import("#api").IssuedLogin} */
  const { link_fragment } = await (owners.some(({ name }) => name === "owner")
    ? sendJson("POST", "/v1/logins/owner/reset", {})
    : sendJson("POST", "/v1/logins", { name: "owner", role: "owner" }));
  return link_fragment;
}

export function createSetupView() {
  const box = createBox("steps");
  /** @type {ShowCard} */
  const showCard = (card) => {
    box.replaceChildren(card);
    scrollTo(0, 0);
  };
  addFirstOwner()
    .then((link) => (link ? location.replace(link) : showProfileStep(showCard)))
    .catch((error) => showCard(createErrorMessage(error)));
  return [box];
}
