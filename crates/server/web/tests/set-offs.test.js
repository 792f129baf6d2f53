// Clearing, notices, statements and exports.

import assert from "node:assert/strict";
import { test } from "node:test";
import { startFirm, startPair } from "./firm.js";
import { waitUntil } from "./node.js";

/** Starts a bakery with clearing off, in a cycle of 300.50 with a mill and a café. */
async function startCycle() {
  const [mill, bakery, cafe] = await Promise.all(["Mill", "Bakery", "Café"].map((name) => startFirm(name)));
  await bakery.node.sendRequest("PUT", "/v1/clearing", { enabled: false });
  for (const [supplier, customer, amount] of /** @type {const} */ ([
    [mill, bakery, "900"],
    [bakery, cafe, "300.50"],
    [cafe, mill, "700"],
  ])) {
    const id = await supplier.node.openTrustline(customer.node, { account_code: "C-1" }, { account_code: "S-1" });
    await supplier.node.issueDocument(id, "invoice", `${supplier.node.name}-1`, { amount });
  }
  return bakery;
}

/** @param {import("./firm.js").Firm} firm Waits until the cycle of `startCycle` is cleared, and makes that final. */
async function finalizeCycle({ node }) {
  const loadItems = async () =>
    /** @type {import("#api").Trustline[]} */ ((await node.sendRequest("GET", "/v1/trustlines")).items);
  await waitUntil("the cycle is cleared", async () =>
    (await loadItems()).every(({ provisional }) => provisional.endsWith("300.50")),
  );
  for (const { id } of await loadItems()) await node.sendRequest("POST", `/v1/trustlines/${id}/finalize`);
}

test("switches clearing on, and shows the set-off on the home page and as a notice", async () => {
  const bakery = await startCycle();
  await bakery.openSection("Set-offs");
  await bakery.waitForText(".muted", "Clearing is off");
  await bakery.clickButton("Clearing hours and switch");
  await bakery.submitDialog({ "Take part in clearing": true }, "Save");
  await finalizeCycle(bakery);
  const notice = await bakery.downloadFile("Download", bakery.getRow("Set-off notices", /Mill.*300\.50/));
  assert.match(notice.text, /Mill-1/);
  assert.doesNotMatch(notice.text, /Café/);

  await bakery.openSection("Home");
  await bakery.waitForText(".figure", /Debt cleared\s*300\.50/);
  await bakery.page.getByRole("img", { name: "Own credit freed: 300.50" }).waitFor();
  await bakery.waitForText(".diagram", /Mill \(S-1\)599\.50/);
});

test("shows why a debt is not cleared, and counts opposite invoices before and after their set-off", async () => {
  const { mill, bakery, id } = await startPair();
  await mill.node.issueDocument(id, "invoice", "M-1", { amount: "300" });
  await mill.openSection("Trustlines");
  await mill.getRow("Firms", "No cycle found").waitFor();
  await bakery.node.sendRequest("PUT", "/v1/clearing", { enabled: false });
  await mill.showTrustline(bakery);
  await mill.waitForText(".muted", /Paused by them.*has switched clearing off/);
  await mill.waitForText("dl", "Can be set off now0.00");

  mill.node.runCommand("set-off", "Bakery", "--set-off", "off");
  mill.node.runCommand("limit", "Bakery", "--accepted-limit", "500");
  bakery.node.runCommand("limit", "Mill", "--granted-limit", "500");
  await bakery.node.issueDocument(id, "invoice", "B-1", { amount: "200" });
  await bakery.waitForText(".figures", /Owed to you200\.00.*You owe300\.00.*Debt cleared0\.00/);
  await mill.clickButton("M-1");
  await mill.waitForText("dialog dl", "StatusOpen");
  mill.node.runCommand("set-off", "Bakery", "--set-off", "on");
  await bakery.waitForText(".figures", /Owed to you0\.00.*You owe100\.00.*Debt cleared200\.00/);
  await bakery.page.getByRole("img", { name: "Own credit freed: 200.00" }).waitFor();
  await mill.waitForText("dialog dl", "Remainder100.00StatusPartly paid");
});

test("shows a set-off that awaits the other firm beside the totals", async () => {
  const bakery = await startFirm("Bakery");
  // A real one needs a node that fails within the milliseconds of a lift.
  const json = { ...(await bakery.node.sendRequest("GET", "/v1/status")), payable_awaiting_peer: "10000.00" };
  await bakery.page.route(/\/v1\/status/, (route) => route.fulfill({ json }));
  await bakery.waitForText(".figure", /You owe.*10,000\.00 more is set off, awaiting the other firm/);
});

