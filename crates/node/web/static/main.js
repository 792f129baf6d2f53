// Signs in, and shows the view that the URL fragment names.

import { ApiError, getJson, getToken, setToken } from "./api.js";
import { createForm } from "./components/form.js";
import { refreshRegions } from "./components/live-region.js";
import { createBox, createCard, createElement, createErrorMessage } from "./dom.js";
import { createHoldsView } from "./views/holds.js";
import { createHomeView } from "./views/home.js";
import { createImportView } from "./views/import.js";
import { createInvoicesView } from "./views/invoices.js";
import { createReportsView } from "./views/reports.js";
import { createTrustlineView } from "./views/trustline.js";
import { createTrustlinesView } from "./views/trustlines.js";

const REFRESH_INTERVAL_MS = 3000;

/** @type {{path: string, label: string, createView: (id?: string) => Node[]}[]} */
const SECTIONS = [
  { path: "", label: "Home", createView: createHomeView },
  {
    path: "trustlines",
    label: "Trustlines",
    createView: (id) => (id ? createTrustlineView(id) : createTrustlinesView()),
  },
  { path: "invoices", label: "Invoices", createView: createInvoicesView },
  { path: "holds", label: "Holds", createView: createHoldsView },
  { path: "import", label: "Import", createView: createImportView },
  { path: "reports", label: "Reports", createView: createReportsView },
];

const header = /** @type {HTMLElement} */ (document.querySelector("header"));
const main = /** @type {HTMLElement} */ (document.querySelector("main"));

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
    return showPage();
  });
  const card = createCard("Sign in", Boolean(error) && createErrorMessage(error), form);
  card.classList.add("narrow");
  showHeader("Sinbrook");
  main.replaceChildren(card);
}

/** @param {import("./types.js").Status} status */
function showSection(status) {
  const [, path, id] = location.hash.match(/^#\/(\w*)(?:\/(\w+))?$/) ?? [];
  const current = SECTIONS.find((section) => section.path === path) ?? SECTIONS[0];
  const links = SECTIONS.map(({ path, label }) =>
    createElement("a", { href: `#/${path}`, "aria-current": path === current.path && "page" }, label),
  );
  document.title = `${current.label} · ${status.name}`;
  const signOutLink = createElement("a", { href: "#token=" }, "Sign out");
  showHeader(status.name, createElement("nav", {}, ...links), createBox("session muted", status.currency, signOutLink));
  main.replaceChildren(...current.createView(id));
  scrollTo(0, 0);
}

async function showPage() {
  const linkToken = new URLSearchParams(location.hash.slice(1)).get("token");
  if (linkToken !== null) {
    setToken(linkToken || null);
    history.replaceState(null, "", "#/");
  }
  document.querySelector("dialog")?.close();
  if (getToken() === null) return showSignIn();
  try {
    showSection(await getJson("/v1/status"));
  } catch (error) {
    if (!(error instanceof ApiError && error.code === "unauthorized")) {
      return main.replaceChildren(createErrorMessage(error));
    }
    setToken(null);
    showSignIn("The node does not accept this token.");
  }
}

/**
 * Waits for each refresh before the next, so a busy node gets no backlog of requests. A region in which the user aims
 * at a button is left alone, because a new row could put another document's button in its position.
 */
async function refreshPeriodically() {
  const regions = document.querySelectorAll(".live-region:not(:has(button:hover, button:focus-visible))");
  if (!document.hidden) await refreshRegions(regions);
  setTimeout(refreshPeriodically, REFRESH_INTERVAL_MS);
}

addEventListener("hashchange", showPage);
showPage();
refreshPeriodically();
