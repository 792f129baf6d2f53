// The states and causes that the lists show.

import assert from "node:assert/strict";
import { test } from "node:test";
import { startPair, startWithInvoice, startWithSetOff } from "./firm.js";
import { waitUntil } from "./node.js";

test("shows only the invoice that a credit note names as credited, and both in its history", async () => {
  const { mill, bakery, id } = await startWithSetOff("1000");
  await mill.node.issueDocument(id, "invoice", "M-2", { amount: "1000" });
  await mill.showTrustline(bakery);
  await mill.clickButton("Credit note", mill.getRow("Saved documents", "M-1"));
  await mill.submitDialog({ Number: "C-1", Amount: "1000" }, "Send");
  await mill.getRow("Saved documents", /M-1.*Credited/).waitFor();
  assert.match(await mill.getRow("Saved documents", "M-2").innerText(), /Paid/);
  await mill.selectTab("Credit notes");
  await mill.clickButton("C-1");
  await mill.waitForText("dialog tbody", /Invoice M-1.*Invoice M-2/);
});

test("says that a credit note without an invoice pays the oldest due", async () => {
  const { mill } = await startPair();
  await mill.openSection("Documents");
  await mill.clickButton("Credit note");
  assert.match(await mill.page.getByRole("dialog").innerText(), /Without an invoice number.*oldest due/);
});

test("shows equal debts as held, and not as no debt", async () => {
  const { mill, bakery, id } = await startWithInvoice();
  await bakery.node.issueDocument(id, "dispute", "D-1", { invoices: ["M-1"] });
  await bakery.node.issueDocument(id, "invoice", "B-1", { amount: "1000" });
  await mill.openSection("Trustlines");
  await mill.getRow("Firms", /Bakery.*Held/).waitFor();
});

test("finds a named invoice under another spelling of its number", async () => {
  const { mill, bakery } = await startWithInvoice();
  await Promise.all([mill.showTrustline(bakery), bakery.showTrustline(mill)]);
  await mill.sendDocument("Credit note", { Number: "C-1", Amount: "100", "Corrects invoice": "m-1" });
  await mill.waitForText(".figure", /Owes you900\.00/);
  await bakery.sendDocument("Dispute", { Amount: "50", "Invoice numbers": "m-01" });
  await bakery.waitForText(".figure", "50.00 held");
});

test("drops a refusal once its number is saved in another spelling", async () => {
  const { mill, bakery, id } = await startPair();
  await mill.showTrustline(bakery);
  await bakery.node.stop();
  await mill.node.issueDocument(id, "invoice", "BIG-2", { amount: "6000" });
  await bakery.node.start();
  await mill.getRow("Refused documents", "BIG-2").waitFor();
  await mill.sendDocument("New invoice", { Number: "big-2", Amount: "600" });
  await mill.getRow("Saved documents", "big-2").waitFor();
  await mill.getCard("Refused documents").waitFor({ state: "hidden" });
});

test("names the block as the cause of a queued document", async () => {
  const { mill, bakery, id } = await startPair();
  await mill.node.sendRequest("PUT", `/v1/trustlines/${id}/block`, {});
  await mill.showTrustline(bakery);
  await mill.sendDocument("New invoice", { Number: "M-1", Amount: "100" });
  assert.match(await mill.page.locator(".toast").innerText(), /new key/);
  assert.match(await mill.getRow("Queued documents", "M-1").innerText(), /key is blocked/);
});

test("marks an announcement only for a queued payment that confirms it", async () => {
  const { mill, bakery, id } = await startWithInvoice();
  for (const number of ["T-1", "T-2"]) await bakery.node.issueDocument(id, "announcement", number, { amount: "300" });
  await bakery.node.stop();
  await mill.node.issueDocument(id, "payment", "T-2", { announcement: "T-1", decision: "record" });
  await mill.openSection("Holds");
  const rows = mill.getRow("Payments under way, disputes and holds", "T-");
  await rows.first().waitFor();
  assert.match((await rows.allTextContents()).join(), /T-2.*Confirm receipt,.*T-1.*Payment queued/);
});

test("keeps the set-offs around a dispute apart in a history, and names an announcement", async () => {
  const { mill, bakery, id } = await startPair();
  await mill.node.issueDocument(id, "invoice", "M-1", { amount: "2000" });
  const setOffAmount = async (/** @type {string} */ amount) => {
    await bakery.node.issueDocument(id, "invoice", `B-${amount}`, { amount });
    await mill.node.issueDocument(id, "approval", `B-${amount}`);
    await waitUntil("it is set off", async () => (await mill.node.getTrustline(id)).payable === "0.00");
  };
  await setOffAmount("700");
  await bakery.node.issueDocument(id, "dispute", "D-1", { amount: "100" });
  await setOffAmount("300");
  await bakery.node.issueDocument(id, "announcement", "T-1", { amount: "50" });
  await mill.openSection("Documents");
  await mill.clickButton("M-1");
  await mill.waitForText("dialog tbody", /SO-\S+700\.00.*Dispute D-1.*SO-\S+300\.00.*Announced payment T-1/);
});

test("lists no announced payment as needing attention, also beside an invoice that awaits approval", async () => {
  const { mill, bakery, id } = await startPair({ daily_approval_limit: "100" });
  await mill.node.issueDocument(id, "invoice", "M-1", { amount: "100" });
  await mill.node.issueDocument(id, "invoice", "M-2", { amount: "200" });
  await bakery.node.issueDocument(id, "announcement", "T-1", { invoices: ["M-1"] });
  await bakery.page.reload();
  await bakery.getRow("Needs attention", "M-2").waitFor();
  assert.equal(await bakery.getRow("Needs attention", /./).count(), 1);
});

test("returns to the first page when the second one has lost its last row", async () => {
  const { bakery, id } = await startWithInvoice();
  for (let index = 0; index < 21; index++)
    await bakery.node.issueDocument(id, "dispute", `D-${index}`, { amount: "1" });
  await bakery.openSection("Holds");
  await bakery.clickButton("Next");
  await bakery.waitForText(".pager", "Page 2");
  await bakery.clickButton("Release");
  await waitUntil("page 1 is shown", async () => (await bakery.page.locator("tbody tr").count()) === 20);
});
