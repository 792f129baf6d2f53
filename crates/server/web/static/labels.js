// The page's label for each field of the API. Forms and the texts of errors both take them from here.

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

/** @param {string} message A message of the node, which starts in lower case and has no final stop. */
export function formatSentence(message) {
  return message.charAt(0).toUpperCase() + message.slice(1) + (/[.?]$/.test(message) ? "" : ".");
}

/** @typedef {(parameters: Record<string, string>) => string | undefined} ErrorText */

/** @type {ErrorText} */
function describeLimits({ debt, limit, peer_name, own_field, peer_field }) {
  if (!debt) return undefined;
  const own = own_field ? ` You must raise “${getLabel(own_field)}” to that amount.` : "";
  const peer = peer_field ? ` ${peer_name} must raise its own “${getLabel(peer_field)}” to that amount.` : "";
  return `The debt would be ${formatAmount(debt)}, which exceeds the limit of ${formatAmount(limit)}.${own}${peer}`;
}

/**
 * The texts of the errors whose messages name options of the API or the command line, by code.
 * @type {Record<string, ErrorText>}
 */
const ERROR_TEXTS = {
  over_limit: describeLimits,
  over_own_limit: describeLimits,
  unconfirmed_layout: ({ columns }) =>
    `Nothing is posted, because these columns are not understood: ${columns}. Preview the file, and say what they mean.`,
  unconfirmed_side: ({ cause }) =>
    `Nothing is posted, because the side of the file is not known: ${cause}. Preview the file, and choose its side.`,
  needs_attestation: ({ posted_through }) =>
    `Nothing is posted. Set “${getLabel("posted_through")}”, for example to ${posted_through}, and “${getLabel("set_offs_through")}”.`,
  needs_confirmation: ({ concern }) => concern && `Nothing is posted, because ${concern}. Preview the file again.`,
  not_final: ({ date, peer_name, cause }) =>
    `${date ? `${date} can get further entries until 00:10 UTC on the next day` : `The period can get further entries with ${peer_name}, because ${cause}`}. Choose an earlier period, try again later, or set “${getLabel("allow_provisional")}”. The next period's file will not have those entries.`,
  unexported_set_offs: ({ peer_name, date }) =>
    `Set-offs with ${peer_name} from ${date} on are before this period, and in no export. Export their period first, choose “Include them”, or choose “Skip them” if they are booked already.`,
  catching_up: ({ option, peer_name }) =>
    ({
      evidence:
        "The other firm has not signed its last entry yet. Try again, or choose the format “JSON without signatures”.",
      allow_stale: `${peer_name ? `The figures of ${peer_name} may be out of date. Wait until every firm is connected` : "This node was restored, and may lack a trustline. Confirm the restore and wait a day"}, or set “${getLabel("allow_stale")}”.`,
    })[option],
};

/** @param {import("#api").ErrorDetail} error Returns its text for the page. */
export function describeError({ code, message, parameters = {} }) {
  return ERROR_TEXTS[code]?.(parameters) ?? formatSentence(message);
}
