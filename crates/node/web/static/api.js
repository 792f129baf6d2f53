// The node's HTTP API. The token travels only in a header, which another site cannot make the browser send.

/** @typedef {Record<string, string | number | boolean | undefined>} Query */

const TOKEN_KEY = "token";

/** Returns the token of this browser tab, or null before sign-in. */
export function getToken() {
  return sessionStorage.getItem(TOKEN_KEY);
}

/** @param {string | null} token */
export function setToken(token) {
  if (token === null) sessionStorage.removeItem(TOKEN_KEY);
  else sessionStorage.setItem(TOKEN_KEY, token);
}

/** An error response of the node. */
export class ApiError extends Error {
  /**
   * @param {string} code
   * @param {string} message
   */
  constructor(code, message) {
    super(message);
    this.code = code;
  }
}

/**
 * Sends a request, leaving out empty query values, and throws unless it succeeds.
 * @param {string} method
 * @param {string} path
 * @param {Query} query
 * @param {Blob} [body]
 */
export async function sendRequest(method, path, query, body) {
  const pairs = Object.entries(query).flatMap(([name, value]) => (value ? [[name, String(value)]] : []));
  const headers = { authorization: `Bearer ${getToken()}` };
  const response = await fetch(`${path}?${new URLSearchParams(pairs)}`, { method, headers, body }).catch(() => {
    throw new Error("The node does not answer. Check that it is running.");
  });
  if (response.ok) return response;
  const content = await response.json().catch(() => null);
  throw new ApiError(content?.error?.code ?? "", content?.error?.message ?? `HTTP ${response.status}`);
}

/**
 * @template T
 * @param {string} path
 * @param {Query} query
 * @returns {Promise<T>}
 */
export async function getJson(path, query = {}) {
  return (await sendRequest("GET", path, query)).json();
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
  return (await sendRequest(method, path, query, body)).json();
}

/**
 * @template T
 * @param {string} path
 * @param {Query} query
 * @param {Blob} file
 * @returns {Promise<T>}
 */
export async function uploadFile(path, query, file) {
  return (await sendRequest("POST", path, query, file)).json();
}

/**
 * @param {"GET" | "POST"} method
 * @param {string} path
 * @param {Query} query
 * @param {string} fileName
 */
export async function downloadFile(method, path, query, fileName) {
  const link = document.createElement("a");
  link.href = URL.createObjectURL(await (await sendRequest(method, path, query)).blob());
  link.download = fileName;
  link.click();
  URL.revokeObjectURL(link.href);
}
