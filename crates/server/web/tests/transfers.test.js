// Bank statements, and the decisions about their rows.

import assert from "node:assert/strict";
import { test } from "node:test";
import { startPair, startWithInvoice, TODAY } from "./firm.js";

const TRANSFERS = "Bank transfers to decide";

test("books the credits of a bank statement only once its days are confirmed", async () => {
  const { mill, id } = await startWithInvoice();
  mill.node.runCommand("source", "bank", "--from", TODAY);
  await mill.previewStatement("Bakery,400,M-1", "Bakery,8,Thanks", "Tenant,70,Rent");
  await mill.waitForText(".totals", "Pending 2 rows, 408.00");
  await mill.page.getByLabel("Complete through").fill(TODAY);
  await mill.clickButton("Confirm these days");
  await mill.clickButton("Record 2 payments");
  await mill.waitForText(".totals", "Saved 2 rows, 408.00");
  assert.equal((await mill.node.getTrustline(id)).balance, "592.00");
});

test("records a short transfer as the payment of its announcement", async () => {
  const { mill, bakery, id } = await startWithInvoice();
  await bakery.node.issueDocument(id, "announcement", "T-1", { amount: "500" });
  await mill.previewStatement("Bakery,485,T-1");
  await mill.clickButton("Import");
  await mill.page.getByRole("link", { name: "Decide the unmatched rows" }).click();
  await mill.sendDocument("Record payment", {}, mill.getRow(TRANSFERS, "T-1"));
  await mill.waitForText(".toast:has(.saved)", "It records transfer");
  assert.deepEqual((await mill.node.sendRequest("GET", "/v1/holds")).items, []);
  assert.equal((await mill.node.getTrustline(id)).balance, "515.00");
});

test("accepts the announced amount after a credit note, and asks about ten times as much", async () => {
  const { mill, bakery, id } = await startWithInvoice();
  await mill.node.issueDocument(id, "invoice", "M-2", { amount: "220" });
  await bakery.node.issueDocument(id, "announcement", "T-1", { invoices: ["M-2"] });
  await mill.node.issueDocument(id, "credit_note", "C-1", { amount: "20", invoice: "M-2" });
  await mill.showTrustline(bakery);
  await mill.clickButton("Confirm receipt");
  await mill.submitDialog({ Amount: "2200" }, "Confirm");
  await mill.waitForText("dialog", /over twice the announced 220\.00/);
  await mill.submitDialog({}, "Cancel");
  await mill.clickButton("Confirm receipt");
  await mill.submitDialog({ Amount: "220" }, "Confirm");
  await mill.waitForText(".figure", /980\.00\s*0\.00 held/);
});

test("pays the invoice that another payer names, and restores the debt after a return", async () => {
  const { mill, id } = await startWithInvoice();
  await mill.node.issueDocument(id, "invoice", "M-2", { amount: "200" });
  await mill.previewStatement("J. Baker,200,M-2", "J. Baker,-203,Reversal M-2");
  await mill.clickButton("Import");
  await mill.getCard("Result").waitFor();
  await mill.openSection("Home");
  await mill.clickButton("Review", mill.getRow("Needs attention", "decision"));
  await mill.sendDocument("Record payment", {}, mill.getCard(TRANSFERS));
  await mill.getRow("Saved documents", /M-2.*Paid/).waitFor();
  await mill.clickButton("Returned", mill.getCard(TRANSFERS));
  await mill.submitDialog({ Amount: "200" }, "Confirm");
  await mill.getCard(TRANSFERS).waitFor({ state: "hidden" });
  assert.equal((await mill.node.getTrustline(id)).balance, "1200.00");
});

test("ends a pending bank credit once all payments of its day are typed", async () => {
  const { mill, id } = await startWithInvoice();
  await mill.previewStatement("Bakery,75,Thanks");
  await mill.clickButton("Import");
  await mill.getCard("Result").waitFor();
  await mill.node.issueDocument(id, "payment", "P-1", { amount: "75" });
  await mill.openSection("Holds");
  await mill.getRow(TRANSFERS, "Thanks").waitFor();
  await mill.clickButton("All payments are recorded");
  await mill.submitDialog({ "Payments and credit notes are recorded through": TODAY }, "Confirm");
  await mill.getCard(TRANSFERS).waitFor({ state: "hidden" });
  assert.equal((await mill.node.getTrustline(id)).peer.clearable, "925.00");
});

test("lists the firm's own debit, and asks before a customer records a payment", async () => {
  const { mill, bakery, id } = await startWithInvoice();
  await bakery.previewStatement("Mill,-400,M-1");
  await bakery.clickButton("Import");
  await bakery.getCard("Result").waitFor();
  await bakery.showTrustline(mill);
  await bakery.getRow("Pending until the source has them", /M-1.*400\.00/).waitFor();
  await bakery.sendDocument("Record payment", { "Bank reference": "T-1", Amount: "400" });
  await bakery.waitForText("dialog", /never invoiced Mill.*raises its own debt/);
  assert.equal((await bakery.node.getTrustline(id)).balance, "-1000.00");
});

test("withdraws an announcement only after a question", async () => {
  const { mill, bakery, id } = await startPair();
  await mill.node.issueDocument(id, "invoice", "M-1", { amount: "400" });
  await bakery.showTrustline(mill);
  await bakery.sendDocument("Announce payment", { "Bank reference": "T-1" }, bakery.getRow("Saved documents", "M-1"));
  await bakery.clickButton("Withdraw announcement");
  await bakery.waitForText("dialog", "pay it twice");
  assert.equal((await bakery.node.getTrustline(id)).own.held, "400.00");
  await bakery.submitDialog({ "This payment was not sent, or has come back": true }, "Withdraw");
  await bakery.waitForText(".figure", /400\.00\s*0\.00 held/);
});

test("posts nothing while the day on screen differs from the confirmed one", async () => {
  const { mill, id } = await startWithInvoice();
  mill.node.runCommand("source", "bank", "--from", TODAY);
  await mill.previewStatement("Bakery,400,M-1");
  await mill.page.getByLabel("Complete through").fill(TODAY);
  await mill.clickButton("Confirm these days");
  await mill.waitForText(".totals", "New 1 row, 400.00");
  await mill.page.getByLabel("Complete through").fill("2020-01-01");
  await mill.clickButton("Record 1 payment");
  await mill.waitForText(".error", "changed an answer");
  assert.equal((await mill.node.getTrustline(id)).balance, "1000.00");
});

test("reuses no attested day for the next file", async () => {
  const { mill } = await startPair();
  const buildFiles = (/** @type {string} */ number) => ({
    "sales.csv": ["counterparty,number,amount", `Bakery,${number},10`],
  });
  await mill.previewFiles("Invoices", buildFiles("M-1"));
  await mill.page.getByText("Options and columns").click();
  await mill.page.getByLabel("Payments recorded up to").fill(TODAY);
  await mill.chooseFiles(buildFiles("M-2"));
  await mill.waitForText("td", "M-2");
  assert.equal(await mill.page.getByLabel("Payments recorded up to").inputValue(), "");
});
