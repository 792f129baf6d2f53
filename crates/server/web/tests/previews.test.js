// What a preview of invoice files and bank statements states.

import assert from "node:assert/strict";
import { test } from "node:test";
import { startPair, startWithInvoice, TODAY } from "./firm.js";

test("refuses a bank statement on the tab of invoices", async () => {
  const { mill } = await startPair();
  await mill.previewFiles("Invoices", { "a.csv": ["date,counterparty,amount,reference", `${TODAY},B-1,80.00,Thanks`] });
  await mill.waitForText(".error", /may be a bank statement.*import it as a bank statement/);
});

test("adds only amounts of one currency", async () => {
  const { mill } = await startPair();
  const rows = ["B-1,M-1,100.00,USD", "Farm,F-1,20.00,EUR", "Farm,F-2,3.00,EUR"];
  await mill.previewFiles("Invoices", { "a.csv": ["counterparty,number,amount,currency", ...rows] });
  await mill.getRow("Preview", /M-1100\.00 USD/).waitFor();
  await mill.waitForText(".totals", "Refused 3 rows, 100.00 USD and 23.00");
});

test("says what would be held until the file is posted", async () => {
  const { mill } = await startWithInvoice();
  await mill.previewFiles("Invoices", { "a.csv": ["counterparty,number,amount,status", "B-1,M-1,1000.00,paid"] });
  assert.match(await mill.getRow("Preview", "M-1").innerText(), /Would hold.*would be kept out/s);
  await mill.clickButton("Post 1 document");
  await mill.getRow("Result", /Held.*is kept out/).waitFor();
});

test("remembers the meaning of columns if the file has nothing to post", async () => {
  const { mill } = await startWithInvoice();
  const header = "counterparty,number,amount,Van";
  await mill.previewFiles("Invoices", { "a.csv": [header, "B-1,M-1,1000.00,North"] });
  await mill.page.getByLabel("Van", { exact: true }).selectOption("ignore");
  await mill.clickButton("Confirm columns");
  await mill.clickButton("Remember columns");
  await mill.getCard("Result").waitFor();
  await mill.chooseFiles({ "b.csv": [header, "B-1,M-2,30.00,South"] });
  await mill.waitForText(".totals", "New 1 row, 30.00");
});

test("applies the meaning of a column to the files that have it", async () => {
  const { mill } = await startPair();
  await mill.previewFiles("Invoices", {
    "a.csv": ["counterparty,number,amount,Collected", "B-1,M-1,100.00,40.00"],
    "b.csv": ["counterparty,number,amount,paid_amount", "B-1,M-2,30.00,5.00"],
    "c.csv": ["counterparty,number,amount,Fetched", "B-1,M-3,9.00,2.00"],
  });
  for (const name of ["Collected", "Fetched"]) await mill.page.getByLabel(name).selectOption("paid_amount");
  await mill.clickButton("Confirm columns");
  await mill.waitForText(".totals", "New 3 rows, 92.00");
  await mill.page.getByText("Options and columns", { exact: true }).click();
  await mill.page.getByLabel("Columns", { exact: true }).fill("paid_amount=Colected");
  await mill.page.keyboard.press("Tab");
  await mill.waitForText(".error", "Colected");
});
