// Record payment and Confirm receipt book one transfer once.

import assert from "node:assert/strict";
import { test } from "node:test";
import { startWithInvoice } from "./firm.js";

const TRANSFERS = "Bank transfers to decide";

test("records a short transfer as the payment of its announcement", async () => {
  const { mill, bakery, id } = await startWithInvoice();
  await bakery.node.issueDocument(id, "announcement", "T-1", { amount: "500" });
  await mill.previewStatement("Bakery,485,T-1");
  await mill.clickButton("Hold these invoices");
  await mill.sendDocument("Record payment", {}, mill.getRow("Result", /T-1.*Unmatched/));
  await mill.waitForText(".totals", "Already saved 1 row, 485.00");
  assert.deepEqual((await mill.node.sendRequest("GET", "/v1/holds")).items, []);
  assert.equal((await mill.node.getTrustline(id)).balance, "515.00");
});

test("asks before it confirms an announcement whose money was recorded from a preview", async () => {
  const { mill, bakery, id } = await startWithInvoice();
  await bakery.node.issueDocument(id, "announcement", "T-1", { amount: "500" });
  await mill.previewStatement("Bakery,485,T-1");
  await mill.sendDocument("Record payment", {}, mill.getRow("Preview", /T-1.*Unmatched/));
  await mill.waitForText(".totals", "Already saved 1 row, 485.00");
  await mill.showTrustline(bakery);
  await mill.clickButton("Confirm receipt");
  await mill.submitDialog({}, "Confirm");
  await mill.waitForText("dialog", /may be the same money as payment.*of 485\.00/);
  await mill.page.getByLabel("It is").selectOption("duplicate");
  await mill.submitDialog({}, "Confirm");
  await mill.waitForText(".figure", /515\.00\s*0\.00 held/);
});

test("accepts the announced amount after a credit note, and asks about ten times as much", async () => {
  const { mill, bakery, id } = await startWithInvoice();
  await mill.node.issueDocument(id, "invoice", "M-2", { amount: "220" });
  await bakery.node.issueDocument(id, "announcement", "T-1", { invoices: ["M-2"] });
  await mill.node.issueDocument(id, "credit_note", "C-1", { amount: "20", invoice: "M-2" });
  await mill.showTrustline(bakery);
  await mill.clickButton("Confirm receipt");
  await mill.submitDialog({ Amount: "2200" }, "Confirm");
  await mill.waitForText("dialog", /far above the expected 220\.00/);
  await mill.submitDialog({}, "Cancel");
  await mill.clickButton("Confirm receipt");
  await mill.submitDialog({ Amount: "220" }, "Confirm");
  await mill.waitForText(".figure", /980\.00\s*0\.00 held/);
});

test("pays the invoice that another payer names, and restores the debt after a return", async () => {
  const { mill, id } = await startWithInvoice();
  await mill.node.issueDocument(id, "invoice", "M-2", { amount: "200" });
  await mill.previewStatement("J. Baker,200,M-2", "J. Baker,-203,Reversal M-2");
  await mill.clickButton("Hold these invoices");
  await mill.getCard("Result").waitFor();
  await mill.openSection("Home");
  await mill.clickButton("Review", mill.getRow("Needs attention", "need a decision: 2"));
  await mill.sendDocument("Record payment", {}, mill.getCard(TRANSFERS));
  await mill.clickButton("Record anyway");
  await mill.getRow("Saved documents", /M-2.*Paid/).waitFor();
  await mill.clickButton("Returned", mill.getRow(TRANSFERS, "Reversal"));
  await mill.submitDialog({}, "Confirm");
  await mill.getCard(TRANSFERS).waitFor({ state: "hidden" });
  assert.equal((await mill.node.getTrustline(id)).balance, "1200.00");
});

test("posts a statement whose rows are all skipped, so that a later invoice is held", async () => {
  const { mill, id } = await startWithInvoice();
  await mill.previewStatement("J Smith,500,INV-1001");
  await mill.clickButton("Remember skipped rows");
  await mill.getCard("Result").waitFor();
  await mill.node.issueDocument(id, "invoice", "INV-1001", { amount: "500" });
  assert.equal((await mill.node.sendRequest("GET", "/v1/holds")).items.length, 1);
});
