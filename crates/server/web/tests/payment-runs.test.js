// Bank accounts, payment runs and ageing.

import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout } from "node:timers/promises";
import { openTab, startFirm, startWithSetOff } from "./firm.js";

const IBAN = "DE89 3704 0044 0532 0130 00";
const PHONE = { width: 360, height: 740 };

test("approves an account, pays the rest of a bill on a phone, and cancels that payment", async () => {
  const { mill, bakery: office, id } = await startWithSetOff("300");
  const bakery = await openTab(office.node, office.node.link, PHONE);
  await mill.openSection("Pay");
  await mill.clickButton("Set account");
  await mill.submitDialog({ "Account holder": "<b>Mill</b>", IBAN: IBAN.replace("89", "88") }, "Save");
  await mill.waitForText("dialog .error", "checksum");
  await mill.submitDialog({ IBAN }, "Save");
  office.node.runCommand("bank-details", "--iban", "NL91ABNA0417164300");

  await bakery.openSection("Pay");
  await bakery.clickButton("Approve", bakery.getRow("Suppliers' bank accounts", `<b>Mill</b> · ${IBAN}`));
  await bakery.checkLayout("approval");
  await bakery.submitDialog({ "I have confirmed this with the supplier": true }, "Approve");
  await bakery.getRow("Suppliers' bank accounts", "Approved").waitFor();
  await bakery.clickButton("Show bills");
  await bakery.getRow("Due bills", /M-1.*1,000\.00, set off 300\.00, pay 700\.00/).waitFor();
  await bakery.checkLayout("due bills");

  await mill.node.issueDocument(id, "invoice", "M-2", { amount: "40" });
  await bakery.clickButton("Pay these bills");
  await bakery.dropNextResponse("/v1/payment-runs");
  await bakery.submitDialog({}, "Announce and download");
  await bakery.waitForText("dialog .error", "does not answer");
  const file = await bakery.downloadFile("Announce and download");
  assert.deepEqual(file.text.match(/<InstdAmt.*?<\//g), ['<InstdAmt Ccy="EUR">700.00</']);
  assert.deepEqual(await bakery.downloadFile("XML", bakery.getRow("Earlier runs", "Ready")), file);
  await bakery.clickButton("Show bills");
  await bakery.getRow("Due bills", /Left out 700\.00: an earlier payment.*M-2.*pay 40\.00/).waitFor();
  await bakery.checkLayout("earlier runs");

  await bakery.clickButton("Payments");
  await bakery.checkLayout("payments");
  await bakery.clickButton("Cancel payment");
  await bakery.page.getByLabel("The bank has not paid this").check();
  await bakery.clickButton("Release the bills");
  await bakery.getRow("Earlier runs", "Cancelled").waitFor();
  await bakery.openSection("Reports");
  await bakery.selectTab("Payables");
  await bakery.getRow("Ageing", /^Mill740\.000\.00/).waitFor();
  await bakery.checkLayout("ageing");
});

test("pays only the selected suppliers, and reports a changed account", async () => {
  const [bakery, mill, farm] = await Promise.all(["Bakery", "Mill", "Farm"].map((name) => startFirm(name)));
  for (const { node } of [bakery, mill, farm]) node.runCommand("bank-details", "--iban", IBAN);
  for (const { node } of [mill, farm]) {
    await node.issueDocument(await node.openTrustline(bakery.node), "invoice", `${node.name}-1`, { amount: "25" });
  }
  await bakery.openSection("Pay");
  for (const name of ["Mill", "Farm"]) await bakery.getRow("Suppliers' bank accounts", `${name}New`).waitFor();
  await bakery.clickButton("Approve all new");
  await bakery.submitDialog({ "I have confirmed each of them": true }, "Approve");
  await bakery.getRow("Suppliers' bank accounts", "FarmApproved").waitFor();
  await bakery.clickButton("Show bills");
  await bakery.waitForText(".figure", /To pay50\.00/);
  await bakery.page.getByLabel("Include Farm").uncheck();
  await bakery.waitForText(".figure", /To pay25\.00/);
  await bakery.clickButton("Pay these bills");
  await bakery.page.getByRole("dialog").getByLabel("File").selectOption("csv");
  const { text } = await bakery.downloadFile("Announce and download");
  assert.deepEqual(text.match(/(Mill|Farm)-1/g), ["Mill-1"]);
  await bakery.getRow("Due bills", /Farm.*exceeds what you have selected/).waitFor();
  await bakery.checkLayout("result");

  farm.node.runCommand("bank-details", "--iban", "NL91ABNA0417164300");
  await bakery.openSection("Home");
  await bakery.clickButton("Review", bakery.getRow("Needs attention", "Farm has stated another bank account"));
  await bakery.getRow("Suppliers' bank accounts", /FarmChanged.*NL91/).waitFor();
});

test("pays only the shown bills to the shown account, and shows what has become of the run", async () => {
  const [bakery, mill] = await Promise.all(["Bakery", "Mill"].map((name) => startFirm(name)));
  for (const { node } of [bakery, mill]) node.runCommand("bank-details", "--iban", IBAN);
  const id = await mill.node.openTrustline(bakery.node);
  await mill.node.issueDocument(id, "invoice", "M-1", { amount: "30" });
  await bakery.openSection("Pay");
  await bakery.clickButton("Approve", bakery.getRow("Suppliers' bank accounts", "MillNew"));
  mill.node.runCommand("bank-details", "--iban", "NL91ABNA0417164300");
  while (!bakery.node.runCommand("supplier-accounts").includes("NL91")) await setTimeout(50);
  await bakery.submitDialog({ "I have confirmed this with the supplier": true }, "Approve");
  await bakery.waitForText("dialog .error", "has stated an account since");
  await bakery.page.keyboard.press("Escape");
  await bakery.clickButton("Approve", bakery.getRow("Suppliers' bank accounts", "NL91"));
  await bakery.submitDialog({ "I have confirmed this with the supplier": true }, "Approve");
  await bakery.waitForText(".figure", /To pay30\.00/);

  await bakery.page.getByLabel("Due by").fill("2099-01-01");
  assert.equal(await bakery.page.getByRole("button", { name: "Pay these bills" }).count(), 0);
  await bakery.clickButton("Show bills");
  await bakery.waitForText(".figure", /To pay30\.00/);
  await mill.node.issueDocument(id, "invoice", "M-0", { amount: "50", due_date: "2020-01-01" });
  await bakery.clickButton("Pay these bills");
  const { text } = await bakery.downloadFile("Announce and download");
  assert.deepEqual(text.match(/M-\d/g), ["M-1"]);
  await bakery.getRow("Earlier runs", "Downloaded").waitFor();

  await mill.node.issueDocument(id, "credit_note", "N-1", { amount: "30", invoice: "M-1" });
  await bakery.clickButton("XML");
  await bakery.waitForText("dialog", "is outdated");
  await bakery.page.keyboard.press("Escape");
  await bakery.clickButton("Cancel run");
  await bakery.submitDialog({ "The bank has not paid this, and will not": true }, "Release the bills");
  await bakery.waitForText(".figure", /To pay/);
  assert.equal(await bakery.page.getByText("Send its file to your bank once").count(), 0);
});
