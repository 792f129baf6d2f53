// A firm in a test: a node process, and a browser tab that is driven by the page's labels.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { readFile, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { after, afterEach } from "node:test";
import { chromium } from "playwright-core";
import { TestNode, WAIT_TIMEOUT_MS } from "./node.js";

/** @import { Locator, Page } from "playwright-core" */
/** @import { TestHost } from "./node.js" */

export const TODAY = new Date().toISOString().slice(0, 10);

export const browser = await chromium.launch({
  executablePath: process.env.CHROMIUM ?? execFileSync("sh", ["-c", "command -v chromium"]).toString().trim(),
  args: ["--disable-gpu", "--disable-quic", "--disable-background-networking", "--disable-component-update"],
});
/** @type {Firm[]} */
const firms = [];

afterEach(async () => {
  const testFirms = firms.splice(0);
  await Promise.all(testFirms.map(({ node, page }) => page.close().finally(() => node.remove())));
  assert.deepEqual(
    testFirms.flatMap(({ problems }) => problems),
    [],
  );
});
after(() => browser.close());

/**
 * Starts a firm that is signed in, and that is removed after the test.
 * @param {ConstructorParameters<typeof TestNode>} nodeArguments
 */
export async function startFirm(...nodeArguments) {
  const page = await browser.newPage({ locale: "en-GB", permissions: ["clipboard-read", "clipboard-write"] });
  const firm = new Firm(new TestNode(...nodeArguments), page);
  firms.push(firm);
  await firm.node.start();
  await page.goto(firm.node.link);
  return firm;
}

/**
 * Opens `link` in the browser of another person. `server` is removed after the test.
 * @type {(server: TestNode | TestHost, link: string, viewport?: {width: number, height: number}) => Promise<Firm>}
 */
export async function openTab(server, link, viewport) {
  const page = await browser.newPage({ locale: "en-GB", viewport, ignoreHTTPSErrors: true });
  const firm = new Firm(/** @type {TestNode} */ (server), page);
  firms.push(firm);
  await page.goto(link);
  return firm;
}

/**
 * Starts a mill that supplies a bakery.
 * @param {object} [acceptanceFields] The bakery's terms.
 */
export async function startPair(acceptanceFields) {
  const [mill, bakery] = await Promise.all([startFirm("Mill"), startFirm("Bakery")]);
  return { mill, bakery, id: await mill.node.openTrustline(bakery.node, { account_code: "B-1" }, acceptanceFields) };
}

/** Starts a bakery that owes a mill 1,000 for the invoice M-1. */
export async function startWithInvoice() {
  const pair = await startPair();
  await pair.mill.node.issueDocument(pair.id, "invoice", "M-1", { amount: "1000" });
  return pair;
}

/** @param {string} amount Starts the firms of `startWithInvoice`, and sets off this much of the invoice. */
export async function startWithSetOff(amount) {
  const pair = await startWithInvoice();
  await pair.bakery.node.issueDocument(pair.id, "invoice", "B-1", { amount });
  await pair.mill.node.issueDocument(pair.id, "approval", "B-1");
  return pair;
}

/** @param {Page} page Shows the recovery phrase next. Returns its words, once it has confirmed them. */
export async function confirmPhrase(page) {
  const button = page.getByRole("button", { name: "I have written them down" });
  await button.waitFor();
  const words = await page.getByRole("listitem").allTextContents();
  await button.click();
  for (const label of await page.locator("label").allTextContents())
    await page.getByLabel(label, { exact: true }).fill(words[Number(label.slice(5)) - 1]);
  await page.getByRole("button", { name: "Confirm", exact: true }).click();
  return words;
}

export class Firm {
  /** Each script error, policy violation and request to another origin. @type {string[]} */
  problems = [];

  /**
   * @param {TestNode} node
   * @param {Page} page
   */
  constructor(node, page) {
    this.node = node;
    this.page = page;
    page.setDefaultTimeout(WAIT_TIMEOUT_MS);
    page.on("pageerror", (error) => this.problems.push(error.message));
    page.on(
      "console",
      (message) => /Content.Security.Policy/.test(message.text()) && this.problems.push(message.text()),
    );
    page.on("request", (request) => {
      if (new URL(request.url()).origin !== new URL(page.url()).origin && !request.isNavigationRequest())
        this.problems.push(request.url());
    });
  }

  /** @type {(selector: string, hasText: string | RegExp) => Promise<void>} */
  waitForText(selector, hasText) {
    return this.page.locator(selector, { hasText }).first().waitFor();
  }

  async waitUntilLoaded() {
    await this.page.locator("h1").waitFor();
    await this.page.getByText("Loading…").first().waitFor({ state: "detached" });
  }

