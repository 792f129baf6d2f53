// A flow diagram of the firm's own debts: from its largest debtors, through the firm, to its largest creditors.

import { createBox, createElement, createSvgElement } from "../dom.js";
import { formatCents, parseCents } from "../format.js";
import { createTrustlineLink } from "./list.js";

/** @typedef {import("../api.js").Page<import("#api").Trustline>} TrustlinePage */
/** @typedef {{label: Node | string, cents: bigint, isOthers: boolean}} Band */

const MAX_NAMED_BAND_COUNT = 7;
const WIDTH = 100;
const FIRM_WIDTH = 1.2;
/** The share of its row that the widest band may fill. */
const MAX_BAND_HEIGHT = 0.85;

/**
 * Returns a band for each of the first trustlines with a debt in `direction`, and one for the rest.
 * @param {TrustlinePage} page
 * @param {"receivable" | "payable"} direction
 * @param {string} total The sum over all pages. It is from another moment, so it serves only if the page lacks some trustlines.
 * @returns {Band[]}
 */
function listBands({ items, next_cursor }, direction, total) {
  const bands = items
    .map((trustline) => ({
      label: createTrustlineLink({ ...trustline, trustline_id: trustline.id }),
      cents: parseCents(trustline[direction]),
      isOthers: false,
    }))
    .filter(({ cents }) => cents > 0n)
    .sort((first, second) => Number(second.cents - first.cents));
  const sumCents = (/** @type {Band[]} */ summands) => summands.reduce((sum, band) => sum + band.cents, 0n);
  const namedBands = bands.slice(0, MAX_NAMED_BAND_COUNT);
  const cents = (next_cursor ? parseCents(total) : sumCents(bands)) - sumCents(namedBands);
  const label = createElement("a", { href: "#/trustlines" }, "All others");
  return cents > 0n ? [...namedBands, { label, cents, isOthers: true }] : namedBands;
}

/**
 * Draws `bands` from their rows to one stack at the firm. The vertical unit is one row, with 0 in the middle.
 * @param {Band[]} bands
 * @param {"receivable" | "payable"} direction
 * @param {(band: Band) => number} getHeight
 */
function drawBands(bands, direction, getHeight) {
  const [outerX, innerX] = [direction === "receivable" ? 0 : WIDTH, WIDTH / 2];
  const middleX = (outerX + innerX) / 2;
  const stackHeight = bands.reduce((sum, band) => sum + getHeight(band), 0);
  let innerY = -stackHeight / 2;
  const paths = bands.map((band, index) => {
    const height = getHeight(band);
    const outerY = index + 0.5 - bands.length / 2 - height / 2;
    const top = `M${outerX} ${outerY}C${middleX} ${outerY} ${middleX} ${innerY} ${innerX} ${innerY}`;
    innerY += height;
    const bottom = `V${innerY}C${middleX} ${innerY} ${middleX} ${outerY + height} ${outerX} ${outerY + height}Z`;
    return createSvgElement("path", { class: `${direction} ${band.isOthers ? "others" : ""}`, d: top + bottom });
  });
  const firm = { x: innerX - FIRM_WIDTH / 2, y: -stackHeight / 2, width: FIRM_WIDTH, height: stackHeight };
  return [...paths, createSvgElement("rect", firm)];
}

/** @param {Band[]} bands */
function createLabels(bands) {
  const createLabel = (/** @type {Band} */ { label, cents }) =>
    createBox("", label, createBox("muted", formatCents(cents)));
  return createBox("peers", ...bands.map(createLabel));
}

/**
 * @param {import("#api").Status} status
 * @param {TrustlinePage} debtors The highest balance first.
 * @param {TrustlinePage} creditors The lowest balance first.
 */
export function createTrustlineDiagram(status, debtors, creditors) {
  const [left, right] = [
    listBands(debtors, "receivable", status.receivable),
    listBands(creditors, "payable", status.payable),
  ];
  const rowCount = Math.max(left.length, right.length);
  if (rowCount === 0) return createBox("empty", "No trustline has a balance.");
  // Among thousands of trustlines the others outweigh every single one, so their band is capped and not to scale.
  const maximum = Math.max(1, ...[...left, ...right].map((band) => (band.isOthers ? 0 : Number(band.cents))));
  const getHeight = (/** @type {Band} */ band) => MAX_BAND_HEIGHT * Math.min(1, Number(band.cents) / maximum);
  return createBox(
    "diagram",
    createBox("muted", "Owe you"),
    createBox("muted", "Your firm"),
    createBox("muted", "You owe"),
    createLabels(left),
    createSvgElement(
      "svg",
      { viewBox: `0 ${-rowCount / 2} ${WIDTH} ${rowCount}`, preserveAspectRatio: "none", "aria-hidden": "true" },
      ...drawBands(left, "receivable", getHeight),
      ...drawBands(right, "payable", getHeight),
    ),
    createLabels(right),
  );
}
