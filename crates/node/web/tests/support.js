// Starts node processes and a browser, and drives the page by its labels.

import { execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join, resolve } from "node:path";
import { setTimeout } from "node:timers/promises";
import { chromium } from "playwright-core";

/** @import { Browser, Locator, Page } from "playwright-core" */

/** Only bounds a failing test. */
const WAIT_TIMEOUT_MS = 60_000;
const TARGET_DIRECTORY = resolve(import.meta.dirname, "../../../..", process.env.CARGO_TARGET_DIR ?? "target");
const BINARY = join(TARGET_DIRECTORY, "debug", "sinbrook");

export function launchBrowser() {
  return chromium.launch({
    executablePath: process.env.CHROMIUM ?? execFileSync("sh", ["-c", "command -v chromium"]).toString().trim(),
    args: ["--disable-gpu", "--disable-quic", "--disable-background-networking", "--disable-component-update"],
  });
}

/**
 * @param {string} description
 * @param {() => Promise<unknown>} isDone
 */
export async function waitUntil(description, isDone) {
  const deadline = Date.now() + WAIT_TIMEOUT_MS;
  while (!(await isDone().catch(() => false))) {
    if (Date.now() > deadline) throw new Error(`timeout while waiting until ${description}`);
    await setTimeout(50);
  }
}

/**
 * Opens a tab that adds to `problems` each script error, policy violation and request to another origin.
 * @param {Browser} browser
 * @param {string} link
 * @param {string[]} problems
 */
export async function openPage(browser, link, problems) {
  const page = await browser.newPage({ locale: "en-GB" });
  page.setDefaultTimeout(WAIT_TIMEOUT_MS);
  page.on("pageerror", (error) => problems.push(error.message));
  page.on("console", (message) => /Content.Security.Policy/.test(message.text()) && problems.push(message.text()));
  page.on(
    "request",
    (request) => new URL(request.url()).origin !== new URL(link).origin && problems.push(request.url()),
  );
  await page.goto(link);
  return page;
}

/**
 * @param {Page | Locator} scope
 * @param {string} name
 */
export async function clickButton(scope, name) {
  const button = scope.getByRole("button", { name, exact: true }).first();
  await button.click();
  // A button under the pointer would stop the refresh of its region.
  await button.page().mouse.move(0, 0);
}

/**
 * @param {Page} page
 * @param {string} name
 */
export async function openSection(page, name) {
  await page.getByRole("navigation").getByRole("link", { name }).click();
  await page.locator("nav [aria-current]", { hasText: name }).waitFor();
}

/**
 * Fills the fields of a dialog by their labels, and clicks a button in it.
 * @param {Page} page
 * @param {Record<string, string>} values
 * @param {string} buttonName
 */
export async function submitDialog(page, values, buttonName) {
  const dialog = page.getByRole("dialog");
  for (const [label, value] of Object.entries(values)) await dialog.getByLabel(label, { exact: true }).fill(value);
  await clickButton(dialog, buttonName);
}

/** A node process with its own data directory and loopback address, so that no other node draws its ports. */
export class TestNode {
  static #count = 0;
  /** @type {import("node:child_process").ChildProcess | undefined} */
  #process;
  #root = mkdtempSync(join(tmpdir(), "sinbrook-"));
  #directoryArguments = ["--data-directory", join(this.#root, "node")];

  /** @param {string} name */
  constructor(name) {
    this.name = name;
    const address = `127.0.0.${++TestNode.#count}:0`;
    this.runCommand("init", "--name", name, "--currency", "EUR", "--listen-address", address, "--api-address", address);
    this.link = this.runCommand("page");
  }

  /** @param {string[]} commandArguments */
  runCommand(...commandArguments) {
    return execFileSync(BINARY, [...commandArguments, ...this.#directoryArguments], { encoding: "utf8" }).trim();
  }

  async start() {
    const runArguments = ["run", "--supervised", "--log-level", "error", ...this.#directoryArguments];
    this.#process = spawn(BINARY, runArguments, { stdio: ["ignore", "ignore", "inherit"] });
    await waitUntil(`${this.name} answers`, () => fetch(new URL("/health", this.link)));
  }

  async stop() {
    if (this.#process?.kill()) await once(this.#process, "exit");
  }

  async remove() {
    await this.stop();
    rmSync(this.#root, { recursive: true });
  }
}
