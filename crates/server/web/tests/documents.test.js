// Issuing documents, and finding them again.

import assert from "node:assert/strict";
import { test } from "node:test";
import { startPair } from "./firm.js";

const HOLDS = "Payments under way, disputes and holds";

test("names the shortfall and the page's field for a refused invoice, and approves a held one", async () => {
  const { mill, bakery } = await startPair({ daily_approval_limit: "100" });
  await mill.showTrustline(bakery);
  await mill.sendDocument("New invoice", { Number: "M-1", Amount: "5099.50" });
  await mill.waitForText(
    "dialog .error",
    /exceeds the limit of 5,000.00.*You must raise “They may owe you”.*Bakery.*“You may owe them”/,
  );
  await mill.submitDialog({ Amount: "400" }, "Send");
  await mill.waitForText("tr", /400\.00\s*Awaiting approval/);

  const row = bakery.getRow("Needs attention", "M-1");
  await row.waitFor();
  assert.deepEqual(await row.getByRole("button").allTextContents(), ["Approve", "Dispute"]);
  await bakery.clickButton("Approve");
  await bakery.waitForText(".card", "Nothing needs your attention");
});

test("disputes, releases, announces and confirms", async () => {
  const { mill, bakery, id } = await startPair();
  await mill.node.issueDocument(id, "invoice", "M-1", { amount: "400" });
  await bakery.showTrustline(mill);
  const invoiceRow = bakery.getRow("Saved documents", "M-1");
  await bakery.sendDocument("Dispute", { Amount: "150" }, invoiceRow);
  await bakery.waitForText(".figure", "150.00 held");
  await invoiceRow.getByText("Held", { exact: true }).waitFor();
  await bakery.clickButton("Release");
  await bakery.waitForText(".figure", /400\.00\s*0\.00 held/);
  // The row refreshes independently of the figure, and a held invoice gets no default amount.
  await invoiceRow.getByText("Open", { exact: true }).waitFor();

  await bakery.sendDocument("Announce payment", { "Bank reference": "T-1" }, invoiceRow);
  await mill.clickButton("Confirm receipt");
  await mill.submitDialog({}, "Confirm");
  await invoiceRow.getByText("Paid", { exact: true }).waitFor();
});

