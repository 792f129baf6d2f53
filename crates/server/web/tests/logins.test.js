// Named logins, and the set-up of a new firm on a phone.

import assert from "node:assert/strict";
import { test } from "node:test";
import { startFirm, startWithInvoice } from "./firm.js";

const PASSWORD = " rye and barley ";

/** @type {(firm: import("./firm.js").Firm, values: Record<string, string>, buttonName: string) => Promise<void>} */
async function submitCard(firm, values, buttonName) {
  for (const [label, value] of Object.entries(values)) await firm.page.getByLabel(label, { exact: true }).fill(value);
  await firm.checkLayout(buttonName);
  await firm.clickButton(buttonName);
}

/** @param {string} password */
const repeatPassword = (password) => ({ "New password": password, "Repeat the password": password });

test("takes a new firm from its link to its first trustline on a phone", async () => {
  const [mill, bakery] = await Promise.all([startFirm("Mill"), startFirm("New firm", { "--currency": "USD" })]);
  const { invitation } = await mill.node.sendRequest("POST", "/v1/invitations", { granted_limit: "5000" });
  const link = `${bakery.node.runCommand("login", "add", "owner", "--role", "owner")}&invitation=${invitation}`;
  await bakery.page.setViewportSize({ width: 360, height: 740 });
  await bakery.page.goto(link);
  await submitCard(bakery, { "Login name": "Anna", ...repeatPassword(PASSWORD) }, "Continue");
  await submitCard(bakery, { "Firm's name": "Bakery", Currency: "eur" }, "Continue");
  await bakery.waitForText("h2", "Recovery phrase");
  const words = await bakery.page.getByRole("listitem").allTextContents();
  await submitCard(bakery, {}, "I have written them down");

  const labels = await bakery.page.locator("label").allTextContents();
  const answers = Object.fromEntries(labels.map((label) => [label, words[Number(label.slice(5)) - 1].toUpperCase()]));
  await submitCard(bakery, { ...answers, [labels[1]]: "wrong word" }, "Confirm");
  await bakery.waitForText(".error", `${labels[1]} is wrong`);
  await submitCard(bakery, answers, "Confirm");
  await bakery.waitForText("dialog h2", "Invitation from Mill");
  await submitCard(bakery, {}, "Accept");
  await bakery.getRow("Firms", /Mill.*5,000\.00.*Online/).waitFor();
  await bakery.checkLayout("first trustline");
  await mill.openSection("Trustlines");
  await mill.getRow("Firms", "Bakery").waitFor();

  await bakery.page.goto(link.split("&invitation")[0]);
  await submitCard(bakery, repeatPassword("another password"), "Continue");
  await bakery.waitForText(".error", "The link is used");
  await bakery.clickButton("I have a password");
  await submitCard(bakery, { "Login name": "anna", Password: PASSWORD.trim() }, "Sign in");
  await bakery.waitForText(".error", "password is wrong");
  await bakery.selectTab("Forgot it");
  const reset = { "Recovery phrase": words.join(" "), "Login name": "Anna", ...repeatPassword("another password") };
  await submitCard(bakery, reset, "Set password");
  await bakery.openSection("Account");
  await bakery.getRow("Audit list", /Accept another firm's invitation.*Anna/).waitFor();
  await bakery.checkLayout("account");
});

test("lets a clerk issue documents under its name until the owner revokes it", async () => {
  const { mill, bakery } = await startWithInvoice();
  await mill.openSection("Account");
  await mill.clickButton("Add a person");
  await mill.submitDialog({ Name: "Ben Øst" }, "Add");
  const link = await mill.page.getByLabel("Secret").inputValue();
  await mill.clickButton("Done");

  const clerk = await mill.openTab(link);
  await submitCard(clerk, repeatPassword(PASSWORD), "Continue");
  await clerk.openSection("Account");
  await clerk.clickButton("Change password");
  await clerk.submitDialog({ "Current password": PASSWORD, ...repeatPassword("another password") }, "Change");
  await clerk.waitForText(".toast", "password has changed");
  await clerk.clickButton("Sign out");
  await submitCard(clerk, { "Login name": "ben øst", Password: "another password" }, "Sign in");
  await clerk.openSection("Trustlines").then(() => clerk.waitUntilLoaded());
  assert.deepEqual([...new Set(await clerk.page.locator("main button").allTextContents())], ["Copy", "Store now"]);
  await clerk.showTrustline(bakery).then(() => clerk.waitUntilLoaded());
  assert.equal(await clerk.page.getByRole("button", { name: /limits|terms|Close|Write off|key/ }).count(), 0);
  await clerk.sendDocument("New invoice", { Number: "M-2", Amount: "20" });
  await clerk.waitForText(".toast", "recorded at both firms");

  await mill.getRow("Audit list", /Ben Øst.*Bakery.*M-2/).waitFor();
  await mill.clickButton("Revoke", mill.getRow("Logins", "Ben Øst"));
  await mill.submitDialog({}, "Revoke");
  await clerk.waitForText(".error", "Your session has ended");
  await mill.openSection("Documents");
  await mill.clickButton("M-2");
  await mill.waitForText("dialog dl", "Entered byBen Øst");
});
