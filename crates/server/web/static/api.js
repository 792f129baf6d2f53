// The node's HTTP API. The token travels only in a header, which another site cannot make the browser send.

import { describeError } from "./labels.js";

/** @typedef {Record<string, string | number | boolean | null | undefined>} Query */
/**
 * @template T
 * @typedef {{items: T[], next_cursor?: string | null, stale_trustline_count?: number}} Page
 */

export const MAX_PAGE_SIZE = 1000;
const TOKEN_KEY = "token";
/** Bounds each read, so that a node that hangs cannot stop the refresh. Writes and downloads have no timeout. */
const READ_TIMEOUT_MS = 20_000;
const NO_ANSWER = "The node does not answer. Check that it is running.";
const UNKNOWN_OUTCOME = `${NO_ANSWER} It may have received this; sending it again is harmless.`;

const KEY_REPLACEMENT_KEY = "key_replacement";

const RESTART_POLL_INTERVAL_MS = 200;

/** @type {import("#api").TokenAccess} */
let access = { name: "", role: "read_only", read_only: true, is_session: false };

/** Returns the token of this browser tab, or null before sign-in. */
export function getToken() {
  return sessionStorage.getItem(TOKEN_KEY);
}

/** @param {string | null} token */
export function setToken(token) {
  sessionStorage.removeItem(KEY_REPLACEMENT_KEY);
  if (token === null) sessionStorage.removeItem(TOKEN_KEY);
  else sessionStorage.setItem(TOKEN_KEY, token);
}

/** @param {string} name */
const formatDeviceItem = (name) => `device_key/${name.toLowerCase()}`;

/** @param {string} name Returns what exempts this browser from the failed attempts of others to sign in as `name`. */
export function getDeviceKey(name) {
  return localStorage.getItem(formatDeviceItem(name));
}

/** @param {import("#api").Session} session */
export function startSession({ name, token, device_key }) {
  localStorage.setItem(formatDeviceItem(name), device_key);
  setToken(token);
}

/** Notes that this tab asks for a new key. If the response is lost, the token stops working without a successor. */
export function recordKeyReplacement() {
  sessionStorage.setItem(KEY_REPLACEMENT_KEY, "true");
}

/** Returns whether this tab has asked for a new key, and has had no new token since. */
export function hasKeyReplacement() {
  return sessionStorage.getItem(KEY_REPLACEMENT_KEY) !== null;
}

/** Asks the node what the token allows. It throws if the node does not answer or refuses the token. */
export async function loadAccess() {
  access = await getJson("/v1/access");
}

/** Returns the result of the last `loadAccess`. */
export function getAccess() {
  return access;
}

/** Returns whether the token may change limits, terms, keys and logins. */
export function isOwner() {
  return access.role === "owner";
}

/** Returns whether the token may change anything, as of the last `loadAccess`. */
export function canWrite() {
  return !access.read_only;
}

/** An error response of the node, in the page's own terms. */
class ApiError extends Error {
  /** @param {import("#api").ErrorDetail} detail */
  constructor(detail) {
    super(describeError(detail));
    this.code = detail.code;
  }
}

/**
 * @param {unknown} error
 * @param {string} code
 * @returns {error is ApiError}
 */
export function hasErrorCode(error, code) {
  return error instanceof ApiError && error.code === code;
}

/**
 * Sends a request, leaving out empty query values, and throws unless it succeeds.
 * @param {string} method
 * @param {string} path
 * @param {Query} query
 * @param {RequestInit} options
 */
export async function sendRequest(method, path, query = {}, options = {}) {
  const pairs = Object.entries(query).flatMap(([name, value]) => (value ? [[name, String(value)]] : []));
  // A mistyped token may have characters that a header cannot carry.
  const headers = { authorization: `Bearer ${getToken()?.replace(/[^ -~]/g, "?")}` };
  const response = await fetch(`${path}?${new URLSearchParams(pairs)}`, { method, headers, ...options }).catch(() => {
    throw new Error(method === "GET" || query.dry_run ? NO_ANSWER : UNKNOWN_OUTCOME);
  });
  if (response.ok) return response;
  const content = await response.json().catch(() => null);
  throw content?.error ? new ApiError(content.error) : new Error(`The request failed with HTTP ${response.status}.`);
}

/**
 * @template T
 * @param {string} path
 * @param {Query} query
 * @returns {Promise<T>}
 */
export async function getJson(path, query = {}) {
  return (await sendRequest("GET", path, query, { signal: AbortSignal.timeout(READ_TIMEOUT_MS) })).json();
}

/** Returns an id with which a repeated request has no second effect. `crypto.randomUUID` needs a secure context. */
export function generateRequestId() {
  return crypto.getRandomValues(new Uint32Array(4)).join("-");
}

/** @param {() => Promise<boolean>} isDone It may fail while the node restarts. */
export async function waitUntil(isDone) {
  const deadline = Date.now() + READ_TIMEOUT_MS;
  while (!(await isDone().catch(() => false))) {
    if (Date.now() > deadline) throw new Error(UNKNOWN_OUTCOME);
    await new Promise((resolve) => setTimeout(resolve, RESTART_POLL_INTERVAL_MS));
  }
}

/**
 * @template T
 * @param {"POST" | "PUT"} method
 * @param {string} path
 * @param {object} content
 * @param {Query} query
 * @returns {Promise<T>}
 */
export async function sendJson(method, path, content, query = {}) {
  const body = new Blob([JSON.stringify(content)], { type: "application/json" });
  const response = await sendRequest(method, path, query, { body });
  return JSON.parse((await response.text()) || "null");
}

/**
 * @template T
 * @param {string} path
 * @param {Query} query
 * @param {Blob} body
 * @returns {Promise<T>}
 */
export async function uploadFile(path, query, body) {
  return (await sendRequest("POST", path, query, { body })).json();
}
