// A click changes only the record at which the user aimed.

import assert from "node:assert/strict";
import { test } from "node:test";

import { startPair } from "./firm.js";
import { waitUntil } from "./node.js";

/** @typedef {Awaited<ReturnType<typeof startPair>>} Pair */

/** @type {{label: string, section: string, card: string, path: string, addRecord: (pair: Pair, number: string) => Promise<unknown>}[]} */
const LISTS = [
  {
    label: "Approve",
    section: "Home",
    card: "Needs attention",
    path: "/v1/invoices?status=awaiting_approval",
    addRecord: ({ mill, id }, number) => mill.node.issueDocument(id, "invoice", number, { amount: "200" }),
  },
  {
    label: "Release",
    section: "Holds",
    card: "Payments under way, disputes and holds",
    path: "/v1/holds",
    addRecord: ({ bakery, id }, number) => bakery.node.issueDocument(id, "dispute", number, { amount: "1" }),
  },
  {
    label: "Revoke",
    section: "Trustlines",
    card: "Invitations",
    path: "/v1/invitations",
    // These rows all have the same text.
    addRecord: ({ bakery }) => bakery.node.sendRequest("POST", "/v1/invitations", {}),
  },
];

/**
 * Shows three records with the pointer on the first button, and stops the page's clock, so that the result of a click
 * does not depend on the speed of the machine.
 * @param {(typeof LISTS)[0]} list
 */
async function aimAtFirstRecord({ label, section, card, path, addRecord }) {
  const pair = await startPair({ daily_approval_limit: "100" });
  const { node, page } = pair.bakery;
  await pair.mill.node.issueDocument(pair.id, "invoice", "M-1", { amount: "100" });
  for (const number of ["1", "2", "3"]) await addRecord(pair, number);
  const countRecords = async () => (await node.sendRequest("GET", path)).items.length;
  await waitUntil("the node has the records", async () => (await countRecords()) === 3);
  await page.clock.install();
  await page.clock.pauseAt(Date.now() + 3_600_000);
  await page.reload();
  await pair.bakery.openSection(section);
  const buttons = pair.bakery.getCard(card).getByRole("button", { name: label, exact: true });
  await buttons.nth(2).waitFor();
  await pair.bakery.waitUntilLoaded();
  await buttons.first().hover();

  let writeCount = 0;
  page.on("request", (request) => request.method() !== "GET" && writeCount++);
  const clickInPlace = () => page.mouse.down().then(() => page.mouse.up());
  const countResults = async () => ({ recordCount: await countRecords(), writeCount });
  return { pair, page, buttons, clickInPlace, countResults };
}

for (const list of LISTS) {
  test(`changes one record for a double click on ${list.label}, and the next for a later click`, async () => {
    const { page, buttons, clickInPlace, countResults } = await aimAtFirstRecord(list);
    await clickInPlace();
    await buttons.nth(2).waitFor({ state: "detached" });
    await page.clock.runFor(150);
    await clickInPlace();
    await page.clock.runFor(1000);
    assert.deepEqual(await countResults(), { recordCount: 2, writeCount: 1 });

    await clickInPlace();
    await buttons.nth(1).waitFor({ state: "detached" });
    assert.deepEqual(await countResults(), { recordCount: 1, writeCount: 2 });
  });
}

test("ignores a click on a record that a refresh has just moved under the pointer", async () => {
  const { pair, page, buttons, clickInPlace, countResults } = await aimAtFirstRecord(LISTS[0]);
  await LISTS[0].addRecord(pair, "4");
  await waitUntil("the node has the record", async () => (await countResults()).recordCount === 4);
  await waitUntil("the page shows the record", async () => (await buttons.count()) === 4 || page.clock.runFor(200));
  await clickInPlace();
  await page.clock.runFor(1000);
  assert.deepEqual(await countResults(), { recordCount: 4, writeCount: 0 });
});

test("accepts a click on a record that the user has scrolled under the pointer before a refresh", async () => {
  const { page, buttons, clickInPlace, countResults } = await aimAtFirstRecord(LISTS[0]);
  const [first, second] = await Promise.all([buttons.nth(0).boundingBox(), buttons.nth(1).boundingBox()]);
  await page.evaluate(async (distance) => {
    document.body.style.minHeight = "300vh";
    scrollBy(0, distance);
    await new Promise((resolve) => addEventListener("scroll", resolve));
    document.body.append(document.createComment("a refresh"));
  }, Number(second?.y) - Number(first?.y));
  await clickInPlace();
  await buttons.nth(2).waitFor({ state: "detached" });
  assert.deepEqual(await countResults(), { recordCount: 2, writeCount: 1 });
});

test("offers no way to cancel a document that is being sent", async () => {
  const { mill, bakery } = await startPair();
  await mill.showTrustline(bakery);
  /** @type {import("playwright-core").Route[]} */
  const routes = [];
  await mill.page.route(/\/v1\/documents/, (route) => routes.push(route));
  await mill.sendDocument("New invoice", { Number: "M-1", Amount: "10" });
  await waitUntil("the request is sent", async () => routes.length > 0);

  assert.equal(await mill.page.getByRole("button", { name: "Cancel" }).count(), 0);
  for (let count = 0; count < 3; count++) await mill.page.keyboard.press("Escape");
  assert.ok(await mill.page.getByRole("dialog").isVisible());
  await routes[0].continue();
  await mill.waitForText(".toast:has(.saved)", "Invoice M-1");
});
