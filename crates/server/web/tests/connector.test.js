// The connector's tab.

import assert from "node:assert/strict";
import { utimes } from "node:fs/promises";
import { join } from "node:path";
import { test } from "node:test";
import { startPair, TODAY } from "./firm.js";

test("connects a directory, shows an error and a success, and removes it", async () => {
  const { mill, id } = await startPair();
  const { directory } = mill.node;
  await mill.openSection("Import");
  await mill.selectTab("Connector");
  await mill.clickButton("Watch a directory");
  await mill.submitDialog({ Path: "exports", "Factored or direct debit customers": "none" }, "Connect");
  await mill.waitForText(".error", "is not the absolute path of a directory");
  await mill.submitDialog({ Path: directory }, "Connect");
  await mill.waitForText("dd", "No finished export");

  await utimes(join(directory, "booked"), 0, 0);
  const runWithExport = async (/** @type {string[]} */ ...rows) => {
    const path = await mill.writeFile(`receivables-${TODAY}.csv`, ["customer,invoice number,amount due", ...rows]);
    await utimes(path, 1, 1);
    await mill.clickButton("Run now");
  };
  await runWithExport("B-1,M-1,12");
  await mill.waitForText(".error", "may be cut off");
  await mill.openSection("Home");
  await mill.clickButton("Review", mill.getRow("Needs attention", "connector"));
  await mill.waitForText(".error", "may be cut off");
  await runWithExport("B-1,M-1,1200", "");
  await mill.waitForText("dt", "Payments recorded up to");
  assert.equal((await mill.node.getTrustline(id)).balance, "1200.00");

  await mill.clickButton("Remove connector");
  await mill.submitDialog({}, "Remove");
  await mill.waitForText("p", "A connector imports your open items");
});
