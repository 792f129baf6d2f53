// Takes three firms from their first invitation to a statement, in a real browser. Each test builds on the earlier ones.

import assert from "node:assert/strict";
import { readFile } from "node:fs/promises";
import { after, afterEach, before, test } from "node:test";
import { clickButton, launchBrowser, openPage, openSection, submitDialog, TestNode, waitUntil } from "./support.js";

/** @import { Browser, Page } from "playwright-core" */
/** @typedef {{node: TestNode, page: Page}} Firm */

const MARKUP = '<img src=x onerror="document.title=1">';
const nodes = ["Bakery", "Mill", `Café ${MARKUP}`].map((name) => new TestNode(name));
/** @type {string[]} */
const problems = [];
/** @type {Browser} */
let browser;
/** @type {Firm} */
let bakery;
/** @type {Firm} */
let mill;
/** @type {Firm} */
let cafe;

before(async () => {
  browser = await launchBrowser();
  await Promise.all(nodes.map((node) => node.start()));
  [bakery, mill, cafe] = await Promise.all(
    nodes.map(async (node) => ({ node, page: await openPage(browser, node.link, problems) })),
  );
});
afterEach(() => assert.deepEqual(problems.splice(0), []));
after(() => Promise.all([browser?.close(), ...nodes.map((node) => node.remove())]));

/** @type {(firm: Firm, selector: string, hasText: string | RegExp) => Promise<void>} */
const waitForText = ({ page }, selector, hasText) => page.locator(selector, { hasText }).first().waitFor();

/** @type {(firm: Firm, peer: Firm) => Promise<void>} */
async function openTrustline(firm, peer) {
  await openSection(firm.page, "Home");
  await openSection(firm.page, "Trustlines");
  await firm.page.getByRole("link", { name: peer.node.name }).click();
  await waitForText(firm, "h1", peer.node.name);
}

/** @type {(firm: Firm, title: string, values: Record<string, string>) => Promise<void>} */
async function sendDocument({ page }, title, values) {
  await clickButton(page, title);
  await submitDialog(page, values, "Send");
}

/** @type {(page: Page, start: () => Promise<unknown>) => Promise<string>} */
async function readDownload(page, start) {
  const [download] = await Promise.all([page.waitForEvent("download"), start()]);
  return readFile(await download.path(), "utf8");
}

test("signs in by link or form, and leaves the token out of the URL", async () => {
  await waitForText(bakery, "h1", "Overview");
  assert.equal(new URL(bakery.page.url()).hash, "#/");
  await bakery.page.getByRole("link", { name: "Sign out" }).click();
  await bakery.page.getByLabel("Token").fill("wrong");
  await clickButton(bakery.page, "Sign in");
  await waitForText(bakery, ".error", "does not accept this token");
  await bakery.page.getByLabel("Token").fill(bakery.node.link.split("token=")[1]);
  await clickButton(bakery.page, "Sign in");
  await waitForText(bakery, "h1", "Overview");
});

test("opens trustlines with invitations, and shows names as text", async () => {
  for (const [supplier, customer] of [
    [mill, bakery],
    [bakery, cafe],
    [cafe, mill],
  ]) {
    await openSection(supplier.page, "Trustlines");
    await clickButton(supplier.page, "Invite a firm");
    await submitDialog(supplier.page, { "They may owe you": "5000", "You may owe them": "100" }, "Create invitation");
    const invitation = await supplier.page.getByRole("textbox", { name: "Invitation" }).inputValue();
    await clickButton(supplier.page, "Done");

    await openSection(customer.page, "Trustlines");
    await clickButton(customer.page, "Accept an invitation");
    await submitDialog(customer.page, { Invitation: invitation }, "Continue");
    await waitForText(customer, "dialog h2", `Invitation from ${supplier.node.name}`);
    await submitDialog(customer.page, { "Approve per day": "1000" }, "Accept");
    await customer.page.getByRole("row", { name: supplier.node.name }).getByText("Online").waitFor();
  }
  assert.equal(await mill.page.locator("main img").count(), 0);
});

