// Invitations, terms, connections and closing.

import assert from "node:assert/strict";
import { test } from "node:test";
import { startFirm, startPair } from "./firm.js";
import { waitUntil } from "./node.js";

const MARKUP = '<img src=x onerror="document.title=1">';

test("opens a trustline with the stated set-off terms, shows names as text, and refuses a used invitation", async () => {
  const [mill, bakery] = await Promise.all([startFirm(`Mill ${MARKUP}`), startFirm("Bakery")]);
  await mill.openSection("Trustlines");
  await mill.clickButton("Invite a firm");
  const terms = { "They may owe you": "5000", "You may owe them": "100", "Hours to wait after an invoice": "24" };
  await mill.submitDialog({ "Their name": "Bakery", ...terms }, "Create invitation");
  await mill.clickButton("Copy", mill.page.getByRole("dialog", { name: "Invitation for Bakery" }));
  await mill.waitForText("dialog button", "Copied");
  const invitation = await mill.page.evaluate(() => navigator.clipboard.readText());

  await bakery.pasteInvitation(invitation);
  await bakery.waitForText("dialog h2", `Invitation from ${mill.node.name}`);
  await bakery.waitForText("dialog dl", "Not before 24 hours");
  await bakery.submitDialog({ "Approve per day": "1000" }, "Accept");
  await bakery.getRow("Firms", /5,000\.00.*Online/).waitFor();
  await bakery.showTrustline(mill);
  await bakery.waitForText("dl", /In forceNot before 24 hoursYours.*Consent recorded.*Theirs.*Consent recorded/);
  assert.equal(await bakery.page.locator("main img").count(), 0);

  await bakery.pasteInvitation(invitation);
  await bakery.waitForText("dialog .error", "already accepted the invitation, so nothing changed");
});

test("sends only the changed limit, and keeps a queued change", async () => {
  const { mill, bakery, id } = await startPair();
  await mill.showTrustline(bakery);
  await mill.clickButton("Change limits");
  await mill.page.getByRole("dialog").waitFor();
  await mill.node.sendRequest("PUT", `/v1/trustlines/${id}/limits`, { granted_limit: "6000" });
  await mill.submitDialog({ "You may owe them": "70" }, "Save");
  await mill.waitForText(".figures", /You set 6,000\.00.*You set 70\.00/);
  await mill.waitForText(".toast", "must raise its side too");

  await bakery.node.stop();
  await mill.waitForText(".badge", "Offline for");
  await mill.clickButton("Change limits");
  await mill.submitDialog({ "They may owe you": "500" }, "Save");
  await mill.getRow("Queued documents", "They may owe you: 500.00").waitFor();
  await mill.clickButton("Change limits");
  assert.equal(await mill.page.getByLabel("They may owe you").inputValue(), "500.00");
  await mill.submitDialog({ "You may owe them": "80" }, "Save");
  await mill.getRow("Queued documents", "You may owe them: 80.00").waitFor();
  await bakery.node.start();
  await mill.waitForText(".figures", /You set 500\.00.*You set 80\.00/);
});

test("stops set-offs on a trustline at both ends, and closes and reopens it", async () => {
  const { mill, bakery, id } = await startPair();
  await mill.node.issueDocument(id, "invoice", "M-1", { amount: "100" });
  await Promise.all([mill.showTrustline(bakery), bakery.showTrustline(mill)]);
  await bakery.waitForText("dl", "Can be set off now100.00");
  await mill.clickButton("Change set-off terms");
  await mill.submitDialog({ "Allow set-offs": false }, "Save");
  await bakery.waitForText("dl", /In forceNo set-offsYoursAt once.*Can be set off now0\.00/);

  await mill.clickButton("Close");
  await mill.submitDialog({}, "Close trustline");
  await mill.waitForText(".badge", "Closed by you");
  await bakery.waitForText(".badge", "Closed by them");
  assert.equal(await mill.page.getByRole("button", { name: "New invoice" }).count(), 0);
  await mill.clickButton("Reopen");
  await mill.submitDialog({}, "Reopen trustline");
  await mill.sendDocument("New invoice", { Number: "M-2", Amount: "1" });
  await mill.waitForText(".figure", /Owes you101\.00/);
});

