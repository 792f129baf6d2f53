// A bakery's March on the page. Its amounts come from its books, a fake of Xero, and go to its bank in files.
// It owes a mill, which owes a cafe, which owes the bakery. Those two firms use the command line.

import assert from "node:assert/strict";
import { execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { resolve } from "node:path";
import { test } from "node:test";
import { TestClock } from "./clock.js";
import { startFirm } from "./firm.js";
import { BINARY, TestNode, waitUntil } from "./node.js";

/** @import { Firm } from "./firm.js" */

const FAKE_XERO = resolve(import.meta.dirname, "../../../connectors/tests/xero.py");
const [MONDAY, TUESDAY, THURSDAY, FRIDAY] = [1, 2, 4, 5];
/** For each Monday, in cents: the mill's invoice to the bakery, the bakery's to the cafe, and the cafe's to the mill. */
const WEEKLY_CENTS = [
  [120_050, 90_025, 40_010],
  [98_765, 110_000, 55_555],
  [143_299, 61_007, 87_000],
  [77_701, 132_140, 30_099],
  [105_000, 80_880, 0],
];

/** @param {number} week Returns what the loop leaves of each invoice. */
const listRemainders = (week) => WEEKLY_CENTS[week].map((cents) => cents - Math.min(...WEEKLY_CENTS[week]));
/** @param {number} cents */
const formatDecimal = (cents) => (cents / 100).toFixed(2);
/** @param {number} cents */
const formatShown = (cents) => (cents / 100).toLocaleString("en-GB", { minimumFractionDigits: 2 });
/** @param {(string | number)[]} amounts */
const sumCents = (amounts) =>
  amounts.reduce((/** @type {number} */ sum, amount) => sum + Math.round(Number(amount) * 100), 0);

/** @param {import("node:test").TestContext} context */
async function startXero(context) {
  const child = spawn("python3", ["-B", FAKE_XERO, "127.0.0.1"], { stdio: ["ignore", "pipe", "inherit"] });
  context.after(() => child.kill());
  const origin = String(await once(child.stdout, "data")).trim();
  /** Calls a method of the fake. @type {(name: string, values: unknown[], options?: object) => Promise<any>} */
  const callMethod = async (name, values, options = {}) =>
    (await fetch(`${origin}/control/${name}`, { method: "POST", body: JSON.stringify([values, options]) })).json();
  return { origin, callMethod };
}

/** @param {Firm} firm Makes input into a field for amounts, or of a decimal number anywhere, fail the test. */
async function forbidAmounts(firm) {
  await firm.page.evaluate(() =>
    addEventListener("input", ({ target }) => {
      const { inputMode, name, value } = /** @type {HTMLInputElement} */ (target);
      if (inputMode === "decimal" || /^\d+[.,]\d\d$/.test(value)) throw new Error(`an amount was typed into ${name}`);
    }),
  );
}

/** @type {(firm: Firm, partners: TestNode[]) => Promise<void>} */
async function connectPartners(firm, partners) {
  for (const partner of partners) {
    const limits = { granted_limit: "10000", accepted_limit: "10000" };
    await firm.pasteInvitation((await partner.sendRequest("POST", "/v1/invitations", limits)).invitation);
    await firm.clickButton("Accept", firm.page.getByRole("dialog", { name: `Invitation from ${partner.name}` }));
    await firm.getRow("Firms", partner.name).waitFor();
  }
  await firm.getCard("Firms").getByRole("link", { name: "Mill" }).click();
  await firm.clickButton("Change set-off terms");
  await firm.page.getByRole("dialog").locator("[name=payment_run]").check();
  await firm.submitDialog({}, "Save");
  await firm.openSection("Pay");
  await firm.clickButton("Set account");
  await firm.submitDialog({ "Account holder": "Bakery", IBAN: "AT611904300234573201" }, "Save");
  await firm.clickButton("Approve", firm.getRow("Suppliers' bank accounts", "Mill"));
  await firm.submitDialog({ "I have confirmed this with the supplier": true }, "Approve");
}

/** @type {(firm: Firm, xero: Awaited<ReturnType<typeof startXero>>) => Promise<void>} */
async function connectXero(firm, xero) {
  await firm.openSection("Import");
  await firm.selectTab("Connector");
  await firm.clickButton("Connect Xero");
  await firm.submitDialog({ "Client id": "CLIENT" }, "Continue");
  // The fake fails for a link to another origin, before the node has sent anything.
  const url = await firm.page.getByRole("link", { name: "Sign in to Xero" }).getAttribute("href");
  const redirectUrl = await xero.callMethod("sign_in", [url]);
  await firm.page.getByLabel("Days until payments are booked").selectOption("1");
  await firm.checkLayout("connect Xero");
  const values = { "Clearing account": "CLEAR", "Factored or direct debit customers": "none" };
  await firm.submitDialog({ "Address after the sign-in": redirectUrl, ...values }, "Connect");
  await firm.waitForText("dd", "Xero, Books");
}

/** @param {Firm} firm Stands for the timer of the connector, which does not follow the test's clock. */
async function runConnector(firm) {
  await firm.openSection("Import");
  await firm.selectTab("Connector");
  const [response] = await Promise.all([firm.page.waitForResponse(/connector\/run/), firm.clickButton("Run now")]);
  const { error, warnings } = await response.json();
  assert.deepEqual({ error, warnings }, { error: null, warnings: [] });
}

/** @param {string} xml Returns the reference and the amount of each transfer in a pain.001 file. */
function parseTransfers(xml) {
  const matches = xml.matchAll(/<EndToEndId>(.*?)<.*?<InstdAmt Ccy="EUR">(.*?)</gs);
  return [...matches].map(([, reference, amount]) => ({ reference, amount }));
}

test("trades, clears, pays on Fridays and closes a month without typing an amount", async (context) => {
  const [clock, xero] = [new TestClock("2027-03-01T12:00:00Z"), await startXero(context)];
  const [mill, cafe] = ["Mill", "Cafe"].map((name) => new TestNode(name, {}, clock.variables));
  context.after(() => Promise.all([mill.remove(), cafe.remove()]).then(() => clock.remove()));
  const variables = { ...clock.variables, SINBROOK_XERO_ORIGIN: xero.origin };
  const [bakery] = await Promise.all([startFirm("Bakery", {}, variables), mill.start(), cafe.start()]);
  const nodes = [bakery.node, mill, cafe];
  await bakery.page.clock.setSystemTime(clock.getTime());
  await bakery.page.reload();
  await forbidAmounts(bakery);

  mill.runCommand("bank-details", "--iban", "DE89370400440532013000");
  cafe.runCommand("bank-details", "--iban", "NL91ABNA0417164300");
  await cafe.openTrustline(mill);
  await connectPartners(bakery, [mill, cafe]);
  await connectXero(bakery, xero);
  cafe.runCommand("set-off", "Bakery", "--payment-run", "on");
  cafe.runCommand("approve-account", "Bakery", "--yes");

  /** @type {(node: TestNode) => Promise<import("#api").Trustline[]>} */
  const listTrustlines = async (node) => (await node.sendRequest("GET", "/v1/trustlines")).items;
  const waitUntilSynced = () =>
    waitUntil("both ends of each log are equal", async () => {
      const ends = (await Promise.all(nodes.map(listTrustlines))).flat();
      const isIdle = ends.every((end) => end.synced && end.pending_count === 0 && end.reserved === "0.00");
      return isIdle && new Set(ends.map((end) => end.head_hash)).size === 3;
    });

  /** @param {number} week */
  const issueInvoices = async (week) => {
    const [[bill, sale, other], day, DueDate] = [WEEKLY_CENTS[week], clock.formatDay(), clock.formatDay(7)];
    mill.runCommand("invoice", "Bakery", `M-${week}`, formatDecimal(bill), "--due-date", DueDate);
    if (other > 0) cafe.runCommand("invoice", "Mill", `C-${week}`, formatDecimal(other), "--due-date", DueDate);
    await xero.callMethod("add_document", ["ACCPAY", "Mill", `M-${week}`, formatDecimal(bill), day], { DueDate });
    await xero.callMethod("add_document", ["ACCREC", "Cafe", `B-${week}`, formatDecimal(sale), day], { DueDate });
    await xero.callMethod("add_document", ["ACCREC", "Market", `S-${week}`, "100", day]);
  };

  /** @param {number} week Each bank executes its file, and the bookkeeper reconciles the statement. */
  const payBills = async (week) => {
    const [[bill, sale, other], day] = [listRemainders(week), clock.formatDay()];
    await bakery.openSection("Pay");
    await bakery.getRow("Due bills", new RegExp(`M-${week}.*pay ${formatShown(bill)}`)).waitFor();
    await bakery.checkLayout("due bills");
    await bakery.clickButton("Pay these bills");
    const transfers = parseTransfers((await bakery.downloadFile("Announce and download")).text);
    assert.deepEqual(
      transfers.map(({ amount }) => amount),
      [formatDecimal(bill)],
    );
    await xero.callMethod("record_transfer", ["ACCPAY", `M-${week}`, transfers[0].amount, day]);
    mill.runCommand("confirm-payment", "Bakery", transfers[0].reference);

    const { run } = await cafe.sendRequest("POST", "/v1/payment-runs", { due_by: clock.formatDay(7) });
    assert.equal(run?.total ?? "0.00", formatDecimal(sale));
    if (run) await xero.callMethod("record_transfer", ["ACCREC", `B-${week}`, run.total, day]);
    if (other > 0)
      cafe.runCommand("confirm-payment", "Mill", `P-${week}`, "--amount", formatDecimal(other), "--unannounced");
  };

  for (let dayIndex = 0; dayIndex < 31; dayIndex++) {
    const [week, weekday] = [Math.floor(dayIndex / 7), clock.getTime().getUTCDay()];
    if (weekday === MONDAY) await issueInvoices(week);
    if (weekday === TUESDAY || weekday === THURSDAY) {
      // A reconciled receipt shows that the bank statements are booked up to the day before.
      await xero.callMethod("record_transfer", ["ACCREC", `S-${week}`, "50", clock.formatDay()]);
      await runConnector(bakery);
    }
    if (weekday === TUESDAY && week === 4) {
      // The cafe's last payment exceeds the new invoice, so it holds all of it.
      const isHeld = async () => (await listTrustlines(bakery.node)).some(({ clearing }) => clearing.state === "held");
      await waitUntil("the debt of the cafe is held", isHeld);
    }
    if (weekday === THURSDAY) {
      // The payment of last Friday holds as much debt until the posted day is 5 days later.
      const expected = formatDecimal(listRemainders(week)[0]);
      const isCleared = async () => (await listTrustlines(mill)).some(({ receivable }) => receivable === expected);
      await waitUntil(`the loop of week ${week} is cleared`, isCleared);
    }
    if (weekday === FRIDAY) {
      await runConnector(bakery);
      await payBills(week);
    }
    await waitUntilSynced();
    clock.advanceDay();
    await bakery.page.clock.setSystemTime(clock.getTime());
    await xero.callMethod("advance_clock", [86_400]);
    await waitUntilSynced();
  }

  // The close, on 1 April: the last week's invoices are open, in the books, on the page and in the signed statement.
  const [bill, sale] = listRemainders(4);
  const setOffCents = WEEKLY_CENTS.reduce((sum, amounts) => sum + Math.min(...amounts), 0);
  await runConnector(bakery);
  assert.deepEqual(await xero.callMethod("list_open_amounts", ["ACCPAY", "Mill"]), { "M-4": bill / 100 });
  assert.deepEqual(await xero.callMethod("list_open_amounts", ["ACCREC", "Cafe"]), { "B-4": sale / 100 });
  /** @type {[string, number][]} */
  const setOffs = await xero.callMethod("list_set_offs", []);
  const amounts = setOffs.map(([, amount]) => amount);
  assert.deepEqual([sumCents(amounts), sumCents(amounts.filter((amount) => amount > 0))], [0, setOffCents]);

  await bakery.openSection("Home");
  await bakery.getCard("Needs attention").getByText("Nothing needs your attention.").waitFor();
  await bakery.checkLayout("home");
  await bakery.openSection("Reports");
  await bakery.getRow("Ageing", `Cafe${formatShown(sale)}`).waitFor();
  await bakery.selectTab("Payables");
  await bakery.getRow("Ageing", `Mill${formatShown(bill)}`).waitFor();
  await bakery.checkLayout("reports");
  /** @type {(title: string, choices: Record<string, string>) => Promise<string>} */
  const downloadReport = async (title, choices) => {
    const card = bakery.getCard(title);
    for (const [name, label] of Object.entries(choices)) await card.locator(`[name=${name}]`).selectOption({ label });
    await card.locator("[name=from]").fill("2027-03-01");
    await card.locator("[name=to]").fill("2027-03-31");
    return (await bakery.downloadFile("Download", card)).text;
  };
  const notices = await downloadReport("Set-off notices", { trustline_id: "All firms, for your own books only" });
  for (const [text] of setOffs) assert.ok(notices.includes(text.split("/")[0]), text);
  const statement = await downloadReport("Counterparty statement", {
    trustline_id: "Mill",
    format: "JSON with signatures",
  });
  const { invoices, set_offs, closing } = JSON.parse(statement).totals;
  const billedCents = WEEKLY_CENTS.reduce((sum, [cents]) => sum + cents, 0);
  assert.deepEqual([invoices, set_offs, closing], [billedCents, setOffCents, bill].map(formatDecimal));
  execFileSync(BINARY, ["verify", await bakery.writeFile("statement.json", [statement])]);
  assert.match(await downloadReport("Journal export", {}), /2027-03-29/);
});
