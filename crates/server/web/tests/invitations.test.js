// Second invitations, replaced keys and lost responses.

import assert from "node:assert/strict";
import { test } from "node:test";
import { confirmPhrase, startFirm, startPair } from "./firm.js";

const LIMITS = { "They may owe you": "100", "You may owe them": "0" };

/** @type {(firm: import("./firm.js").Firm, values: Record<string, string>) => Promise<void>} */
async function sendInvitation(firm, values) {
  await firm.openSection("Trustlines");
  await firm.clickButton("Invite a firm");
  await firm.submitDialog({ ...LIMITS, ...values }, "Create invitation");
}

/** @type {(firm: import("./firm.js").Firm) => Promise<import("#api").InvitationItem[]>} */
async function listInvitations({ node }) {
  return (await node.sendRequest("GET", "/v1/invitations?include_text=true")).items;
}

test("calls the key of an invitation the first key, which the inviter can compare after a replacement", async () => {
  const [mill, bakery] = await Promise.all([startFirm("Mill"), startFirm("Bakery")]);
  const { public_key } = await mill.node.sendRequest("GET", "/v1/key");
  await mill.openSection("Trustlines");
  await mill.clickButton("Replace key");
  await mill.submitDialog({}, "Replace");
  await confirmPhrase(mill.page);
  await mill.getCard("Your key").getByText("Give this key").waitFor();
  await sendInvitation(mill, {});
  await bakery.pasteInvitation(
    await mill.page.getByLabel("Invitation", { exact: true }).and(mill.page.locator("textarea")).inputValue(),
  );
  const text = await bakery.page.getByRole("dialog", { name: "Invitation from Mill" }).innerText();
  assert.match(text, new RegExp(`first key.*${public_key}.*replaced`, "s"));
  assert.match(await mill.getCard("Your key").innerText(), new RegExp(`invitations.*first key.*${public_key}`, "s"));
});

test("refuses the account code of an open invitation", async () => {
  const mill = await startFirm("Mill");
  await mill.node.sendRequest("POST", "/v1/invitations", { account_code: "C-1", granted_limit: "100" });
  const expected = await listInvitations(mill);
  for (const limit of ["100", "200"]) {
    await sendInvitation(mill, { "Account code": "c-1", "They may owe you": limit });
    await mill.waitForText("dialog .error", /"C-1" belongs to an open invitation.*revoke/);
    await mill.submitDialog({}, "Cancel");
  }
  assert.deepEqual(await listInvitations(mill), expected);
});

test("makes one invitation if its form is sent again after a lost response", async () => {
  const mill = await startFirm("Mill");
  await mill.dropNextResponse("/v1/invitations");
  await sendInvitation(mill, { "Their name": "Cafe" });
  await mill.waitForText("dialog .error", "sending it again is harmless");
  const expected = await listInvitations(mill);
  await mill.submitDialog({}, "Create invitation");
  await mill.clickButton("Done");
  assert.deepEqual(await listInvitations(mill), expected);

  await sendInvitation(mill, { "Their name": "Cafe" });
  await mill.clickButton("Done");
  assert.equal((await listInvitations(mill)).length, 2);
});

test("says that the key has changed if the response to its replacement is lost", async () => {
  const mill = await startFirm("Mill");
  await mill.openSection("Trustlines");
  await mill.dropNextResponse("/v1/key/replace");
  await mill.clickButton("Replace key");
  await mill.submitDialog({}, "Replace");
  assert.match(await mill.getCard("Sign in").innerText(), /replaced your key.*sinbrook page.*new key/s);
  assert.equal(await mill.page.getByRole("dialog").count(), 0);
});

test("accepts a second invitation without limits, and tells both firms that the terms stay", async () => {
  const { mill, bakery } = await startPair({ daily_approval_limit: "100" });
  const { invitation } = await mill.node.sendRequest("POST", "/v1/invitations", { granted_limit: "9000" });
  await bakery.pasteInvitation(invitation);
  await bakery.waitForText("dialog", "keeps its terms");
  assert.equal(await bakery.page.getByLabel("Approve per day").count(), 0);
  await bakery.submitDialog({}, "Accept");
  await mill.openSection("Trustlines");
  await mill.getCard("Invitations").getByText("has kept its terms").waitFor();
});
