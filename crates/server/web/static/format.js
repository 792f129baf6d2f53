// Formats values for display. Amounts stay decimal strings or big integers, so no cent is lost to floating point.

const TIME_FORMAT = new Intl.DateTimeFormat(undefined, { dateStyle: "medium", timeStyle: "short" });

let ownCurrency = "";
let moneyFormat = new Intl.NumberFormat();

/** @param {string} currency An ISO 4217 code. Whole amounts of one without decimals are shown without them. */
export function setCurrency(currency) {
  ownCurrency = currency;
  const { maximumFractionDigits } = new Intl.NumberFormat(undefined, { style: "currency", currency }).resolvedOptions();
  const trailingZeroDisplay = maximumFractionDigits === 0 ? "stripIfInteger" : "auto";
  moneyFormat = new Intl.NumberFormat(undefined, { minimumFractionDigits: 2, trailingZeroDisplay });
}

/** @param {string} amount A decimal with two places, as the API sends it. */
export function parseCents(amount) {
  return BigInt(amount.replace(".", ""));
}

/** @param {bigint} cents */
export function formatCents(cents) {
  return moneyFormat.format(/** @type {`${number}`} */ (`${cents}e-2`));
}

/** @param {string} amount A decimal with two places, as the API sends it. */
export function formatAmount(amount) {
  return formatCents(parseCents(amount));
}

/** @param {string | null} [currency] A code or symbol. Returns what follows an amount, which is empty for the node's code. */
export function formatCurrencySuffix(currency) {
  return currency && currency !== ownCurrency ? ` ${currency}` : "";
}

/** @param {string} time RFC 3339. */
export function formatTime(time) {
  return TIME_FORMAT.format(new Date(time));
}

/**
 * @param {number} count
 * @param {string} noun A singular whose plural ends in "s".
 */
export function formatCount(count, noun) {
  return `${count.toLocaleString()} ${noun}${count === 1 ? "" : "s"}`;
}

/** @param {string} keyword Such as "credit_note". */
export function formatKeyword(keyword) {
  return keyword.charAt(0).toUpperCase() + keyword.slice(1).replaceAll("_", " ");
}

/** @param {{peer_name?: string | null, account_code?: string | null}} firm */
export function formatFirm({ peer_name, account_code }) {
  return (peer_name || "Not connected yet") + (account_code && account_code !== peer_name ? ` (${account_code})` : "");
}

/** @param {string} time RFC 3339, in the past. Returns the time since then, such as "3 hours". */
export function formatAge(time) {
  const minutes = Math.floor((Date.now() - Date.parse(time)) / 60_000);
  if (minutes < 1) return "under a minute";
  if (minutes < 120) return formatCount(minutes, "minute");
  const hours = Math.floor(minutes / 60);
  return hours < 48 ? formatCount(hours, "hour") : formatCount(Math.floor(hours / 24), "day");
}

/** @param {{kind: string, number?: string | null}} document */
export function formatDocument({ kind, number }) {
  // The references that the page suggests for holds already start with their kind.
  return /^(Dispute|Hold) /.test(number ?? "") && kind === "dispute"
    ? `${number}`
    : `${formatKeyword(kind)} ${number ?? ""}`;
}

/** @param {string} amount What committed set-offs pay once the other firm is connected. Returns a further clause. */
export function formatAwaitedAmount(amount) {
  return amount === "0.00" ? "" : `; ${formatAmount(amount)} more is set off, awaiting the other firm`;
}

/** @param {string} amount What lifts have cancelled, and may still restore. Returns a further clause. */
export function formatProvisionalAmount(amount) {
  return amount === "0.00" ? "" : `; ${formatAmount(amount)} more is set off provisionally`;
}

/** @param {string} amount Returns false for zero. */
export function formatOptionalAmount(amount) {
  return amount !== "0.00" && formatAmount(amount);
}
