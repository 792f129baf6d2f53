// The steps of a new firm's owner: the firm's details, the recovery phrase and the first trustline.

import { createAcceptButton, createInviteButton, openPendingInvitation } from "../actions/invitations.js";
import { getJson, MAX_PAGE_SIZE, sendJson, waitUntil } from "../api.js";
import { createForm } from "../components/form.js";
import {
  createBox,
  createButton,
  createCard,
  createElement,
  createErrorMessage,
  createNarrowCard,
  createNote,
} from "../dom.js";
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
    await showPhraseSteps(showCard, "2 of 3: ", () => showTrustlineStep(showCard));
  });
  showCard(createNarrowCard("1 of 3: Your firm", form));
}

/**
 * Shows the phrase, and calls `finish` once the owner has entered some of its words.
 * @type {(showCard: ShowCard, titlePrefix: string, finish: () => void) => Promise<void>}
 */
async function showPhraseSteps(showCard, titlePrefix, finish) {
  /** @type {Phrase} */
  const { recovery_phrase } = await sendJson("POST", "/v1/recovery/phrase", {});
  const words = recovery_phrase.split(" ");
  const showWords = () => {
    const note =
      "Write these words on paper, in this order. They replace any earlier ones, and bring back your firm's data and your password if those are lost. Whoever has them can act as your firm.";
    const list = createElement("ol", { class: "phrase" }, ...words.map((word) => createElement("li", {}, word)));
    const button = createButton("I have written them down", showConfirmation, "primary");
    showCard(createNarrowCard(`${titlePrefix}Recovery phrase`, createNote(note), list, createBox("buttons", button)));
  };
  const showConfirmation = () => {
    const partLength = words.length / CONFIRMED_WORD_COUNT;
    const indexes = Array.from({ length: CONFIRMED_WORD_COUNT }, (_, part) =>
      Math.floor((part + Math.random()) * partLength),
    );
    /** @type {Field[]} */
    const fields = indexes.map((index) => ({ name: `word_${index}`, label: `Word ${index + 1}`, type: "word" }));
    const checkWords = async (/** @type {Values} */ values) => {
      const wrongIndex = indexes.find((index) => values[`word_${index}`]?.toLowerCase() !== words[index]);
      if (wrongIndex !== undefined) throw new Error(`Word ${wrongIndex + 1} is wrong. Check your paper.`);
      finish();
    };
    const form = createForm(fields, "Confirm", checkWords, createButton("Show the words", showWords));
    const note = createNote("Enter these words from your paper.");
    showCard(createNarrowCard(`${titlePrefix}Confirm the phrase`, note, form));
  };
  showWords();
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

/** @param {(showCard: ShowCard) => Promise<void>} showFirstStep */
function createSteps(showFirstStep) {
  const box = createBox("steps");
  /** @type {ShowCard} */
  const showCard = (card) => {
    box.replaceChildren(card);
    scrollTo(0, 0);
  };
  showFirstStep(showCard).catch((error) => showCard(createErrorMessage(error)));
  return [box];
}

export function createSetupView() {
  return createSteps(async (showCard) => {
    const link = await addFirstOwner();
    return link ? location.replace(link) : showProfileStep(showCard);
  });
}

/** Returns the steps for the phrase of a new key, or for one that nobody has seen. */
export function createPhraseView() {
  return createSteps((showCard) => showPhraseSteps(showCard, "", () => location.replace("#/trustlines")));
}

export function createPhraseReminder() {
  const button = createButton("Write it down now", () => location.assign("#/phrase"), "primary");
  const note = createNote(
    "Nobody has seen your firm's current phrase. Without it, a lost disk or password can lose the firm.",
  );
  return createCard("Your recovery phrase", note, createBox("buttons", button));
}