  /**
   * Fails if the page or a list scrolls sideways, or a badge or an amount is cut or split.
   * @param {string} name That of a screenshot, which is saved if $SCREENSHOT_DIRECTORY is set.
   */
  async checkLayout(name) {
    const directory = process.env.SCREENSHOT_DIRECTORY;
    if (directory) await this.page.screenshot({ path: join(directory, `${Date.now()} ${name}.png`), fullPage: true });
    const cutTexts = await this.page.evaluate(() => {
      const boxes = document.querySelectorAll("html, dialog, .list, .card, .figure, td, .badge, .peers .muted");
      const wideBoxes = [...boxes].filter((box) => box.scrollWidth > box.clientWidth + 3);
      const splitWords = [];
      for (const element of document.querySelectorAll(".badge, .value, td, dd")) {
        for (const node of element.childNodes) {
          for (const match of node.nodeValue?.matchAll(element.matches(".badge") ? /\w+/g : /[\d,]+\.\d\d\b/g) ?? []) {
            const range = new Range();
            range.setStart(node, match.index);
            range.setEnd(node, match.index + match[0].length);
            if (range.getClientRects().length > 1) splitWords.push(match[0]);
          }
        }
      }
      return [
        ...wideBoxes.map((box) => `${box.className || box.tagName}: ${box.textContent?.slice(0, 40)}`),
        ...splitWords,
      ];
    });
    assert.deepEqual(cutTexts, [], name);
  }

  /** @param {string} name */
  getCard(name) {
    return this.page.getByRole("region", { name, exact: true });
  }

  /** @type {(cardName: string, hasText: string | RegExp) => Locator} */
  getRow(cardName, hasText) {
    return this.getCard(cardName).locator("tbody tr, .attention").filter({ hasText });
  }

  /** @type {(name: string, scope?: Page | Locator) => Promise<void>} */
  clickButton(name, scope = this.page) {
    return scope.getByRole("button", { name, exact: true }).first().click();
  }

  /** @param {string} name */
  selectTab(name) {
    return this.page.getByRole("tab", { name }).click();
  }

  /** @param {string} name */
  async openSection(name) {
    await this.page.getByRole("navigation").getByRole("link", { name }).click();
    await this.waitForText("nav [aria-current]", name);
  }

  /** @param {Firm} peer */
  async showTrustline(peer) {
    await this.openSection("Trustlines");
    await this.getCard("Firms").getByRole("link", { name: peer.node.name }).click();
    await this.waitForText("h1", peer.node.name);
  }

  /**
   * Fills the fields of a dialog by their labels, and clicks a button in it.
   * @param {Record<string, string | boolean>} values
   * @param {string} buttonName
   */
  async submitDialog(values, buttonName) {
    const dialog = this.page.getByRole("dialog");
    for (const [label, value] of Object.entries(values)) {
      const control = dialog.getByLabel(label, { exact: true });
      await (typeof value === "boolean" ? control.setChecked(value) : control.fill(value));
    }
    await this.clickButton(buttonName, dialog);
  }

  /** @type {(title: string, values: Record<string, string>, scope?: Locator) => Promise<void>} */
  async sendDocument(title, values, scope) {
    await this.clickButton(title, scope);
    await this.submitDialog(values, "Send");
  }

  /** Returns the file's path. @type {(name: string, lines: string[]) => Promise<string>} */
  async writeFile(name, lines) {
    const path = join(this.node.directory, name);
    await writeFile(path, lines.join("\n"));
    return path;
  }

  /** @param {Record<string, string[]>} files The lines of each file by its name. */
  async chooseFiles(files) {
    const paths = await Promise.all(Object.entries(files).map(([name, lines]) => this.writeFile(name, lines)));
    const button = this.page.getByRole("button", { name: "Choose" });
    const [chooser] = await Promise.all([this.page.waitForEvent("filechooser"), button.click()]);
    await chooser.setFiles(paths);
  }

  /** @type {(tabName: string, files: Record<string, string[]>) => Promise<void>} */
  async previewFiles(tabName, files) {
    await this.openSection("Import");
    await this.selectTab(tabName);
    await this.chooseFiles(files);
  }

  /** @param {string[]} rows The payer, the amount and the text of each of today's transactions. */
  previewStatement(...rows) {
    const lines = ["date,payer,amount,reference", ...rows.map((row) => `${TODAY},${row}`)];
    return this.previewFiles("Bank statement", { "bank.csv": lines });
  }

  /** @param {string} invitation */
  async pasteInvitation(invitation) {
    await this.openSection("Trustlines");
    await this.clickButton("Accept an invitation");
    await this.submitDialog({ Invitation: invitation }, "Continue");
  }

  /** @param {string} path The next request for it reaches the node, and its response is lost. */
  dropNextResponse(path) {
    const dropResponse = async (/** @type {import("playwright-core").Route} */ route) => {
      await route.fetch();
      await route.abort();
    };
    return this.page.route((url) => url.pathname === path && url.search === "", dropResponse, { times: 1 });
  }

  /** @type {(buttonName: string, scope?: Locator) => Promise<{name: string, text: string}>} */
  async downloadFile(buttonName, scope) {
    const [download] = await Promise.all([this.page.waitForEvent("download"), this.clickButton(buttonName, scope)]);
    return { name: download.suggestedFilename(), text: await readFile(await download.path(), "utf8") };
  }
}
