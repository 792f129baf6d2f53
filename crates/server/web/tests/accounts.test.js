// The preview and the result of an accounts file.

import assert from "node:assert/strict";
import { test } from "node:test";
import { startFirm, startPair } from "./firm.js";

const TAB = "Firms and limits";

test("says that the other firm's lower limit stays in force", async () => {
  const { mill } = await startPair();
  await mill.previewFiles(TAB, { "a.csv": ["account_code,granted_limit", "B-1,9000"] });
  await mill.getRow("Preview", /Would change.*must raise its side too.*limited to 5000\.00/).waitFor();
  await mill.clickButton("Apply 1 row");
  await mill.getRow("Result", /Saved.*must raise its side too.*limited to 5000\.00/).waitFor();
});

test("refuses a limit in another currency", async () => {
  const mill = await startFirm("Mill");
  await mill.previewFiles(TAB, { "a.csv": ["account_code,granted_limit", "C-1,€100", "C-2,200 USD"] });
  await mill.waitForText(".error", /ow 3.*"200 USD" is not in EUR/);
});

test("drops no last row that may be a firm", async () => {
  const { mill, id } = await startPair();
  const files = { "a.csv": ["account_code,granted_limit", "C-1,100", "C-2,200", "HILL DELI,300"] };
  await mill.previewFiles(TAB, files);
  await mill.waitForText(".error", /ow 4.*"HILL DELI" may be a firm or a total/);
  await mill.node.sendRequest("PUT", `/v1/trustlines/${id}/account-code`, { account_code: "Hill Deli" });
  await mill.chooseFiles(files);
  await mill.getRow("Preview", /HILL DELI.*300\.00.*Would change/).waitFor();
});

test("shows the set-off terms of a row, and the firm that has its code", async () => {
  const { mill } = await startPair();
  const header = "account_code,name,set_off,after_due_date,delay_hours";
  await mill.previewFiles(TAB, { "a.csv": [header, "B-1,Cafe,off,yes,48"] });
  const text = await mill.getRow("Preview", "B-1").innerText();
  assert.match(text, /Bakery \(Cafe\).*Allow set-offs: no.*due date: yes.*after an invoice: 48/s);
});

test("gives no firm the open invitation of another, and names one that it replaces", async () => {
  const mill = await startFirm("Mill");
  for (const label of ["Cafe", "Deli"]) {
    await mill.node.sendRequest("POST", "/v1/invitations", { account_code: label[0], label, granted_limit: "100" });
  }
  await mill.previewFiles(TAB, { "a.csv": ["account_code,name,granted_limit", "C,Farm,100", "D,Deli,200"] });
  await mill.getRow("Preview", /Farm.*Refused.*open invitation for "Cafe"/).waitFor();
  await mill.getRow("Preview", /Deli.*Would invite.*replaces the open invitation/).waitFor();
});
