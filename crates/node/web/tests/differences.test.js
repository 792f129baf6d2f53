// A held row of an invoice file offers only what can resolve it.

import assert from "node:assert/strict";
import { test } from "node:test";
import { startPair, startWithInvoice, startWithSetOff, TODAY } from "./firm.js";

const QUICKBOOKS_HEADER = "Date,Transaction Type,Num,Customer,Memo/Description,Amount,Open Balance";
const HEADER = "counterparty,number,amount,open_amount";

/** @param {import("./firm.js").Firm} firm Returns the labels of the buttons of the previewed difference of M-1. */
async function listRowButtons(firm) {
  const row = firm.getRow("Preview", /M-1.*held/);
  await row.waitFor();
  return row.getByRole("button").allTextContents();
}

test("offers only a credit note for an invoice that QuickBooks has voided", async () => {
  const { mill } = await startWithInvoice();
  await mill.previewFiles("Invoices", { "a.csv": [QUICKBOOKS_HEADER, `${TODAY},Invoice,M-1,B-1,Voided,0.00,0.00`] });
  assert.deepEqual(await listRowButtons(mill), ["Credit note"]);
});

test("offers a credit note too for a lower open amount, which a credit memo may have caused", async () => {
  const { mill, id } = await startWithInvoice();
  await mill.previewFiles("Invoices", { "a.csv": [QUICKBOOKS_HEADER, `${TODAY},Invoice,M-1,B-1,,1000.00,800.00`] });
  assert.deepEqual(await listRowButtons(mill), ["Record payment", "Credit note"]);
  await mill.sendDocument("Credit note", { Number: "CM-1" }, mill.getCard("Preview"));
  await mill.getRow("Preview", /M-1.*Already saved/).waitFor();
  assert.equal((await mill.node.getTrustline(id)).balance, "800.00");
});

test("offers no document for an invoice whose due date has moved", async () => {
  const { mill, id } = await startPair();
  await mill.node.sendRequest("PUT", `/v1/trustlines/${id}/set-off`, { after_due_date: true });
  await mill.node.issueDocument(id, "invoice", "M-1", { amount: "1000", due_date: "2990-01-01" });
  await mill.previewFiles("Invoices", {
    "a.csv": ["counterparty,number,amount,due_date", "B-1,M-1,1000.00,2991-01-01"],
  });
  assert.deepEqual(await listRowButtons(mill), []);
});

test("releases a row whose set-off was booked from the notices, and books it no second time", async () => {
  const { mill, id } = await startWithSetOff("300");
  await mill.previewFiles("Invoices", { "a.csv": [HEADER, "B-1,M-1,1000.00,700.00"] });
  await mill.clickButton("Post 1 document");
  const row = mill.getRow("Result", /M-1.*Held.*“Set-offs are booked without an export”/);
  await mill.sendDocument("Record payment", { "Bank reference": "T-1" }, row);
  assert.equal(await mill.page.locator("dialog input:invalid").count(), 1);
  await mill.submitDialog({}, "Cancel");

  await mill.page.getByLabel("Set-offs are booked without an export").check();
  await mill.clickButton("Release earlier holds");
  await mill.clickButton("Post 1 document");
  await mill.getCard("Result").waitFor();
  assert.equal((await mill.node.getTrustline(id)).peer.clearable, "700.00");
});

test("records a payment beside a set-off that is confirmed not to be booked", async () => {
  const { mill, id } = await startWithSetOff("300");
  await mill.previewFiles("Invoices", { "a.csv": [HEADER, "B-1,M-1,1000.00,800.00"] });
  await mill.clickButton("Record payment");
  await mill.submitDialog({ "Bank reference": "T-1", "This amount is not a set-off that I have booked": true }, "Send");
  await mill.waitForText(".toast:has(.saved)", "Payment T-1");
  assert.equal((await mill.node.getTrustline(id)).balance, "500.00");
});
