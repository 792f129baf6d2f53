// The states and causes that the lists show.

import assert from "node:assert/strict";
import { test } from "node:test";
import { startPair, startWithSetOff } from "./firm.js";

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
