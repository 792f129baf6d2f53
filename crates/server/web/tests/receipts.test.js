// The page reports what the node has answered, and proposes no amount that may be wrong.

import assert from "node:assert/strict";
import { cpSync, renameSync, rmSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { startPair, startWithInvoice, TODAY } from "./firm.js";
import { waitUntil } from "./node.js";

const HOLDS = "Payments under way, disputes and holds";

test("reports the repeat of a queued payment as a repeat", async () => {
  const { mill, bakery, id } = await startWithInvoice();
  await mill.showTrustline(bakery);
  await bakery.node.stop();
  await mill.waitForText(".badge", "Offline for");
  const payment = { "Bank reference": "Rent", Amount: "50" };
  await mill.sendDocument("Record payment", payment);
  await mill.waitForText(".toast:has(.queued)", "Payment Rent");
  await mill.sendDocument("Record payment", payment);
  await mill.waitForText("dialog .error", /Nothing changed.*queued already.*its own number/);
  assert.equal((await mill.node.getTrustline(id)).pending_count, 1);
});

test("proposes the whole amount of an announcement for three invoices", async () => {
  const { mill, bakery, id } = await startPair();
  const amounts = { "M-1": "100", "M-2": "300", "M-3": "500" };
  for (const [number, amount] of Object.entries(amounts))
    await mill.node.issueDocument(id, "invoice", number, { amount });
  await bakery.node.issueDocument(id, "announcement", "T-1", { invoices: Object.keys(amounts) });
  await mill.clickButton("Confirm receipt");
  assert.equal(await mill.page.getByLabel("Amount").inputValue(), "900.00");
});

for (const [kind, fields] of Object.entries({
  payment: { invoices: ["M-1"], decision: "record" },
  credit_note: { invoice: "M-1" },
})) {
  test(`keeps an announcement beside a ${kind}, and books no money of it twice`, async () => {
    const { mill, bakery, id } = await startWithInvoice();
    await bakery.node.issueDocument(id, "announcement", "T-1", { invoices: ["M-1"] });
    await mill.node.issueDocument(id, kind, "P-1", { amount: "400", ...fields });
    await mill.clickButton("Confirm receipt", mill.getRow("Payments on their way", /T-1.*1,000\.00/));
    assert.equal(await mill.page.getByLabel("Amount").inputValue(), "1000.00");
    await mill.submitDialog(kind === "payment" ? {} : { Amount: "600" }, "Confirm");
    if (kind === "payment") await mill.waitForText("dialog", /P-1.*400\.00.*may record its money/s);
    else await mill.getRow("Payments on their way", /T-1/).waitFor({ state: "hidden" });
  });
}

test("reports no payment after the answer that it is the same money", async () => {
  const { mill, bakery, id } = await startWithInvoice();
  await bakery.node.issueDocument(id, "announcement", "T-1", { amount: "500" });
  await mill.node.issueDocument(id, "payment", "P-1", { amount: "485", decision: "record" });
  await mill.showTrustline(bakery);
  await mill.clickButton("Confirm receipt");
  await mill.submitDialog({}, "Confirm");
  await mill.page.getByLabel("It is").selectOption("duplicate");
  await mill.submitDialog({}, "Confirm");
  await mill.getCard(HOLDS).waitFor({ state: "hidden" });
  assert.match(await mill.page.locator(".toast").innerText(), /end of announcement T-1.*no further payment/s);
});

test("says that a write-off leaves bilateral set-offs", async () => {
  const { mill, bakery } = await startWithInvoice();
  await bakery.node.stop();
  await mill.showTrustline(bakery);
  await mill.clickButton("Write off");
  assert.match(await mill.page.getByRole("dialog").innerText(), /in loops.*invoices.*are still set off/s);
});

test("warns about a download with the figures of a firm that has not caught up", async () => {
  const { mill, bakery } = await startWithInvoice();
  await bakery.node.stop();
  await mill.node.stop().then(() => mill.node.start());
  await mill.openSection("Reports");
  const card = mill.getCard("Export to your accounts");
  await card.getByLabel("From", { exact: true }).fill(TODAY);
  await card.getByLabel("To", { exact: true }).fill("2999-12-31");
  await card.getByLabel("Include today's notices").check();
  await card.getByLabel("Include firms whose figures").check();
  await mill.downloadFile("Download", card);
  await mill.waitForText(".toast:has(.warning)", "last known figures of 1 firm");
});

test("lists a withdrawn invoice that the other firm had saved", async () => {
  const { mill, bakery, id } = await startPair();
  const [dataDirectory, copyDirectory] = ["node", "copy"].map((name) => join(mill.node.directory, name));
  await bakery.node.stop();
  await mill.node.issueDocument(id, "invoice", "Q-1", { amount: "100" });
  await mill.node.stop();
  // With this copy, the mill has missed the answer, as it does if the bakery pauses after receiving the invoice.
  cpSync(dataDirectory, copyDirectory, { recursive: true });
  await Promise.all([mill.node.start(), bakery.node.start()]);
  await waitUntil("Q-1 is saved", async () => (await bakery.node.getTrustline(id)).balance === "-100.00");
  await Promise.all([mill.node.stop(), bakery.node.stop()]);
  rmSync(dataDirectory, { recursive: true });
  renameSync(copyDirectory, dataDirectory);
  await mill.node.start();

  await mill.openSection("Documents");
  await mill.clickButton("Withdraw");
  await mill.submitDialog({}, "Withdraw anyway");
  assert.match(await mill.page.locator(".toast").innerText(), /^Warning.*Invoice Q-1.*may still be saved/s);
  await mill.getCard("Queued documents").waitFor({ state: "hidden" });
  await bakery.node.start();
  await mill.openSection("Home");
  await mill.getRow("Needs attention", /invoice Q-1.*withdrew.*saved/).waitFor();
});
