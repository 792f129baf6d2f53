// Signs in, and shows the view that the URL fragment names.

import { openPendingInvitation, setPendingInvitation } from "./actions/invitations.js";
import {
  canWrite,
  getAccess,
  getJson,
  getToken,
  hasErrorCode,
  hasKeyReplacement,
  isOwner,
  loadAccess,
  sendRequest,
  setToken,
} from "./api.js";
import { startClickGuard } from "./components/click-guard.js";
import { refreshRegions } from "./components/live-region.js";
import { createBox, createButton, createElement, createErrorMessage, replaceChildren } from "./dom.js";
import { setCurrency } from "./format.js";
import { createDocumentsView } from "./views/documents.js";
import { createHoldsView } from "./views/holds.js";
import { createHomeView } from "./views/home.js";
import { createImportView } from "./views/import/index.js";
import { createLoginsView } from "./views/logins.js";
import { createPaymentRunView } from "./views/payment-runs.js";
import { createReportsView } from "./views/reports.js";
import { createSetOffsView } from "./views/set-offs.js";
import { createPhraseReminder, createPhraseView, createSetupView } from "./views/setup.js";
import { createJoinCard, createPasswordCard, createSignInCard } from "./views/sign-in.js";
import { createTrustlineView } from "./views/trustline.js";
import { createTrustlinesView } from "./views/trustlines.js";

const REFRESH_INTERVAL_MS = 3000;
const KEY_REPLACED_MESSAGE =
  "The node has replaced your key and your tokens. Sign in with your new password, or the link that “sinbrook page” prints. Write down your new recovery phrase, and give the new key under Trustlines to each trading partner.";

/** @type {{path: string, label: string, createView: (id?: string) => import("./dom.js").Child[], isWrite?: boolean}[]} */
const SECTIONS = [
  { path: "", label: "Home", createView: createHomeView },
  {
    path: "trustlines",
    label: "Trustlines",
    createView: (id) => (id ? createTrustlineView(id) : createTrustlinesView()),
  },
  { path: "documents", label: "Documents", createView: createDocumentsView },
  { path: "holds", label: "Holds", createView: createHoldsView },
  { path: "set-offs", label: "Set-offs", createView: createSetOffsView },
  { path: "pay", label: "Pay", createView: createPaymentRunView },
  { path: "import", label: "Import", createView: createImportView, isWrite: true },
  { path: "reports", label: "Reports", createView: createReportsView },
  { path: "account", label: "Account", createView: createLoginsView },
];
const SETUP_SECTION = { path: "setup", label: "Set-up", createView: createSetupView };
const PHRASE_SECTION = { path: "phrase", label: "Recovery phrase", createView: createPhraseView };

const header = /** @type {HTMLElement} */ (document.querySelector("header"));
const main = /** @type {HTMLElement} */ (document.querySelector("main"));
const connectionError = /** @type {HTMLElement} */ (document.getElementById("connection-error"));
/** The URL fragment whose view is shown, or null while there is none. @type {string | null} */
let shownHash = null;

/**
 * @param {string} name
 * @param {Node[]} otherNodes
 */
function showHeader(name, ...otherNodes) {
  const icon = createElement("img", { src: "/assets/icon.svg", alt: "", width: 26, height: 26 });
  header.replaceChildren(createBox("firm", icon, createElement("span", {}, name)), ...otherNodes);
}

/** @param {Element} card What the page shows in place of the sections. */
function showAlone(card) {
  shownHash = null;
  showHeader("Sinbrook");
  connectionError.replaceChildren();
  main.replaceChildren(card);
}

/** @param {unknown} [error] */
function showSignIn(error) {
  showAlone(createSignInCard(refreshPage, error));
}

async function signOut() {
  // Without an answer, the session ends at its idle timeout.
  await sendRequest("DELETE", "/v1/session", {}, { signal: AbortSignal.timeout(REFRESH_INTERVAL_MS) }).catch(() => {});
  location.assign("#token=");
}

/** @type {(status: import("#api").Status, needsPhrase: boolean) => void} */
function showSection(status, needsPhrase) {
  const [, path, id] = location.hash.match(/^#\/([\w-]*)(?:\/(\w+))?$/) ?? [];
  const sections = SECTIONS.filter(({ isWrite }) => canWrite() || !isWrite);
  const isSetup = path === "setup" && isOwner() && status.trustline_count === 0;
  const isPhrase = (path === "phrase" && isOwner()) || (path === "setup" && needsPhrase);
  const steps = (isSetup && SETUP_SECTION) || (isPhrase && PHRASE_SECTION);
  const current = steps || (sections.find((section) => section.path === path) ?? sections[0]);
  const links = sections.map(({ path, label }) =>
    createElement("a", { href: `#/${path}`, "aria-current": path === current.path && "page" }, label),
  );
  setCurrency(status.currency);
  document.title = `${current.label} · ${status.name}`;
  const facts = [!isSetup && status.currency, !canWrite() && "Read-only"].filter(Boolean).join(" · ");
  showHeader(
    status.name,
    createElement("nav", {}, ...(isSetup ? [] : links)),
    createBox("session muted", facts, createButton("Sign out", signOut, "link")),
  );
  replaceChildren(main, needsPhrase && !steps && createPhraseReminder(), ...current.createView(id));
  shownHash = location.hash;
  scrollTo(0, 0);
  if (!isSetup) openPendingInvitation();
}

/** Refreshes the view, or builds it if it is not shown yet. While the node does not answer, it says so instead. */
async function refreshPage() {
  const token = getToken();
  if (token === null) return;
  try {
    await loadAccess();
    const status = shownHash === location.hash ? null : await getJson("/v1/status");
    const needsPhrase = Boolean(status) && isOwner() && (await getJson("/v1/recovery")).needs_phrase;
    if (token !== getToken()) return;
    connectionError.replaceChildren();
    if (status && shownHash !== location.hash) showSection(status, needsPhrase);
    else await refreshRegions();
  } catch (error) {
    if (token !== getToken()) return;
    if (!hasErrorCode(error, "unauthorized")) return connectionError.replaceChildren(createErrorMessage(error));
    const refusal = getAccess().is_session ? "Your session has ended." : "The node does not accept this token.";
    const message = hasKeyReplacement() ? KEY_REPLACED_MESSAGE : refusal;
    setToken(null);
    closeDialogs();
    showSignIn(message);
  }
}

function closeDialogs() {
  for (const dialog of document.querySelectorAll("dialog")) dialog.close();
}

function handleNavigation() {
  const link = new URLSearchParams(location.hash.slice(1));
  const [linkToken, invitation, ownInvitation] = ["token", "invitation", "join"].map((name) => link.get(name));
  if (invitation) setPendingInvitation(invitation);
  if (linkToken !== null || link.has("setup") || ownInvitation) setToken(linkToken || null);
  if (linkToken !== null || (invitation && !link.has("setup"))) history.replaceState(null, "", "#/");
  closeDialogs();
  shownHash = null;
  main.replaceChildren();
  if (link.has("setup")) showAlone(createPasswordCard(link, () => location.replace("#/setup")));
  else if (ownInvitation) showAlone(createJoinCard(ownInvitation));
  else if (getToken() === null) showSignIn();
  else refreshPage();
}

/** Waits for each refresh before the next, so a busy node gets no backlog of requests. */
function scheduleRefresh() {
  setTimeout(async () => {
    if (!document.hidden) await refreshPage();
    scheduleRefresh();
  }, REFRESH_INTERVAL_MS);
}

addEventListener("hashchange", handleNavigation);
startClickGuard();
handleNavigation();
scheduleRefresh();
