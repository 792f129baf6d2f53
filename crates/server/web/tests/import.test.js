// Importing invoices, bank statements and accounts.

import assert from "node:assert/strict";
import { test } from "node:test";
import { startFirm, startPair, startWithInvoice, TODAY } from "./firm.js";
import { waitUntil } from "./node.js";

const HEADER = "counterparty,number,amount,status";

test("gives advice that the page's fields can follow, and imports with totals, search and pages", async () => {
  const { mill } = await startPair();
  const rows = Array.from({ length: 25 }, (_, index) => `B-1;R-${index};2,00;01/02/2027;open`);
  await mill.openSection("Import");
  await mill.chooseFiles({
    "a.csv": ["Who;number;amount;due_date;status", ...rows, "Farm;F-1;1,00;;open", "Dairy;D-1;7,50;;draft"],
  });
  await mill.waitForText(".error", /o column for counterparty.*set the option columns to "counterparty=NAME"/);
  await mill.page.getByLabel("Columns", { exact: true }).fill('"counterparty=Who"');
  await mill.page.keyboard.press("Tab");
  await mill.waitForText(".error", /ow 2.*is ambiguous.*set the option date-order to day-first/);
  await mill.page.getByLabel("Date order").selectOption("day_first");
  await mill.waitForText("tr", /Farm.*Refused.*o trustline/);
  await mill.waitForText(".totals", /New 25 rows, 50\.00/);
  await mill.page.getByLabel("State").selectOption("Skipped");
  await mill.waitForText("tr", /DairyD-17\.50Skipped/);
  await mill.clickButton("Post 25 documents");
  await mill.waitForText(".totals", /Saved 25 rows, 50\.00/);

  await mill.openSection("Documents");
  await mill.getCard("Saved documents").getByLabel("Search").fill("R-");
  await mill.clickButton("Next");
  await waitUntil("page 2 has 5 rows", async () => (await mill.getRow("Saved documents", "2027-02-01").count()) === 5);
});

test("posts nothing from a file that has changed, and previews it anew when it is chosen again", async () => {
  const { mill, id } = await startPair();
  await mill.openSection("Import");
  await mill.chooseFiles({ "a.csv": [HEADER, "B-1,M-1,10.00,open"] });
  await mill.waitForText(".totals", "New 1 row, 10.00");
  const changedLines = [HEADER, "B-1,M-1,200.00,open"];
  await mill.writeFile("a.csv", changedLines);
  await mill.clickButton("Post 1 document");
  await mill.waitForText(".error", /a\.csv has changed.*Choose it again/);
  assert.equal((await mill.node.getTrustline(id)).balance, "0.00");

  await mill.chooseFiles({ "a.csv": changedLines });
  await mill.waitForText(".totals", "New 1 row, 200.00");
  await mill.clickButton("Post 1 document");
  await mill.waitForText(".totals", "Saved 1 row, 200.00");
  await mill.chooseFiles({ "a.csv": changedLines });
  await mill.waitForText(".totals", "Already saved 1 row");
});

test("previews files that share a limit together, and names a malformed one", async () => {
  const { mill } = await startPair();
  await mill.openSection("Import");
  await mill.chooseFiles({ "a.csv": [HEADER, "B-1,M-1,3000.00,open"], "b.csv": [HEADER, "B-1,M-2,3000.00,open"] });
  await mill.waitForText("tr", /b\.csv, Row 2.*Refused.*exceeds the limit/);
  await mill.chooseFiles({ "a.csv": [HEADER, "B-1,M-1,1.00,open"], "b.csv": [HEADER, "B-1,M-2,many,open"] });
  await mill.waitForText(".error", /^b\.csv: /);
});

test("holds an invoice that the next export shows as paid, and records that payment from its row", async () => {
  const { mill, id } = await startPair();
  await mill.node.issueDocument(id, "invoice", "M-1", { amount: "100" });
  await mill.openSection("Import");
  await mill.chooseFiles({ "a.csv": [HEADER, "B-1,M-1,100.00,paid", "B-1,M-2,30.00,open"] });
  await mill.clickButton("Post 2 documents");
  await mill.getRow("Result", /M-1.*Held/).waitFor();
  assert.equal((await mill.node.getTrustline(id)).peer.clearable, "0.00");

  await mill.sendDocument(
    "Record payment",
    { "Bank reference": "T-1", Amount: "100" },
    mill.getRow("Result", /M-1.*Held/),
  );
  await mill.getRow("Preview", /M-1.*Skipped/).waitFor();
  assert.equal((await mill.node.getTrustline(id)).balance, "30.00");
});

test("posts nothing until the unknown columns are confirmed, and asks only once", async () => {
  const { mill, id } = await startPair();
  const header = "counterparty,number,amount,Collected,Van";
  await mill.openSection("Import");
  await mill.chooseFiles({ "a.csv": [header, "B-1,M-1,100.00,40.00,North"] });
  await mill.waitForText(".warning-message", /Nothing can be posted/);
  assert.equal(await mill.page.getByRole("button", { name: /^Post/ }).count(), 0);
  await mill.page.getByLabel("Collected").selectOption("paid_amount");
  await mill.page.getByLabel("Van", { exact: true }).selectOption("ignore");
  await mill.clickButton("Confirm columns");
  await mill.clickButton("Post 1 document");
  await mill.waitForText(".totals", "Saved 1 row, 60.00");

  await mill.chooseFiles({ "b.csv": [header, "B-1,M-2,30.00,5.00,South"] });
  await mill.clickButton("Post 1 document");
  await mill.waitForText(".totals", "Saved 1 row, 25.00");
  assert.equal((await mill.node.getTrustline(id)).balance, "130.00");
});

