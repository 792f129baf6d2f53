// The page's label for each field of the API. Forms and error messages both take them from here.

import { formatAmount, formatKeyword } from "./format.js";

/** @type {Record<string, string>} */
const LABELS = {
  accepted_limit: "You may owe them",
  account_code: "Account code",
  after_due_date: "Not before an invoice's due date",
  allow_provisional: "Include today's notices, which can still grow",
  allow_stale: "Include firms whose figures may be out of date",
  clearing_account: "Clearing account",
  collected_customers: "Factored or direct debit customers",
  complete: "The export lists all open invoices",
  corrections: "Allow corrections",
  current_password: "Current password",
  daily_approval_limit: "Approve per day",
  delay_hours: "Hours to wait after an invoice",
  due_date: "Due date",
  earlier: "Earlier set-offs that no export has",
  granted_limit: "They may owe you",
  issue_date: "Issue date",
  payable_account: "Payables account",
  payment_run: "We announce each transfer before we send it",
  peer_address: "Their address",
  posted_through: "Payments recorded up to",
  receivable_account: "Receivables account",
  recovery_phrase: "Recovery phrase",
  set_off_enabled: "Allow set-offs",
  set_offs_through: "Booked set-offs",
  trustline_id: "Firm",
  value_date: "Value date",
  yearly_numbers: "Invoice numbers restart each year",
};

/** Advice that the page words differently. @type {[RegExp, string][]} */
const REWORDINGS = [
  [/set evidence=false/, "choose the format “JSON without signatures”"],
  [/set earlier to include/, "choose “Include them”"],
  [/set it to skip/, "choose “Skip them”"],
  [/(such as|as in) --/, "for example set --"],
  [/`sinbrook exclude --release`/, "you release it"],
  [/, or run `sinbrook posted-through`/, " under “Options and columns”"],
  [/`sinbrook source books`/, "“Change source”"],
  [/a credit_note/, "a credit note"],
  [/import it as a bank statement/, "import it on the tab “Bank statement”"],
  [/`sinbrook withdraw` deletes it/, "“Withdraw” under Documents deletes it"],
];

/** The options of the command line that take a value. */
const VALUE_OPTIONS = ["columns", "date_order", "decimal_separator", "encoding", "seller"];

/** Matches quoted text, which stays as it is, an option of the command line, or the name of a field. */
const TOKEN_PATTERN = /"(?:[^"\\]|\\.)*"|`[^`]*`|(?<=^| )--([a-z-]+)|\b([a-z]+(?:_[a-z]+)+)\b/g;

/** @param {string} name A field or query parameter of the API. */
export function getLabel(name) {
  return LABELS[name] ?? formatKeyword(name);
}

/** @param {unknown} value */
function formatSetting(value) {
  if (value === null) return "empty";
  if (typeof value === "string") return /^\d+\.\d\d$/.test(value) ? formatAmount(value) : value;
  return typeof value === "number" ? value : value ? "yes" : "no";
}

/** @param {object} settings The terms of a trustline by their names in the API. Returns a text for each. */
export function describeSettings(settings) {
  return Object.entries(settings).map(([name, value]) => `${getLabel(name)}: ${formatSetting(value)}`);
}

/**
 * Returns a message of the node as a sentence that names fields by their labels.
 * @param {string} message
 */
export function translateMessage(message) {
  const rewordedMessage = REWORDINGS.reduce((text, pair) => text.replace(...pair), message);
  const text = rewordedMessage.replace(TOKEN_PATTERN, (token, option, field) => {
    const name = option?.replaceAll("-", "_") ?? field;
    return option || field in LABELS ? `“${getLabel(name)}”${VALUE_OPTIONS.includes(name) ? " to" : ""}` : token;
  });
  return text.charAt(0).toUpperCase() + text.slice(1) + (/[.?]$/.test(text) ? "" : ".");
}