test("clears a cycle of invoices, and shows it on the home page and in the statement", async () => {
  for (const [supplier, customer, Amount] of /** @type {const} */ ([
    [mill, bakery, "900"],
    [bakery, cafe, "300,50"],
    [cafe, mill, "700"],
  ])) {
    await openSection(supplier.page, "Home");
    await clickButton(supplier.page, "New invoice");
    await supplier.page.getByRole("dialog").getByLabel("Trustline").selectOption({ label: customer.node.name });
    await submitDialog(supplier.page, { Number: `1 ${MARKUP}`, Amount }, "Send");
    await waitForText(supplier, ".notice:has(.saved)", `Invoice 1 ${MARKUP}`);
  }
  await waitForText(bakery, ".figure", /Debt cleared\s*300\.50/);
  await bakery.page.getByRole("img", { name: "Own credit freed: 300.50" }).waitFor();
  await waitForText(bakery, ".diagram", /Mill\s*599\.50/);

  await openSection(bakery.page, "Reports");
  for (const [name, expected] of /** @type {const} */ ([
    ["Set-off statement", /300\.50/],
    ["Journal export", /300\.50/],
    ["Backup", /^SQLite format 3/],
  ])) {
    const button = bakery.page.getByRole("region", { name }).getByRole("button");
    assert.match(await readDownload(bakery.page, () => button.click()), expected);
  }
});

test("names the shortfall of a refused invoice, and approves a held one in one step", async () => {
  await openTrustline(mill, bakery);
  await sendDocument(mill, "New invoice", { Number: "2", Amount: "4500" });
  await waitForText(mill, "dialog .error", "exceeds the limit of 5000.00 by 99.50");
  await submitDialog(mill.page, { Amount: "400" }, "Send");
  await waitForText(mill, "tr", /400\.00\s*Awaiting approval/);

  await openSection(bakery.page, "Home");
  await clickButton(bakery.page, "Approve");
  await waitForText(bakery, ".card", "Nothing needs your attention");
});

test("disputes, releases, announces and confirms", async () => {
  await openTrustline(bakery, mill);
  const invoiceRow = bakery.page.getByRole("row", { name: /^2 Payable/ });
  await clickButton(invoiceRow, "Dispute");
  await submitDialog(bakery.page, { Amount: "150" }, "Send");
  await waitForText(bakery, ".figure", "150.00 held");
  await invoiceRow.getByText("Held", { exact: true }).waitFor();
  await clickButton(bakery.page, "Release");
  await waitForText(bakery, ".figure", /999\.50\s*0\.00 held/);
  // The row refreshes independently of the figure, and a held invoice gets no default amount.
  await invoiceRow.getByText("Open", { exact: true }).waitFor();

  await clickButton(invoiceRow, "Announce payment");
  await submitDialog(bakery.page, { "Bank reference": "T-1" }, "Send");
  await openSection(mill.page, "Home");
  await clickButton(mill.page, "Confirm receipt");
  await submitDialog(mill.page, {}, "Confirm");
  await invoiceRow.getByText("Paid", { exact: true }).waitFor();
  const button = bakery.page.getByRole("region", { name: "Counterparty statement" }).getByRole("button");
  assert.match(await readDownload(bakery.page, () => button.click()), /599\.50/);
});

test("raises the own limit for a credit note that reverses the balance", async () => {
  await clickButton(bakery.page, "Change limits");
  await submitDialog(bakery.page, { "They may owe you": "500" }, "Save");
  await waitForText(bakery, ".figure", "You set 500.00");
  await openTrustline(mill, bakery);
  await sendDocument(mill, "Credit note", { Number: "C-1", Amount: "799.50" });
  await clickButton(mill.page, "Raise and send");
  await waitForText(mill, ".figure", /You owe\s*200\.00/);
});

