// Saves files. A link cannot carry the token, so a download passes through the browser's memory.

import { sendRequest } from "../api.js";
import { createElement } from "../dom.js";
import { formatCount } from "../format.js";
import { showToast } from "./toast.js";

/**
 * @param {Blob} content
 * @param {string} fileName
 */
function saveFile(content, fileName) {
  const link = createElement("a", { href: URL.createObjectURL(content), download: fileName });
  link.click();
  URL.revokeObjectURL(link.href);
}

/**
 * Saves `rows` as CSV that a spreadsheet opens as UTF-8, and in which no cell is a formula.
 * @param {string[][]} rows
 * @param {string} fileName
 */
export function saveCsv(rows, fileName) {
  const formatCell = (/** @type {string} */ text) => `"${text.replace(/^[=+\-@\t\r]/, "'$&").replaceAll('"', '""')}"`;
  const lines = rows.map((row) => `${row.map(formatCell).join(",")}\r\n`);
  saveFile(new Blob(["\ufeff", ...lines], { type: "text/csv" }), fileName);
}

/**
 * @param {"GET" | "POST"} method
 * @param {string} path
 * @param {import("../api.js").Query} query
 * @param {string} [fileName] The default is the name that the node gives.
 */
export async function downloadFile(method, path, query, fileName) {
  const response = await sendRequest(method, path, query);
  const content = await response.blob().catch(() => {
    throw new Error("The download was interrupted, and nothing was saved. Try again.");
  });
  saveFile(content, fileName ?? parseFileName(response.headers.get("content-disposition") ?? ""));
  const exportNumber = response.headers.get("sinbrook-export-number");
  if (exportNumber)
    showToast("saved", `This is export ${exportNumber}. Once it is booked, say so at your next import.`);
  const staleCount = Number(response.headers.get("sinbrook-stale-trustline-count"));
  if (staleCount > 0) {
    showToast(
      "warning",
      `The file has only the last known figures of ${formatCount(staleCount, "firm")} or more. Download it again when every firm is connected.`,
    );
  }
}

/** @param {string} disposition A Content-Disposition header. */
function parseFileName(disposition) {
  return decodeURIComponent(disposition.match(/filename\*=UTF-8''([^;]+)/i)?.[1] ?? "");
}
