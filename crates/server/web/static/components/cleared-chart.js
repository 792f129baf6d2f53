// A chart of the running total of set-offs.

import { createBox, createElement, createSvgElement } from "../dom.js";
import { formatAmount } from "../format.js";

/** @typedef {import("#api").ClearedPage} Cleared */

const HEIGHT = 100;
const WIDTH = 1000;
const AXIS_FORMAT = new Intl.NumberFormat(undefined, { notation: "compact", maximumSignificantDigits: 3 });

/** @type {{key: "receivable" | "payable", totalKey: "cleared" | "credit_freed", label: string}[]} */
const SERIES = [
  { key: "receivable", totalKey: "cleared", label: "Customers' debt cleared" },
  { key: "payable", totalKey: "credit_freed", label: "Own credit freed" },
];

/** @param {number} value Returns the next round number whose quarters are round too. */
function roundUpAxis(value) {
  const magnitude = 10 ** Math.floor(Math.log10(value));
  return magnitude * ([1, 1.2, 1.6, 2, 3, 4, 6, 8].find((factor) => factor * magnitude >= value) ?? 10);
}

/**
 * @param {Cleared} cleared At least one interval.
 * @param {number} intervalMs
 * @param {number} endMs
 */
export function createClearedChart(cleared, intervalMs, endMs) {
  const { items } = cleared;
  const startMs = Date.parse(items[0].start) - intervalMs;
  const maximum = roundUpAxis(Math.max(1, ...SERIES.map(({ totalKey }) => Number(cleared[totalKey]))));
  const toPoint = (/** @type {number} */ timeMs, /** @type {number} */ amount) =>
    `${(WIDTH * (Math.min(timeMs, endMs) - startMs)) / (endMs - startMs)},${HEIGHT * (1 - amount / maximum)}`;

  const lines = SERIES.flatMap(({ key, totalKey }) => {
    const getAmount = (/** @type {Cleared["total"]} */ item) => Number(item[key]) + Number(item.bilateral);
    let sum = items.reduce((remainder, item) => remainder - getAmount(item), Number(cleared[totalKey]));
    const points = [toPoint(startMs, sum)];
    for (const item of items) {
      points.push(toPoint(Date.parse(item.start), sum));
      sum += getAmount(item);
      points.push(toPoint(Date.parse(item.start) + intervalMs, sum));
    }
    points.push(toPoint(endMs, sum));
    return [
      createSvgElement("polygon", { class: key, points: `0,${HEIGHT} ${points.join(" ")} ${WIDTH},${HEIGHT}` }),
      createSvgElement("polyline", { class: key, points: points.join(" ") }),
    ];
  });
  const fractions = [1, 0.75, 0.5, 0.25, 0];
  const grid = createSvgElement("path", {
    d: fractions.map((fraction) => `M0 ${HEIGHT * fraction}H${WIDTH}`).join(""),
  });
  const description = SERIES.map(({ totalKey, label }) => `${label}: ${formatAmount(cleared[totalKey])}`).join(". ");
  const attributes = { viewBox: `0 0 ${WIDTH} ${HEIGHT}`, preserveAspectRatio: "none", role: "img" };
  const timeFormat = new Intl.DateTimeFormat(
    undefined,
    endMs - startMs > 86_400_000 ? { dateStyle: "medium" } : { timeStyle: "short" },
  );
  return createBox(
    "chart",
    createBox("y-axis", ...fractions.map((fraction) => createBox("", AXIS_FORMAT.format(maximum * fraction)))),
    createSvgElement("svg", { ...attributes, "aria-label": description }, grid, ...lines),
    createBox(
      "x-axis",
      ...[startMs, (startMs + endMs) / 2, endMs].map((time) => createBox("", timeFormat.format(time))),
    ),
    createBox("legend", ...SERIES.map(({ key, label }) => createElement("span", { class: key }, label))),
  );
}
