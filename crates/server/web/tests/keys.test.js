// A stolen key.

import assert from "node:assert/strict";
import { test } from "node:test";
import { confirmPhrase, startPair } from "./firm.js";

test("blocks a key, replaces it, and continues the trustline once the new one is approved", async () => {
  const { mill, bakery, id } = await startPair();
  await mill.showTrustline(bakery);
  await mill.clickButton("Block key");
  await mill.submitDialog({ Note: "Stolen laptop" }, "Block");
  await mill.waitForText("dl", /Key blocked.*Stolen laptop/);
  await mill.node.issueDocument(id, "invoice", "M-1", { amount: "100" });
  assert.equal((await mill.node.getTrustline(id)).pending_count, 1);

  await bakery.openSection("Trustlines");
  await bakery.clickButton("Replace key");
  await bakery.submitDialog({}, "Replace");
  assert.equal((await confirmPhrase(bakery.page)).length, 24);
  await bakery.getCard("Your key").getByText("Give this key").waitFor();
  const key = await bakery.getCard("Your key").locator("code").innerText();

  await mill.clickButton("Approve new key");
  await mill.waitForText("dialog", /queued.*before it replaced the key.*saved/);
  await mill.submitDialog({ "Their new key": key }, "Approve");
  await mill.waitForText(".figure", /Owes you100\.00/);
});

test("shows when the recovery record was stored, and the phrase", async () => {
  const { mill } = await startPair();
  await mill.openSection("Trustlines");
  await mill.clickButton("Store now");
  await mill.waitForText("dl", /Last stored.*\d.*Stored withBakery/);
  await mill.clickButton("Show recovery phrase");
  await mill.waitForText("dialog code", /^(\w+ ){23}\w+$/);
});
