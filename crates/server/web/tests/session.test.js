// Signing in, access, refreshing and layout.

import assert from "node:assert/strict";
import { test } from "node:test";
import { startFirm, startPair } from "./firm.js";

const SECTIONS = ["Home", "Trustlines", "Documents", "Holds", "Set-offs", "Pay", "Import", "Reports", "Account"];

test("signs in by link or form, and leaves the token out of the URL", async () => {
  const bakery = await startFirm("Bakery");
  await bakery.waitForText("h1", "Overview");
  assert.equal(new URL(bakery.page.url()).hash, "#/");
  await bakery.clickButton("Sign out");
  await bakery.selectTab("Token");
  await bakery.page.getByLabel("Token").fill("wrong €");
  await bakery.clickButton("Sign in");
  await bakery.waitForText(".error", "does not accept this token");
  await bakery.selectTab("Token");
  await bakery.page.getByLabel("Token").fill(bakery.node.token);
  await bakery.clickButton("Sign in");
  await bakery.waitForText("h1", "Overview");
});

test("shows no button that writes to a read-only link", async () => {
  const { mill, bakery, id } = await startPair({ daily_approval_limit: "100" });
  await mill.node.issueDocument(id, "invoice", "M-1", { amount: "100" });
  await mill.node.issueDocument(id, "invoice", "M-2", { amount: "200" });
  await bakery.node.issueDocument(id, "dispute", "D-1", { amount: "10", invoices: ["M-1"] });
  await bakery.node.sendRequest("POST", "/v1/invitations", {});
  await bakery.page.goto(bakery.node.runCommand("page", "--read-only"));
  await bakery.waitForText("header", "Read-only");
  assert.equal(await bakery.page.getByRole("link", { name: "Import" }).count(), 0);

  const labels = new Set();
  const collectLabels = async () => {
    await bakery.waitUntilLoaded();
    for (const label of await bakery.page.getByRole("button").allTextContents()) labels.add(label);
    assert.deepEqual(await bakery.page.locator(".error").allTextContents(), []);
  };
  for (const name of SECTIONS.filter((name) => name !== "Import")) await bakery.openSection(name).then(collectLabels);
  await bakery.showTrustline(mill).then(collectLabels);
  assert.deepEqual([...labels].sort(), [
    "Copy",
    "Download",
    "Export",
    "M-1",
    "M-2",
    "Review",
    "Show bills",
    "Sign out",
  ]);
});

test("recovers when the node returns, and refreshes under a resting pointer", async () => {
  const { mill, bakery, id } = await startPair({ daily_approval_limit: "0" });
  await mill.node.issueDocument(id, "invoice", "M-1", { amount: "100" });
  await bakery.openSection("Holds");
  await bakery.node.stop();
  await bakery.page.getByRole("link", { name: "Home" }).click();
  await bakery.waitForText(".error", "The node does not answer");

  await bakery.node.start();
  const approveButton = bakery.getRow("Needs attention", "M-1").getByRole("button", { name: "Approve" });
  await approveButton.hover();
  await approveButton.focus();
  assert.equal(await bakery.page.locator(".error").count(), 0);
  await mill.node.issueDocument(id, "invoice", "M-2", { amount: "200" });
  await bakery.getRow("Needs attention", "M-2").waitFor();
  assert.ok(await approveButton.evaluate((button) => button === document.activeElement));
});

test("fits a phone in every section, with the largest amounts and the longest badges", async () => {
  const [mill, bakery] = await Promise.all([startFirm("Mill"), startFirm("Bakery")]);
  const limits = { granted_limit: "1000000000000", accepted_limit: "1000000000000" };
  const id = await mill.node.openTrustline(bakery.node, limits, { daily_approval_limit: "0" });
  await mill.node.issueDocument(id, "invoice", "M-1", { amount: "888888888888.88" });
  await bakery.node.issueDocument(id, "dispute", "D-1", { amount: "444444444444.44" });
  await mill.node.stop();
  await bakery.node.issueDocument(id, "invoice", "B-1", { amount: "777777777777.77" });
  await bakery.node.issueDocument(id, "announcement", "P-1", { amount: "333333333333.33" });
  for (const width of [320, 360, 390]) {
    await bakery.page.setViewportSize({ width, height: 740 });
    const checkWidth = async (/** @type {string} */ name) => {
      await bakery.waitUntilLoaded();
      assert.equal(await bakery.page.locator(".error").count(), 0, name);
      await bakery.checkLayout(`${name} ${width}`);
    };
    for (const name of [...SECTIONS].reverse()) await bakery.openSection(name).then(() => checkWidth(name));
    await bakery.showTrustline(mill).then(() => checkWidth("Trustline"));
    await bakery.clickButton("M-1").then(() => checkWidth("History"));
    await bakery.clickButton("Done");
  }
});

test("gives a page of another origin no access to the API", async () => {
  const [mill, bakery] = await Promise.all([startFirm("Mill"), startFirm("Bakery")]);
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
  bakery.problems.length = 0;
});

test("shows a currency without decimals in whole amounts", async () => {
  const bakery = await startFirm("Bakery", { "--currency": "JPY" });
  await bakery.waitForText(".figure", /^Owed to you0Open/);
});

test("lists a duplicate node and lost entries before routine work", async () => {
  const { mill, bakery, id } = await startPair({ daily_approval_limit: "0" });
  // The node's own tests cause these faults.
  /** @type {import("#api").AttentionKind[]} */
  const kinds = ["duplicate_node", "lost_entries", "peer_offline"];
  const items = kinds.map((kind) => ({ kind, trustline_id: id, peer_name: "Mill", message: "Advice." }));
  await bakery.page.route(/\/v1\/attention/, (route) => route.fulfill({ json: { items } }));
  await mill.node.issueDocument(id, "invoice", "M-1", { amount: "100" });
  await bakery.waitForText(".card", /Duplicate node.*Advice.*Lost entries.*Awaiting approval.*Peer offline/);
});