test("sets the terms of new trustlines, which an invitation then starts from", async () => {
  const bakery = await startFirm("Bakery");
  await bakery.openSection("Set-offs");
  await bakery.clickButton("Terms of new trustlines");
  await bakery.submitDialog({ "Hours to wait after an invoice": "72" }, "Save");
  await bakery.waitForText(".toast", "Not before 72 hours");
  await bakery.openSection("Trustlines");
  await bakery.clickButton("Invite a firm");
  assert.equal(await bakery.page.getByLabel("Hours to wait after an invoice").inputValue(), "72");
});

test("sets clearing hours", async () => {
  const bakery = await startFirm("Bakery");
  await bakery.openSection("Set-offs");
  await bakery.clickButton("Clearing hours and switch");
  await bakery.submitDialog({ From: "08:00" }, "Save");
  await bakery.waitForText("dialog .error", "Fill in both");
  await bakery.submitDialog({ Until: "17:00" }, "Save");
  await bakery.waitForText(".muted", /Clearing runs from 08:00 to 17:00 \([A-Z]\S+\)/);
});

test("downloads reports, and one firm's statements without the others' invoices", async () => {
  const bakery = await startCycle();
  await bakery.node.sendRequest("PUT", "/v1/clearing", { enabled: true });
  await finalizeCycle(bakery);
  await bakery.waitForText(".figures", /Debt cleared300\.50.*Credit freed300\.50/);
  await bakery.openSection("Reports");
  assert.equal(await bakery.page.locator("h2").first().textContent(), "Set-off notices");

  for (const title of ["Set-off notices", "Set-off statement", "Counterparty statement"]) {
    const card = bakery.getCard(title);
    await card.getByLabel("Firm", { exact: true }).selectOption({ label: "Café (C-1)" });
    await card.getByLabel("Format").selectOption("csv");
    const { name, text } = await bakery.downloadFile("Download", card);
    assert.match(name, /Café.*\.csv$/);
    for (const expected of [/^\ufeff/, /EUR/, /Bakery-1/, /300\.50/]) assert.match(text, expected);
    assert.doesNotMatch(text, /Mill/);
  }

  const exportCard = bakery.getCard("Export to your accounts");
  await exportCard.getByLabel("From").fill("2020-01-01");
  await exportCard.getByLabel("To", { exact: true }).fill("2999-12-31");
  await bakery.clickButton("Download", exportCard);
  await bakery.waitForText(".error", "set “Include today's notices, which can still grow”");
  await exportCard.getByLabel("Include today's notices, which can still grow").check();
  await exportCard.getByLabel("Program").selectOption("Sage 50");
  await bakery.clickButton("Download", exportCard);
  await bakery.waitForText(".error", "needs the clearing account");
  await exportCard.getByLabel("Clearing account").fill("1250");
  assert.match((await bakery.downloadFile("Download", exportCard)).text, /C-1,1250,.*300\.50/);
  assert.match((await bakery.downloadFile("Download", bakery.getCard("Journal export"))).text, /300\.50/);
  assert.match((await bakery.downloadFile("Download", bakery.getCard("Signed total"))).text, /"cleared": "300\.50"/);
  assert.match((await bakery.downloadFile("Download backup")).text, /^age-encryption/);
});

test("warns of a set-off whose deadline is near, and names the awaited firm", async () => {
  const bakery = await startFirm("Bakery");
  // A real reservation would take days to get here.
  /** @type {Partial<import("#api").ReservationItem>} */
  const reservation = {
    peer_name: "Mill",
    direction: "payable",
    amount: "1200.00",
    reserved_at: new Date(Date.now() - 4 * 86_400_000).toISOString(),
    awaited_peer_name: "Café",
    deadline: "2031-02-15T12:00:00Z",
    is_deadline_near: true,
  };
  await bakery.page.route(/\/v1\/reservations/, (route) => route.fulfill({ json: { items: [reservation] } }));
  await bakery.openSection("Set-offs");
  await bakery.getRow("Waiting set-offs", /MillPayable1,200\.004 daysDeadline near.*Feb 2031.*Ask Café/).waitFor();
});