test("tells two firms of one name apart by their account codes", async () => {
  const [mill, first, second] = await Promise.all(["Mill", "Deli", "Deli"].map((name) => startFirm(name)));
  await mill.node.openTrustline(first.node, { account_code: "D-1" });
  const secondId = await mill.node.openTrustline(second.node, { account_code: "D-2" });
  await mill.openSection("Documents");
  await mill.clickButton("New invoice");
  await mill.page.getByLabel("Firm", { exact: true }).selectOption({ label: "Deli (D-2)" });
  await mill.submitDialog({ Number: "M-1", Amount: "300,50" }, "Send");
  await mill.getRow("Saved documents", /Deli \(D-2\)M-1/).waitFor();
  assert.equal((await mill.node.getTrustline(secondId)).balance, "300.50");
});

test("shows an absent firm with duration and cause, and writes it off", async () => {
  const { mill, bakery, id } = await startPair();
  await mill.node.issueDocument(id, "invoice", "M-1", { amount: "100" });
  await bakery.node.stop();
  await mill.clickButton("Review", mill.getRow("Needs attention", /offline/));
  await mill.waitForText(".badge", /Offline for (under a|\d+) minute/);
  await mill.waitForText("dl", /ConnectionNone since .*Cause\w/);
  assert.doesNotMatch(await mill.getCard("Firm and connection").innerText(), /os error/);
  await mill.page.clock.setSystemTime(Date.now() + 3 * 3_600_000);
  await mill.waitForText(".badge", "Offline for 3 hours");

  await mill.clickButton("Write off");
  await mill.submitDialog({ Note: "Insolvent" }, "Write off");
  await mill.waitForText("dl", /Written off.*Insolvent/);
  await mill.waitForText(".figure", /Written off100\.00/);
  await mill.openSection("Home");
  await mill.waitForText(".figure", /Owed to you0\.00.*100\.00 written off/);
  await mill.waitForText(".empty", "Nothing needs your attention");
  await mill.showTrustline(bakery);
  await mill.clickButton("Undo write-off");
  await waitUntil("the write-off is undone", async () => (await mill.node.getTrustline(id)).write_off === null);
});

test("shows the relay of two firms without an open port", async () => {
  const [mill, bakery, cafe] = await Promise.all([
    startFirm("Mill", { "--relay": true }),
    startFirm("Bakery", { "--no-listen": true }),
    startFirm("Cafe", { "--no-listen": true }),
  ]);
  await bakery.openSection("Trustlines");
  await bakery.waitForText(".card", "Other firms cannot reach your node");
  await mill.node.openTrustline(bakery.node);
  await bakery.waitForText("code", "@127.");
  await bakery.node.openTrustline(cafe.node);
  await bakery.getRow("Firms", /Cafe.*Online by relay/).waitFor();
});

test("records consent on a trustline that was opened by key", async () => {
  const [mill, bakery] = await Promise.all([startFirm("Mill"), startFirm("Bakery")]);
  for (const [{ node }, { node: peer }] of [
    [mill, bakery],
    [bakery, mill],
  ]) {
    const [{ public_key }, { addresses }] = await Promise.all(
      ["status", "addresses"].map((route) => peer.sendRequest("GET", `/v1/${route}`)),
    );
    await node.sendRequest("POST", "/v1/trustlines/batch", {
      items: [{ peer_key: public_key, address: addresses[0] }],
    });
  }
  await Promise.all([mill.showTrustline(bakery), bakery.showTrustline(mill)]);
  await mill.clickButton("Give consent");
  await mill.submitDialog({}, "Agree");
  await bakery.waitForText("dl", /Yours.*No consent recorded.*Theirs.*Consent recorded on/);
});
