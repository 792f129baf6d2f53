// Signs in, and shows the view that the URL fragment names.

import { canWrite, getJson, getToken, hasErrorCode, hasKeyReplacement, loadAccess, setToken } from "./api.js";
import { startClickGuard } from "./components/click-guard.js";
import { createForm } from "./components/form.js";
import { refreshRegions } from "./components/live-region.js";
import { createBox, createCard, createElement, createErrorMessage, replaceChildren } from "./dom.js";
import { setCurrency } from "./format.js";
import { createDocumentsView } from "./views/documents.js";
import { createHoldsView } from "./views/holds.js";
import { createHomeView } from "./views/home.js";
import { createImportView } from "./views/import/index.js";
import { createReportsView } from "./views/reports.js";
import { createSetOffsView } from "./views/set-offs.js";
import { createTrustlineView } from "./views/trustline.js";
import { createTrustlinesView } from "./views/trustlines.js";

const REFRESH_INTERVAL_MS = 3000;
const KEY_REPLACED_MESSAGE =
  "The node has replaced your key and your tokens. Sign in with the link that “sinbrook page” prints, and give the new key under Trustlines to each trading partner.";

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
  { path: "import", label: "Import", createView: createImportView, isWrite: true },
  { path: "reports", label: "Reports", createView: createReportsView },
];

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
  header.replaceChildren(createBox("firm", icon, name), ...otherNodes);
}

/** @param {unknown} [error] */
function showSignIn(error) {
  const hint = "It is the api_token in config.toml. The command “sinbrook page” prints a link that signs you in.";
  const form = createForm([{ name: "token", label: "Token", type: "password", hint }], "Sign in", ({ token }) => {
    setToken(token);
    return refreshPage();
  });
  const card = createCard("Sign in", Boolean(error) && createErrorMessage(error), form);
  card.classList.add("narrow");
  shownHash = null;
  showHeader("Sinbrook");
  connectionError.replaceChildren();
  main.replaceChildren(card);
}

/** @param {import("#api").Status} status */
function showSection(status) {
  const [, path, id] = location.hash.match(/^#\/([\w-]*)(?:\/(\w+))?$/) ?? [];
  const sections = SECTIONS.filter(({ isWrite }) => canWrite() || !isWrite);
  const current = sections.find((section) => section.path === path) ?? sections[0];
  const links = sections.map(({ path, label }) =>
    createElement("a", { href: `#/${path}`, "aria-current": path === current.path && "page" }, label),
  );
  setCurrency(status.currency);
  document.title = `${current.label} · ${status.name}`;
  const signOutLink = createElement("a", { href: "#token=" }, "Sign out");
  showHeader(
    status.name,
    createElement("nav", {}, ...links),
    createBox("session muted", canWrite() ? status.currency : `${status.currency} · Read-only`, signOutLink),
  );
  replaceChildren(main, ...current.createView(id));
  shownHash = location.hash;
  scrollTo(0, 0);
}

/** Refreshes the view, or builds it if it is not shown yet. While the node does not answer, it says so instead. */
async function refreshPage() {
  const token = getToken();
  if (token === null) return;
  try {
    await loadAccess();
    const status = shownHash === location.hash ? null : await getJson("/v1/status");
    if (token !== getToken()) return;
    connectionError.replaceChildren();
    if (status && shownHash !== location.hash) showSection(status);
    else await refreshRegions();
  } catch (error) {
    if (token !== getToken()) return;
    if (!hasErrorCode(error, "unauthorized")) return connectionError.replaceChildren(createErrorMessage(error));
    const message = hasKeyReplacement() ? KEY_REPLACED_MESSAGE : "The node does not accept this token.";
    setToken(null);
    closeDialogs();
    showSignIn(message);
  }
}

function closeDialogs() {
  for (const dialog of document.querySelectorAll("dialog")) dialog.close();
}

function handleNavigation() {
  const linkToken = new URLSearchParams(location.hash.slice(1)).get("token");
  if (linkToken !== null) {
    setToken(linkToken || null);
    history.replaceState(null, "", "#/");
  }
  closeDialogs();
  shownHash = null;
  main.replaceChildren();
  if (getToken() === null) showSignIn();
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