test("previews and imports a file, with search and pages", async () => {
  await openTrustline(bakery, cafe);
  await clickButton(bakery.page, "Account code");
  await submitDialog(bakery.page, { "Account code": "CAFE01" }, "Save");
  await waitForText(bakery, ".muted", "CAFE01");

  const rows = Array.from({ length: 25 }, (_, index) => `CAFE01;R-${index};2,00;01/02/2027`);
  const text = ["Kunde;number;amount;due_date", ...rows, "Farm;F-1;1,00;"].join("\n");
  await openSection(bakery.page, "Import");
  await bakery.page
    .getByLabel("Files", { exact: true })
    .setInputFiles({ name: "a.csv", mimeType: "text/csv", buffer: Buffer.from(text) });
  await waitForText(bakery, ".error", "no column for counterparty");
  await bakery.page.getByLabel("Counterparty column").fill("Kunde");
  await bakery.page.keyboard.press("Tab");
  await waitForText(bakery, ".error", /row 2.*is ambiguous.*“Date order”/);
  await bakery.page.getByLabel("Date order").selectOption("day_first");
  await waitForText(bakery, "tr", /Farm.*Refused.*no trustline/);
  await clickButton(bakery.page, "Post 25 documents");
  await waitForText(bakery, ".toolbar", /Saved\s*25/);

  await openSection(bakery.page, "Invoices");
  const list = bakery.page.getByRole("region", { name: "Saved invoices" });
  await list.getByLabel("Search").fill("R-");
  await clickButton(list, "Next");
  await waitUntil("page 2 has 5 rows", async () => (await list.getByRole("row", { name: "2027-02-01" }).count()) === 5);
});

test("tells a queued invoice from a saved one, and closes a trustline", async () => {
  await cafe.node.stop();
  await openTrustline(bakery, cafe);
  await sendDocument(bakery, "New invoice", { Number: "Q-1", Amount: "10" });
  await waitForText(bakery, ".notice:has(.queued)", "Invoice Q-1 is not saved yet");
  await waitForText(bakery, "tr:has(.queued)", "Q-1");
  await cafe.node.start();
  await waitForText(bakery, "tr:has(.open)", "Q-1");
  await bakery.page.getByRole("region", { name: "Queued documents" }).waitFor({ state: "hidden" });

  await clickButton(bakery.page, "Close");
  await submitDialog(bakery.page, {}, "Close trustline");
  await waitForText(bakery, ".badge", "Closed");
});

test("invites many firms from a file, and revokes an invitation", async () => {
  await openSection(bakery.page, "Trustlines");
  const buffer = Buffer.from("account_code,granted_limit,accepted_limit\nFARM01,100,0\n");
  await bakery.page.getByLabel("Accounts file").setInputFiles({ name: "a.csv", mimeType: "text/csv", buffer });
  await clickButton(bakery.page, "Apply");
  await waitForText(bakery, "tr", /FARM01.*Invited/);
  await clickButton(bakery.page, "Revoke");
  const invitations = bakery.page.getByRole("region", { name: "Invitations" });
  await invitations.getByRole("button", { name: "Revoke" }).waitFor({ state: "detached" });
  assert.equal(await bakery.page.locator(".notice .failed").count(), 0);
});

test("fits a phone in every section", async () => {
  await bakery.page.setViewportSize({ width: 360, height: 740 });
  for (const name of ["Home", "Trustlines", "Invoices", "Holds", "Import", "Reports"]) {
    await openSection(bakery.page, name);
    await waitUntil("all data is loaded", async () => (await bakery.page.getByText("Loading…").count()) === 0);
    assert.equal(await bakery.page.locator("main .error").count(), 0, name);
    assert.equal(await bakery.page.evaluate(() => document.documentElement.scrollWidth), 360, name);
  }
});

test("gives a page of another origin no access to the API", async () => {
  // The health route of another test node stands in for another site, because it has no content security policy.
  await bakery.page.goto(new URL("/health", mill.node.link).href);
  const results = await bakery.page.evaluate(async (link) => {
    const url = new URL("/v1/status", link);
    const requests = [{ credentials: "include" }, { headers: { authorization: `Bearer ${link.split("token=")[1]}` } }];
    const responses = requests.map((request) => fetch(url, /** @type {RequestInit} */ (request)));
    return (await Promise.allSettled(responses)).map(({ status }) => status);
  }, bakery.node.link);
  assert.deepEqual(results, ["rejected", "rejected"]);
  assert.deepEqual(await bakery.page.context().cookies(), []);
  problems.length = 0;
});
