// The two directions of a trustline: their sources, and why each debt is more than its clearable amount.

import { createBox, createCard, createElement, createFacts } from "../dom.js";
import { formatAmount, formatKeyword, formatOptionalAmount } from "../format.js";

/** @import { StatementSummary, DebtAccount, DebtPart, Trustline } from "#api" */

/** @type {Record<string, string>} */
const SOURCE_LABELS = { typed: "Typed payments", books: "Exports of open items", bank: "Bank statements" };

/** @param {DebtPart[]} causes Returns each amount by its description. */
export function describeCauses(causes) {
  return Object.fromEntries(
    causes.map(({ description, amount }) => [formatKeyword(description), formatAmount(amount)]),
  );
}

/** @param {StatementSummary} statement */
function describeStatement({ posted_through, set_offs_through, export_number, next_payment_run }) {
  const last = export_number ? `export ${export_number}` : `entry ${set_offs_through}`;
  const setOffs = set_offs_through > 0 ? `the set-offs through ${last}` : "no set-off";
  return `Through ${posted_through}, with ${setOffs}${next_payment_run ? `. Next payment run on ${next_payment_run}` : ""}`;
}

/** @param {DebtAccount} account Returns the debt as the sum of its parts. */
function createBreakdown({ debt, clearable, causes }) {
  const createRow = (/** @type {string} */ label, /** @type {string} */ amount) =>
    createBox("part", createElement("span", {}, label), createElement("span", {}, formatAmount(amount)));
  const parts = causes.map(({ description, amount }) => createRow(formatKeyword(description), amount));
  return createBox("breakdown", createRow("Clearable", clearable), ...parts, createRow("Balance", debt));
}

/**
 * Returns null for a direction that has nothing to show.
 * @param {string} title
 * @param {DebtAccount} account
 */
function createAccountCard(title, account) {
  const { source, posted_through, expires_on, creditor_statement, debtor_statement, debt, paid_twice } = account;
  const amounts = {
    Overpaid: formatOptionalAmount(account.overpayment),
    "Reported as paid": formatOptionalAmount(account.pending_credit),
    "Beyond the limit": formatOptionalAmount(account.over_limit),
    "Set off although paid": paid_twice !== "0.00" && `${formatAmount(paid_twice)} of ${formatAmount(account.set_off)}`,
  };
  if (debt === "0.00" && !Object.values(amounts).some(Boolean)) return null;
  const facts = createFacts({
    Source: SOURCE_LABELS[source],
    "Posted through": posted_through && posted_through + (expires_on ? `, which expires on ${expires_on}` : ""),
    "Creditor's list": creditor_statement && describeStatement(creditor_statement),
    "Debtor's list": debtor_statement && describeStatement(debtor_statement),
    ...amounts,
  });
  return createCard(title, debt !== "0.00" && createBreakdown(account), facts);
}

/** @param {Trustline} trustline */
export function listAccountCards({ receivables, payables }) {
  const cards = [createAccountCard("Their debt", receivables), createAccountCard("Your debt", payables)];
  return [cards.some(Boolean) && createBox("columns", ...cards)];
}