test("lets only the supplier release its hold on a receivable", async () => {
  const { mill, bakery, id } = await startPair();
  await mill.node.issueDocument(id, "invoice", "M-1", { amount: "400" });
  await Promise.all([mill.showTrustline(bakery), bakery.openSection("Holds")]);
  await mill.sendDocument("Hold", {}, mill.getRow("Saved documents", "M-1"));
  await mill.waitForText("dl", "Can be set off now0.00");
  await bakery.getRow(HOLDS, /Supplier's holdThemM-1.*400\.00$/).waitFor();
  await mill.clickButton("Release");
  await mill.waitForText("dl", "Can be set off now400.00");
  await mill.sendDocument("Dispute", { "Your reference": "D-1", Amount: "900", "Invoice numbers": "M-1" });
  await mill.waitForText(".toast", "Dispute D-1 is recorded at both firms. 400.00 is held.");
});

test("raises the own limit for a credit note that reverses the balance", async () => {
  const { mill, bakery } = await startPair({ granted_limit: "500" });
  await mill.showTrustline(bakery);
  await mill.sendDocument("Credit note", { Number: "C-1", Amount: "200" });
  await mill.clickButton("Raise and send");
  await mill.waitForText(".figure", /You owe\s*200\.00/);
});

test("never reports a repeat as saved", async () => {
  const { mill, bakery, id } = await startPair();
  await mill.node.issueDocument(id, "invoice", "M-1", { amount: "400" });
  await Promise.all([mill.showTrustline(bakery), bakery.showTrustline(mill)]);
  const payment = { "Bank reference": "STANDING ORDER", Amount: "50" };
  await mill.sendDocument("Record payment", payment);
  await mill.waitForText(".toast:has(.saved)", "is recorded at both firms");
  await mill.sendDocument("Record payment", payment);
  await mill.waitForText("dialog .error", /Nothing changed.*already recorded on 20\d\d-\d\d-\d\d/);
  await mill.submitDialog({ "Bank reference": "STANDING ORDER 2" }, "Send");
  await mill.waitForText(".figure", /Owes you300\.00/);

  const announcement = { "Bank reference": "T-1", Amount: "300" };
  await bakery.sendDocument("Announce payment", announcement);
  await bakery.clickButton("Withdraw announcement");
  await bakery.submitDialog({ "This payment was not sent, or has come back": true }, "Withdraw");
  await bakery.waitForText(".toast:has(.saved)", "Release T-1");
  await bakery.sendDocument("Announce payment", announcement);
  await bakery.waitForText("dialog .error", /ended/);
});

test("shows both firms each document with its details and history", async () => {
  const { mill, bakery } = await startPair();
  await mill.showTrustline(bakery);
  await mill.sendDocument("New invoice", {
    Number: "M-1",
    Amount: "400",
    "Issue date": "2026-01-05",
    "Due date": "2026-02-04",
  });
  await mill.sendDocument("New invoice", { Number: "M-2", Amount: "30" });
  await mill.sendDocument(
    "Credit note",
    { Number: "C-1", Amount: "30", "Issue date": "2026-01-06" },
    mill.getRow("Saved documents", "M-2"),
  );
  await mill.sendDocument("Record payment", { "Bank reference": "T-1", Amount: "150", "Value date": "2026-01-07" });

  for (const firm of [mill, bakery]) {
    await firm.openSection("Documents");
    await firm.getRow("Saved documents", /M-2.*Credited/).waitFor();
    await firm.clickButton("M-1", firm.getRow("Saved documents", /2026-01-052026-02-04400\.00250\.00/));
    await firm.waitForText("dialog tbody", /Invoice M-1400\.00400\.00.*Payment T-1150\.00250\.00/);
    await firm.clickButton("Done");
    await firm.selectTab("Payments");
    await firm.getRow("Saved documents", /T-1.*2026-01-07.*150\.00/).waitFor();
    await firm.selectTab("Credit notes");
    await firm.clickButton("C-1", firm.getRow("Saved documents", /2026-01-06.*30\.00/));
    await firm.waitForText("dialog tbody", /Invoice M-230\.00/);
  }
});

test("marks a queued action at its record, and withdraws it", async () => {
  const { mill, bakery, id } = await startPair({ daily_approval_limit: "200" });
  for (const number of ["M-1", "M-2", "M-3"]) await mill.node.issueDocument(id, "invoice", number, { amount: "100" });
  await bakery.node.issueDocument(id, "dispute", "D-1", { amount: "10", invoices: ["M-1"] });
  await mill.node.stop();
  await bakery.getRow("Needs attention", /offline/).waitFor();

  await bakery.clickButton("Approve");
  await bakery.getRow("Needs attention", /Approval queued.*M-3/).waitFor();
  await bakery.showTrustline(mill);
  await bakery.clickButton("Release");
  await bakery.getRow(HOLDS, /D-1.*Release queued/).waitFor();
  await bakery.sendDocument("Announce payment", { "Bank reference": "T-1" }, bakery.getRow("Saved documents", "M-2"));
  await bakery.waitForText(
    ".toast:has(.queued)",
    /Announcement T-1.*not saved until.*connected.*Do not send the money/,
  );
  await bakery.clickButton("Withdraw", bakery.getRow("Saved documents", /M-2.*Announcement queued/));
  await bakery.waitForText(".toast", /WithdrawnAnnouncement T-1/);

  await mill.node.start();
  await bakery.waitForText(".figure", /300\.00\s*0\.00 held/);
  await bakery.getCard("Queued documents").waitFor({ state: "hidden" });
  assert.deepEqual((await bakery.node.sendRequest("GET", "/v1/holds")).items, []);
});

test("drops the refusal of a queued invoice once that is saved", async () => {
  const { mill, bakery, id } = await startPair();
  await mill.showTrustline(bakery);
  await bakery.node.stop();
  await mill.waitForText(".badge", "Offline for");
  await mill.sendDocument("New invoice", { Number: "Q-1", Amount: "6000" });
  await mill.getRow("Queued documents", "Q-1").waitFor();
  await bakery.node.start();
  await mill.getRow("Refused documents", /Q-1.*exceeds the limit/).waitFor();

  await mill.sendDocument("New invoice", { Number: "Q-1", Amount: "600" });
  await mill.getRow("Saved documents", /Q-1.*600\.00/).waitFor();
  await mill.getCard("Refused documents").waitFor({ state: "hidden" });
  assert.equal((await mill.node.getTrustline(id)).balance, "600.00");
});

test("warns before it withdraws a document that was queued before a restart", async () => {
  const { mill, bakery, id } = await startPair();
  await bakery.node.stop();
  await mill.node.issueDocument(id, "invoice", "Q-1", { amount: "100" });
  await mill.node.stop().then(() => mill.node.start());
  await mill.openSection("Documents");
  await mill.clickButton("Withdraw");
  await mill.waitForText("dialog", "may already have it");
  await mill.submitDialog({}, "Withdraw anyway");
  await mill.getCard("Queued documents").waitFor({ state: "hidden" });
  assert.equal((await mill.node.getTrustline(id)).pending_count, 0);
});

test("asks about a distant due date, and keeps the form if the user cancels", async () => {
  const { mill, bakery } = await startPair();
  await mill.showTrustline(bakery);
  await mill.sendDocument("New invoice", { Number: "A", Amount: "5", "Due date": "2172-01-01" });
  const question = mill.page.getByRole("dialog", { name: "Check this" });
  await question.getByRole("button", { name: "Cancel" }).click();
  await mill.waitForText("dialog .error", "over two years from today");
  assert.deepEqual((await mill.node.sendRequest("GET", "/v1/invoices")).items, []);
  await mill.submitDialog({}, "Send");
  await question.getByRole("button", { name: "Continue anyway" }).click();
  await mill.waitForText(".toast", "Saved");
});
