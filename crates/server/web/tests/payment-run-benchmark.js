// Times a payment run through the command line, the API and the page, on one process for each supplier.
// Usage: node tests/payment-run-benchmark.js SINBROOK DIRECTORY SUPPLIER_COUNT, which sets DIRECTORY up unless it exists.
// The nodes keep running until `sinbrook testnet down --directory DIRECTORY/network`.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { existsSync, mkdirSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { chromium } from "playwright-core";
import { waitUntil } from "./node.js";

/** @typedef {{url: string, token: string}} Api */

const INVOICES_PER_SUPPLIER = 3;
const SETUP_CONCURRENCY = 6;
const ROUND_COUNT = 3;
const [program, directory, countText] = process.argv.slice(2);
const names = Array.from({ length: Number(countText) }, (_, index) => `s${index}`);
const today = new Date().toISOString().slice(0, 10);
const isNew = !existsSync(directory);

/** @type {(api: Api, method: string, path: string, content?: object) => Promise<string>} */
async function sendRequest({ url, token }, method, path, content) {
  const headers = { authorization: `Bearer ${token}`, connection: "close" };
  const response = await fetch(url + path, { method, headers, body: JSON.stringify(content) });
  const text = await response.text();
  assert.ok(response.ok, text);
  return text;
}

/** @type {(api: Api, path: string) => Promise<any>} */
const getJson = async (api, path) => JSON.parse(await sendRequest(api, "GET", path));
/** @param {string[]} words */
const runCommand = (...words) => execFileSync(program, words, { stdio: "ignore" });

if (isNew) {
  mkdirSync(directory, { recursive: true });
  const files = {
    firms: ["firm,name", ...["payer", ...names].map((name) => `${name},${name}`)],
    trustlines: ["lender,borrower,limit", ...names.map((name) => `${name},payer,100000.00`)],
    invoices: ["time_ms,invoice_id,creditor,debtor,amount"],
  };
  for (const [name, lines] of Object.entries(files)) writeFileSync(join(directory, `${name}.csv`), lines.join("\n"));
  // Browsers and `fetch` refuse some ports up to 10080.
  runCommand("testnet", "up", directory, "--directory", join(directory, "network"), "--base-port", "16000");
}
const rows = readFileSync(join(directory, "network", "nodes.csv"), "utf8")
  .trim()
  .split("\n")
  .slice(1);
const apis = new Map(rows.map((row) => row.split(",")).map(([firm, url, token]) => [firm, { url, token }]));
const payer = /** @type {Api} */ (apis.get("payer"));
const payerArguments = ["--yes", "--api-url", payer.url, "--api-token", payer.token];

if (isNew) {
  const remaining = [...apis];
  const setUpFirms = async () => {
    for (let item = remaining.pop(); item; item = remaining.pop()) {
      const [holder, api] = item;
      await sendRequest(api, "PUT", "/v1/bank-details", { holder, iban: "DE89370400440532013000" });
      if (api === payer) continue;
      const trustline_id = (await getJson(api, "/v1/trustlines")).items[0].id;
      const items = Array.from({ length: INVOICES_PER_SUPPLIER }, (_, index) => ({
        trustline_id,
        number: `INV-${index}`,
        amount: "120.50",
      }));
      await sendRequest(api, "POST", "/v1/invoices/batch", { items });
    }
  };
  await Promise.all(Array.from({ length: SETUP_CONCURRENCY }, setUpFirms));
  await waitUntil(
    "all details have arrived",
    async () => (await getJson(payer, "/v1/supplier-accounts?state=missing")).items.length === 0,
  );
  runCommand("approve-account", "--all-new", ...payerArguments);
  process.exit();
}

const browser = await chromium.launch({ executablePath: process.env.CHROMIUM ?? "/usr/bin/chromium" });
const page = await browser.newPage();
await page.goto(`${payer.url}/#token=${payer.token}`);
const outputPath = join(directory, "run.xml");

/** Each goes from the preview to the file, and returns that. @type {Record<string, () => Promise<string>>} */
const INTERFACES = {
  async command() {
    rmSync(outputPath, { force: true });
    runCommand("payment-run", "--due-by", today, "--output", outputPath, ...payerArguments);
    return readFileSync(outputPath, "utf8");
  },
  async api() {
    await getJson(payer, `/v1/due-bills?due_by=${today}`);
    const { run } = JSON.parse(await sendRequest(payer, "POST", "/v1/payment-runs", { due_by: today }));
    return sendRequest(payer, "GET", `/v1/payment-runs/${run.id}/file`);
  },
  async page() {
    await page.getByRole("link", { name: "Pay", exact: true }).click();
    await page.getByRole("button", { name: "Pay these bills" }).click();
    const button = page.getByRole("button", { name: "Announce and download" });
    const [download] = await Promise.all([page.waitForEvent("download"), button.click()]);
    return readFileSync(await download.path(), "utf8");
  },
};

for (let round = 0; round < ROUND_COUNT; round++) {
  for (const [name, makeRun] of Object.entries(INTERFACES)) {
    await page.getByRole("link", { name: "Account", exact: true }).click();
    const start = performance.now();
    const content = await makeRun();
    const end = performance.now();
    runCommand("cancel-payment", content.match(/<MsgId>(\w+)/)?.[1] ?? "", ...payerArguments);
    await waitUntil("the outbox is empty", async () => (await getJson(payer, "/v1/status")).pending_count === 0);
    const [runSeconds, cancelSeconds] = [end - start, performance.now() - end].map((ms) => (ms / 1000).toFixed(2));
    console.log(
      `${name}: ${content.match(/<CdtTrfTxInf>/g)?.length} transfers in ${runSeconds} s, cancelled in ${cancelSeconds} s`,
    );
  }
}
await browser.close();
