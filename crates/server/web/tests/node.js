// Node processes, and shortcuts through their API for what a test does not check on the page.

import assert from "node:assert/strict";
import { execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join, resolve } from "node:path";
import { setTimeout } from "node:timers/promises";

/** Only bounds a failing test. */
export const WAIT_TIMEOUT_MS = 60_000;
const TARGET_DIRECTORY = resolve(import.meta.dirname, "../../../..", process.env.CARGO_TARGET_DIR ?? "target");
export const BINARY = join(TARGET_DIRECTORY, "debug", "sinbrook");

/**
 * @param {string} description
 * @param {() => Promise<unknown>} isDone
 */
export async function waitUntil(description, isDone) {
  const deadline = Date.now() + WAIT_TIMEOUT_MS;
  while (!(await isDone().catch(() => false))) {
    if (Date.now() > deadline) throw new Error(`timeout while waiting until ${description}`);
    await setTimeout(50);
  }
}

/** A node process with its own data directory and loopback address, so that no other node draws its ports. */
export class TestNode {
  static #count = 0;
  /** @type {import("node:child_process").ChildProcess | undefined} */
  #process;
  /** @type {NodeJS.ProcessEnv} */
  #environment;
  directory = mkdtempSync(join(tmpdir(), "sinbrook-"));
  #directoryArguments = ["--data-directory", join(this.directory, "node")];

  /**
   * @param {string} name
   * @param {Record<string, string | true>} initOptions Options of `sinbrook init`, with true for a flag.
   * @param {Record<string, string>} variables Additions to the environment of the node and of its commands.
   */
  constructor(name, initOptions = {}, variables = {}) {
    this.name = name;
    this.#environment = { ...process.env, ...variables };
    const address = `127.${(process.pid >> 8) & 255}.${process.pid & 255}.${++TestNode.#count}:0`;
    const listenOption = initOptions["--no-listen"] ? {} : { "--listen-address": address };
    const options = { "--name": name, "--currency": "EUR", "--api-address": address, ...listenOption, ...initOptions };
    this.runCommand(
      "init",
      ...Object.entries(options)
        .flat()
        .filter((argument) => typeof argument === "string"),
    );
    this.link = this.runCommand("page");
    this.token = this.link.split("token=")[1];
  }

  /** @param {string[]} commandArguments */
  runCommand(...commandArguments) {
    const allArguments = [...commandArguments, ...this.#directoryArguments];
    return execFileSync(BINARY, allArguments, { encoding: "utf8", env: this.#environment }).trim();
  }

  async start() {
    const runArguments = ["run", "--supervised", "--log-level", "error", ...this.#directoryArguments];
    this.#process = spawn(BINARY, runArguments, { stdio: ["ignore", "ignore", "inherit"], env: this.#environment });
    await waitUntil(`${this.name} answers`, () => fetch(new URL("/health", this.link)));
  }

  async stop() {
    if (this.#process?.kill()) await once(this.#process, "exit");
  }

  async remove() {
    await this.stop();
    rmSync(this.directory, { recursive: true, force: true });
  }

  /**
   * @param {string} method
   * @param {string} path
   * @param {object} [content]
   */
  async sendRequest(method, path, content) {
    const headers = { authorization: `Bearer ${this.token}`, connection: "close" };
    const response = await fetch(new URL(path, this.link), { method, headers, body: JSON.stringify(content) });
    const result = await response.json();
    assert.ok(response.ok, JSON.stringify(result));
    return result;
  }

  /** @type {(id: string) => Promise<import("#api").Trustline>} */
  getTrustline(id) {
    return this.sendRequest("GET", `/v1/trustlines/${id}`);
  }

  /** @type {(trustline_id: string, kind: string, number: string, fields?: object) => Promise<unknown>} */
  issueDocument(trustline_id, kind, number, fields) {
    return this.sendRequest("POST", "/v1/documents", { trustline_id, kind, number, ...fields });
  }

  /**
   * Opens a trustline on which `customer` may owe 5,000, and returns its id.
   * @param {TestNode} customer
   * @param {object} [invitationFields]
   * @param {object} [acceptanceFields]
   * @returns {Promise<string>}
   */
  async openTrustline(customer, invitationFields, acceptanceFields) {
    const request = { granted_limit: "5000", ...invitationFields };
    const { invitation } = await this.sendRequest("POST", "/v1/invitations", request);
    const { trustline_id } = await customer.sendRequest("POST", "/v1/invitations/accept", {
      invitation,
      ...acceptanceFields,
    });
    for (const node of [this, customer]) {
      await waitUntil("the trustline is open", async () => (await node.getTrustline(trustline_id)).open);
    }
    return trustline_id;
  }
}

/** A host whose firms are at `ID.sinbrook.localhost`. The web checks have no other user of its ports. */
export class TestHost {
  /** @type {import("node:child_process").ChildProcess | undefined} */
  #process;
  directory = mkdtempSync(join(tmpdir(), "sinbrook-"));
  #directoryArguments = ["--host-directory", join(this.directory, "host")];

  /** @param {string[]} commandArguments */
  runCommand(...commandArguments) {
    const allArguments = ["host", ...commandArguments, "--json", ...this.#directoryArguments];
    return JSON.parse(execFileSync(BINARY, allArguments, { encoding: "utf8" }));
  }

  async start() {
    const addresses = { "--https-address": 23901, "--listen-address": 23902, "--first-api-address": 23903 };
    this.runCommand("init", ...Object.entries(addresses).flatMap(([option, port]) => [option, `127.0.0.1:${port}`]));
    const child = spawn(BINARY, ["host", "run", ...this.#directoryArguments], { stdio: ["ignore", "ignore", "pipe"] });
    let log = "";
    child.stderr.on("data", (chunk) => (log += chunk));
    this.#process = child;
    await waitUntil("the host runs", async () => log.includes("the host is running"));
  }

  async remove() {
    if (this.#process?.kill()) await once(this.#process, "exit");
    rmSync(this.directory, { recursive: true, force: true });
  }
}
