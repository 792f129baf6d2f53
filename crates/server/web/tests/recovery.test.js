// Decisions that a recovery leaves to the owner.

import assert from "node:assert/strict";
import { readdir, rm } from "node:fs/promises";
import { join } from "node:path";
import { test } from "node:test";
import { TestClock } from "./clock.js";
import { startFirm, startPair } from "./firm.js";
import { waitUntil } from "./node.js";

/** @import { TestNode } from "./node.js" */

const DAY_COUNT = 3;

/** @type {(node: TestNode) => Promise<string[]>} */
const listAttentionKinds = async (node) =>
  (await node.sendRequest("GET", "/v1/attention")).items.map((/** @type {{kind: string}} */ { kind }) => kind);

for (const method of ["command", "button"]) {
  test(`accepts unproven invoices by the ${method}`, async (context) => {
    const clock = new TestClock("2027-03-01T12:00:00Z");
    context.after(() => clock.remove());
    const firms = await Promise.all(["Mill", "Bakery"].map((name) => startFirm(name, {}, clock.variables)));
    const [firstKeys, secondKeys] = await Promise.all(firms.map(({ node }) => node.sendRequest("GET", "/v1/key")));
    // The node with the lower key orders the log.
    const [sequencer, follower] = firstKeys.public_key < secondKeys.public_key ? firms : firms.reverse();
    const id = await sequencer.node.openTrustline(follower.node, {}, { daily_approval_limit: "100" });
    for (let dayIndex = 0; dayIndex < DAY_COUNT; dayIndex++) {
      await sequencer.node.issueDocument(id, "invoice", `${dayIndex}`, { amount: "100" });
      await waitUntil("it is saved", async () => (await sequencer.node.getTrustline(id)).pending_count === 0);
      clock.advanceDay();
    }
    clock.advanceDay();

    // With a new key, the follower can neither read its record nor check its earlier signatures.
    await follower.node.stop();
    const directory = join(follower.node.directory, "node");
    for (const name of await readdir(directory)) {
      if (name.startsWith("ledger.sqlite") || name === "identity.key") await rm(join(directory, name));
    }
    const { peer_key } = await sequencer.node.getTrustline(id);
    const { signing_key } = JSON.parse(
      follower.node.runCommand("replace-key", "--lost-key", peer_key, "--yes", "--json"),
    );
    follower.node.link = follower.node.runCommand("page");
    follower.node.token = follower.node.link.split("token=")[1];
    await follower.node.start();
    sequencer.node.runCommand("approve-key", id, signing_key);
    const { invitation } = await sequencer.node.sendRequest("POST", "/v1/invitations", { granted_limit: "5000" });
    await follower.node.sendRequest("POST", "/v1/invitations/accept", { invitation });
    await waitUntil("the catch-up stops", async () =>
      (await listAttentionKinds(follower.node)).includes("unproven_invoices"),
    );
    assert.equal((await follower.node.getTrustline(id)).synced, false);

    if (method === "command") {
      follower.node.runCommand("unblock", id);
    } else {
      await follower.page.goto("about:blank");
      await follower.page.goto(follower.node.link);
      await follower.waitForText(".attention", "returns invoices of past days");
      await follower.checkLayout("unproven invoices");
      await follower.clickButton("Accept invoices");
      await follower.checkLayout("acceptance of unproven invoices");
      await follower.submitDialog({}, "Accept");
    }
    await waitUntil("the catch-up ends", async () => (await follower.node.getTrustline(id)).synced);
    const { balance, own } = await follower.node.getTrustline(id);
    assert.deepEqual([balance, own.held], ["-300.00", "0.00"]);
    assert.ok(!(await listAttentionKinds(follower.node)).includes("unproven_invoices"));
  });
}

test("sends the documents that wait for two absent holders, and leaves clearing off", async () => {
  const { mill, bakery, id } = await startPair();
  const holders = await Promise.all(["Farm", "Cafe"].map((name) => startFirm(name)));
  for (const { node } of holders) await mill.node.openTrustline(node);
  await waitUntil("three partners hold the record", async () => {
    return (await mill.node.sendRequest("POST", "/v1/recovery/store")).holders.length === 3;
  });
  mill.node.runCommand("clearing", "off");
  await bakery.node.stop();
  await mill.node.issueDocument(id, "invoice", "M-1", { amount: "100" });
  for (const { node } of [mill, ...holders]) await node.stop();
  await Promise.all([mill.node.start(), bakery.node.start()]);

  await mill.page.reload();
  await mill.waitForText(".attention", "1 queued document(s) to Bakery");
  await mill.checkLayout("unconfirmed documents");
  assert.equal((await bakery.node.getTrustline(id)).balance, "0.00");
  await mill.clickButton("Send the queued documents");
  await mill.checkLayout("confirmation of queued documents");
  await mill.submitDialog({}, "Confirm");
  await waitUntil("the invoice is saved", async () => (await bakery.node.getTrustline(id)).balance === "-100.00");
  assert.equal((await mill.node.sendRequest("GET", "/v1/clearing")).enabled, false);
});
