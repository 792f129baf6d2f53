// Formats values for display. Amounts stay decimal strings or big integers, so no cent is lost to floating point.

const MONEY_FORMAT = new Intl.NumberFormat(undefined, { minimumFractionDigits: 2 });
const TIME_FORMAT = new Intl.DateTimeFormat(undefined, { dateStyle: "medium", timeStyle: "short" });

/** @param {string} amount A decimal with two places, as the API sends it. */
export function parseCents(amount) {
  return BigInt(amount.replace(".", ""));
}

/** @param {bigint} cents */
export function formatCents(cents) {
  return MONEY_FORMAT.format(/** @type {`${number}`} */ (`${cents}e-2`));
}

/** @param {string} amount A decimal with two places, as the API sends it. */
export function formatAmount(amount) {
  return formatCents(parseCents(amount));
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
