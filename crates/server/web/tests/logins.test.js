// Named logins, and the set-up of a new firm on a phone.

import assert from "node:assert/strict";
import { test } from "node:test";
import { openTab, startFirm, startWithInvoice } from "./firm.js";
import { TestHost } from "./node.js";

/** @import { Firm } from "./firm.js" */

const PHONE = { width: 360, height: 740 };
const PASSWORD = " rye and barley ";

/** @type {(firm: Firm, values: Record<string, string>, buttonName: string) => Promise<void>} */
async function submitCard(firm, values, buttonName) {
  for (const [label, value] of Object.entries(values)) await firm.page.getByLabel(label, { exact: true }).fill(value);
  await firm.checkLayout(buttonName);
  await firm.clickButton(buttonName);
}

/** @param {string} password */
const repeatPassword = (password) => ({ "New password": password, "Repeat the password": password });

/** Returns the recovery phrase. @type {(firm: Firm, details: Record<string, string>) => Promise<string>} */
async function setUpFirm(firm, details) {
  await submitCard(firm, { "Login name": "Anna", ...repeatPassword(PASSWORD) }, "Continue");
  await submitCard(firm, details, "Continue");
  await firm.waitForText("h2", "Recovery phrase");
  const words = await firm.page.getByRole("listitem").allTextContents();
  await submitCard(firm, {}, "I have written them down");
  const labels = await firm.page.locator("label").allTextContents();
  const answers = Object.fromEntries(labels.map((label) => [label, words[Number(label.slice(5)) - 1].toUpperCase()]));
  await submitCard(firm, { ...answers, [labels[1]]: "wrong word" }, "Confirm");
  await firm.waitForText(".error", `${labels[1]} is wrong`);
  await submitCard(firm, answers, "Confirm");
  return words.join(" ");
}

test("takes a firm from a hosted firm's invitation link to its first trustline on a phone", async () => {
  const host = new TestHost();
  await host.start();
  const mill = await openTab(host, host.runCommand("add", "Mill", "--currency", "EUR").setup_link, PHONE);
  await setUpFirm(mill, { "Firm's name": "Old Mill" });
  await mill.clickButton("Invite a firm");
  await mill.submitDialog({ "They may owe you": "5000", "You may owe them": "0" }, "Create invitation");
  const bakery = await openTab(host, await mill.page.getByRole("textbox", { name: "Invitation" }).inputValue(), PHONE);
  await submitCard(bakery, { "Your firm's name": "Bakery" }, "Set up my firm");
  await setUpFirm(bakery, { "Postal address": "1 High Street" });
  await bakery.waitForText("dialog h2", "Invitation from Old Mill");
  await submitCard(bakery, {}, "Accept");
  await bakery.getRow("Firms", /Old Mill.*5,000\.00.*Online/).waitFor();
  await bakery.checkLayout("first trustline");

  // The same name and password at another firm give no access to this one.
  const token = await mill.page.evaluate(() => sessionStorage.getItem("token"));
  await bakery.page.goto(new URL(`#token=${token}`, bakery.page.url()).href);
  await bakery.waitForText(".error", /session has ended|does not accept/);
});

test("sets a single node up, and resets the owner's password with the recovery phrase", async () => {
  const bakery = await startFirm("New firm", { "--currency": "USD" });
  await bakery.page.setViewportSize(PHONE);
  await bakery.clickButton("Set up your firm");
  await bakery.waitForText("h2", "Choose your password");
  const link = bakery.page.url();
  const phrase = await setUpFirm(bakery, { "Firm's name": "Bakery", Currency: "eur" });
  await bakery.clickButton("Go to the overview");
  await bakery.waitForText("header", /^Bakery.*EUR/);

  await bakery.page.goto(link);
  await submitCard(bakery, repeatPassword("another password"), "Continue");
  await bakery.waitForText(".error", "The link is used");
  await bakery.clickButton("I have a password");
  await submitCard(bakery, { "Login name": "anna", Password: PASSWORD.trim() }, "Sign in");
  await bakery.waitForText(".error", "password is wrong");
  await bakery.selectTab("Forgot it");
  const reset = { "Recovery phrase": phrase, "Login name": "Anna", ...repeatPassword("another password") };
  await submitCard(bakery, { ...reset, "Login name": "Anna B" }, "Set password");
  await bakery.waitForText(".error", /o owner.*"Anna"/);
  await submitCard(bakery, reset, "Set password");
  await bakery.waitForText("h2", "Your firm");
  await bakery.page.goto(new URL("#/", link).href);
  await bakery.openSection("Account");
  await bakery.getRow("Audit list", /Set the firm's details.*Anna.*Bakery/).waitFor();
  await bakery.checkLayout("account");
});

test("lets a clerk issue documents under its name until the owner revokes it", async () => {
  const { mill, bakery } = await startWithInvoice();
  await mill.openSection("Account");
  await mill.clickButton("Add a person");
  await mill.submitDialog({ Name: "Ben Øst" }, "Add");
  const link = await mill.page.getByLabel("Secret").inputValue();
  await mill.clickButton("Done");

  const clerk = await openTab(mill.node, link);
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