test("proposes the attestation of a complete export, and previews the balances that it sets", async () => {
  const { mill, id } = await startWithInvoice();
  await mill.openSection("Import");
  await mill.clickButton("Change source");
  await mill.page.getByRole("dialog").getByLabel("Source").selectOption("books");
  await mill.submitDialog({}, "Save");
  await mill.waitForText("section", "Books: complete exports");
  await mill.page.getByLabel("The export lists all open invoices").check();
  await mill.chooseFiles({ "a.csv": ["counterparty,number,amount", "B-1,M-2,30.00", "Farm,F-1,5.00"] });
  const preview = mill.getCard("Preview");
  assert.ok((await preview.getByLabel("Payments recorded up to").inputValue()) < TODAY);
  assert.equal(await mill.page.getByRole("button", { name: /^Post/ }).count(), 0);
  await preview.getByLabel("Payments recorded up to").fill(TODAY);
  await preview.getByLabel("Factored or direct debit customers").fill("none");
  await mill.clickButton("Confirm attestation");
  await mill.getRow("Balances", /Bakery1,000\.0030\.00/).waitFor();
  await mill.clickButton("Post");
  await mill.getRow("Balances", /Bakery.*Saved/).waitFor();
  assert.equal((await mill.node.getTrustline(id)).balance, "30.00");

  await mill.chooseFiles({ "b.csv": ["counterparty,number,amount", "Baker Street,M-2,30.00"] });
  await preview.getByLabel("Payments recorded up to").fill(TODAY);
  await mill.clickButton("Confirm attestation");
  await mill.waitForText(".warning-message", /No row is of "Bakery"/);
  await mill.page.getByLabel("The files are right").check();
  await mill.clickButton("Continue");
  await mill.clickButton("Post");
  await mill.getRow("Balances", /Bakery30\.000\.00Saved/).waitFor();
});

test("asks once for the side of a list of payables, which lowers only what is clearable", async () => {
  const { bakery, id } = await startWithInvoice();
  const buildFile = (/** @type {string} */ amount) => [
    "Bills Payable",
    "Name,Number,Open Amount",
    `Mill,M-1,${amount}`,
  ];
  await bakery.previewFiles("Invoices", { "a.csv": buildFile("600.00") });
  await bakery.page.getByLabel("The file lists").selectOption("payables");
  await bakery.clickButton("Confirm side");
  await bakery.clickButton("Post 1 document");
  await bakery.getRow("Result", /M-1.*Held/).waitFor();
  const { balance, own } = await bakery.node.getTrustline(id);
  assert.deepEqual([balance, own.clearable], ["-1000.00", "600.00"]);
  await bakery.chooseFiles({ "b.csv": buildFile("500.00") });
  await bakery.getRow("Preview", /M-1.*Would hold/).waitFor();
});

test("excludes an invoice and releases it", async () => {
  const { mill, id } = await startWithInvoice();
  await mill.openSection("Import");
  for (const [action, expected] of Object.entries({ exclude: "0.00", release: "1000.00" })) {
    await mill.clickButton("Exclude or release invoices");
    await mill.page.getByLabel("Action").selectOption(action);
    await mill.page.getByRole("option", { name: /Bakery/ }).waitFor({ state: "attached" });
    await mill.submitDialog({ Invoices: "m-1" }, "Send");
    await waitUntil("the ledger has it", async () => (await mill.node.getTrustline(id)).peer.clearable === expected);
  }
});

test("previews 50 invitations, and hands them over in one file", async () => {
  const mill = await startFirm("Mill");
  const rows = Array.from({ length: 50 }, (_, index) => `F-${index},=Café ${index},100,0`);
  await mill.openSection("Import");
  await mill.selectTab("Firms and limits");
  await mill.chooseFiles({ "b.csv": ["account_code,granted_limt", "F-1,100"] });
  await mill.waitForText(".error", /"granted_limt" is unknown.*"granted_limit"/);
  const files = { "a.csv": ["account_code,name,granted_limit,accepted_limit", ...rows] };
  await mill.chooseFiles(files);
  await mill.waitForText(".totals", "Would invite 50 rows");
  assert.deepEqual((await mill.node.sendRequest("GET", "/v1/invitations")).items, []);
  await mill.clickButton("Apply 50 rows");

  const lines = (await mill.downloadFile("Download 50 invitations")).text.trimEnd().split("\r\n");
  assert.equal(lines.length, 51);
  await mill.clickButton("Copy");
  await mill.waitForText("button", "Copied");
  const invitation = await mill.page.evaluate(() => navigator.clipboard.readText());
  assert.deepEqual(lines.slice(0, 2), ['\ufeff"account_code","name","invitation"', `"F-0","'=Café 0","${invitation}"`]);

  await mill.chooseFiles(files);
  await mill.waitForText(".totals", "Unchanged 50 rows");
  await mill.clickButton("Show open invitations");
  assert.equal((await mill.downloadFile("Download 50 invitations")).text.trimEnd(), lines.join("\r\n"));
});
