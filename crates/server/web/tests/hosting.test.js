// The page through `sinbrook host`.

import assert from "node:assert/strict";
import { execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, readFileSync, rmSync } from "node:fs";
import { createServer } from "node:net";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { test } from "node:test";
import { browser, confirmPhrase } from "./firm.js";
import { BINARY, WAIT_TIMEOUT_MS, waitUntil } from "./node.js";

/** @import { Page } from "playwright-core" */

const PASSWORD = "rye and barley";

/** Browsers resolve `*.localhost` only to 127.0.0.1, which other tests share. */
async function findFreePort() {
  const server = createServer().listen(0, "127.0.0.1");
  await once(server, "listening");
  const { port } = /** @type {import("node:net").AddressInfo} */ (server.address());
  await once(server.close(), "close");
  return port;
}

/** @type {(page: Page, values: Record<string, string>, name: string) => Promise<void>} */
async function submitForm(page, values, name) {
  for (const [label, value] of Object.entries(values)) await page.getByLabel(label, { exact: true }).fill(value);
  await page.getByRole("button", { name, exact: true }).click();
}

/**
 * @param {Page} page Shows a set-up link.
 * @param {string} name A new one restarts the node.
 */
async function setUpFirm(page, name) {
  const login = { "Login name": "Anna", "New password": PASSWORD, "Repeat the password": PASSWORD };
  await submitForm(page, login, "Continue");
  await submitForm(page, { "Firm's name": name }, "Continue");
  await confirmPhrase(page);
}

/** @param {import("node:test").TestContext} context Returns a tab at the set-up link of a mill on a new host. */
async function startHost(context) {
  const directory = mkdtempSync(join(tmpdir(), "sinbrook-"));
  const hostArguments = ["host", "--host-directory", directory, "--json"];
  /** @param {string[]} words */
  const runCommand = (...words) => JSON.parse(execFileSync(BINARY, words, { encoding: "utf8" }));
  const ipAddress = `127.${(process.pid >> 8) & 255}.${process.pid & 255}.250`;
  const addresses = [`--listen-address=${ipAddress}:21420`, `--first-api-address=${ipAddress}:21500`];
  runCommand(...hostArguments, "init", `--https-address=127.0.0.1:${await findFreePort()}`, ...addresses);
  const mill = runCommand(...hostArguments, "add", "Mill", "--currency", "CHF");
  const host = spawn(BINARY, [...hostArguments, "run", "--log-level", "error"], { stdio: "inherit" });
  const tabs = await browser.newContext({ ignoreHTTPSErrors: true, viewport: { width: 360, height: 740 } });
  context.after(async () => {
    await tabs.close();
    if (host.kill()) await once(host, "exit");
    rmSync(directory, { recursive: true });
  });
  tabs.setDefaultTimeout(WAIT_TIMEOUT_MS);
  await waitUntil("the mill runs", async () => runCommand(...hostArguments, "list").items[0].state === "running");

  const page = await tabs.newPage();
  await page.goto(mill.setup_link);
  return { directory, runCommand, mill, page };
}

test("reminds an owner who has left the set-up of the recovery phrase", async (context) => {
  const { page } = await startHost(context);
  await submitForm(
    page,
    { "Login name": "Anna", "New password": PASSWORD, "Repeat the password": PASSWORD },
    "Continue",
  );
  await page.getByRole("heading", { name: "Your firm" }).waitFor();
  await submitForm(page, {}, "Sign out");
  await submitForm(page, { "Login name": "Anna", Password: PASSWORD }, "Sign in");
  await submitForm(page, {}, "Write it down now");
  await confirmPhrase(page);
  await page.getByRole("button", { name: "Replace key" }).waitFor();
  assert.equal(await page.getByRole("button", { name: "Write it down now" }).count(), 0);
});

test("gives a hosted owner a password and the phrase for a new key, also after a lost response", async (context) => {
  const { runCommand, mill, page } = await startHost(context);
  await setUpFirm(page, "Mill");
  await page.goto(`${mill.url}/#/trustlines`);
  for (const isResponseLost of [false, true]) {
    const password = `${PASSWORD} ${isResponseLost}`;
    if (isResponseLost) {
      await page.evaluate(() => {
        const sendRequest = fetch;
        window.fetch = async (url, options) => {
          const response = await sendRequest(url, options);
          return String(url).includes("/key/replace") ? Promise.reject(new TypeError()) : response;
        };
      });
    }
    await submitForm(page, {}, "Replace key");
    await submitForm(page, { "New password": password, "Repeat the password": password }, "Replace");
    if (isResponseLost) {
      await submitForm(page, { "Login name": "Anna", Password: password }, "Sign in");
      await submitForm(page, {}, "Write it down now");
    }
    const words = await confirmPhrase(page);
    const { recovery_phrase } = runCommand("recovery-phrase", "--json", "--data-directory", mill.data_directory);
    assert.equal(words.join(" "), recovery_phrase);
    const config = readFileSync(join(mill.data_directory, "config.toml"), "utf8");
    assert.ok(!config.includes(await page.evaluate(() => String(sessionStorage.getItem("token")))));
  }
});

test("takes an invited firm from a hosted firm's link to its own origin and a trustline", async (context) => {
  const { directory, runCommand, mill, page } = await startHost(context);
  await setUpFirm(page, "Mill AG");
  const millStorage = await page.evaluate(() => Object.values({ ...localStorage, ...sessionStorage }));
  const { invitation } = runCommand("invite", "--granted-limit=500", "--json", "--data-directory", mill.data_directory);
  const connector = ["connector", "directory", directory, "--layout=xero", "--collected-customers=none"];
  assert.throws(() => runCommand(...connector, "--data-directory", mill.data_directory), /cannot watch a directory/);

  // The same tab keeps the mill's session.
  await page.goto(`${mill.url}/#join=${invitation}`);
  await submitForm(page, { "Your firm's name": "Bäckerei" }, "Set up my firm");
  await page.waitForURL(/^https:\/\/backerei\.sinbrook\.localhost:/);
  await setUpFirm(page, "Bäckerei");
  await submitForm(page, {}, "Accept");
  await page.getByText(/Online/).waitFor();
  assert.match(await page.locator("main").innerText(), /Mill AG[\s\S]*500\.00/);

  const storage = await page.evaluate(() => Object.values({ ...localStorage, ...sessionStorage }));
  assert.deepEqual([millStorage.length > 0, storage.filter((value) => millStorage.includes(value))], [true, []]);
  /** @param {string} url */
  const canFetch = (url) => fetch(url, { mode: "no-cors" }).then(Boolean, () => false);
  assert.deepEqual([await page.evaluate(canFetch, "/health"), await page.evaluate(canFetch, mill.url)], [true, false]);
});
