// Provisional amounts, the parts of a debt, credits on account, and the pages of a list.

import assert from "node:assert/strict";
import { test } from "node:test";
import { startFirm, startWithInvoice, TODAY } from "./firm.js";
import { waitUntil } from "./node.js";

test("shows a provisional set-off, finalizes it, and changes the own terms", async () => {
  const [{ mill, bakery, id }, cafe] = await Promise.all([startWithInvoice(), startFirm("Cafe")]);
  for (const [supplier, customer] of [
    [bakery.node, cafe.node],
    [cafe.node, mill.node],
  ]) {
    await supplier.issueDocument(await supplier.openTrustline(customer), "invoice", "1", { amount: "400" });
  }
  await bakery.showTrustline(mill);
  await bakery.waitForText(".figure", /You owe600\.00.*400\.00 more is set off provisionally/);
  await bakery.getRow("Saved documents", /M-1.*1,000\.00.*1,000\.00.*400\.00/).waitFor();
  await bakery.clickButton("Finalize now");
  await bakery.submitDialog({}, "Finalize");
  await bakery.getRow("Saved documents", /M-1.*1,000\.00.*600\.00.*Partly paid/).waitFor();
  await bakery.getRow("Set-off notices", "400.00").waitFor();

  await bakery.clickButton("Change set-off terms");
  const terms = { "Allow corrections": false, "We announce each transfer before we send it": true };
  await bakery.submitDialog(terms, "Save");
  await waitUntil("the term is saved", async () => !(await mill.node.getTrustline(id)).corrections);
  await bakery.waitForText("dd", "At once, without corrections");
  assert.equal((await mill.node.getTrustline(id)).peer.payment_run, true);
});

test("explains a debt, and lowers it by a payment on account", async () => {
  const { mill, bakery, id } = await startWithInvoice();
  await bakery.node.issueDocument(id, "dispute", "D-1", { amount: "1000", invoices: ["M-1"] });
  await mill.node.issueDocument(id, "payment", "P-1", { amount: "300" });
  await mill.waitForText(".figure", /Owed to you700\.00/);
  await mill.waitForText(".figure", /You owe0\.00/);
  await mill.showTrustline(bakery);
  await mill
    .getCard("Their debt")
    .filter({ hasText: /Clearable0\.00Disputed.*700\.00Balance700\.00.*Overpaid300\.00/ })
    .waitFor();
});

test("asks the debtor to approve an amount that a statement has raised, beside an equal dispute", async () => {
  const { mill, bakery, id } = await startWithInvoice();
  for (const open of [700, 800]) {
    const lines = ["customer,number,amount,open_amount,issue_date", `B-1,M-1,1000,${open},${TODAY}`];
    const options = ["--complete", "--posted-through", TODAY, "--collected-customers", "none", "--yes"];
    mill.node.runCommand("import", await mill.writeFile("open.csv", lines), ...options);
  }
  await bakery.node.issueDocument(id, "dispute", "D-1", { amount: "100", invoices: ["M-1"] });
  await bakery.getRow("Needs attention", /100\.00 of your debt/).waitFor();
  const row = bakery.getRow("Needs attention", /M-1 was raised by 100\.00 to 800\.00/);
  await bakery.clickButton("Approve", row);
  await row.waitFor({ state: "detached" });
  await bakery.showTrustline(mill);
  await bakery.waitForText(".badge", "Not clearable");
  await bakery.selectTab("Adjustments");
  await bakery.getRow("Saved documents", /M-1.*-300\.00.*700\.00/).waitFor();
});

test("keeps announced payments out of the attention list, and leaves an emptied page for the one before", async () => {
  const { mill, bakery, id } = await startWithInvoice();
  for (let index = 0; index <= 20; index++) {
    await bakery.node.issueDocument(id, "announcement", `T-${index}`, { amount: "1", invoices: ["M-1"] });
  }
  const card = mill.getCard("Payments on their way");
  await mill.clickButton("Next", card);
  await mill.getRow("Payments on their way", "T-0").waitFor();
  await mill.waitForText(".empty", "Nothing needs your attention.");
  await bakery.node.issueDocument(id, "release", "T-0");
  await mill.getRow("Payments on their way", "T-20").waitFor();
  assert.equal(await card.locator("tbody tr").count(), 20);
});
