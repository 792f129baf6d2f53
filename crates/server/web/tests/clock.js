// A clock that a test advances, for its nodes and for a browser tab.

import { execFileSync } from "node:child_process";
import { mkdtempSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join, resolve } from "node:path";

const PRELOAD_SOURCE = resolve(import.meta.dirname, "../../../sinbrook/tests/model/preload.c");
const SECONDS_PER_DAY = 86_400;

export class TestClock {
  #directory = mkdtempSync(join(tmpdir(), "sinbrook-"));
  /** The `struct control` of the preloaded library: the elapsed seconds, and the first offset. */
  #control = new BigInt64Array(4);
  /** The environment of a node with this clock. */
  variables = { MODEL_CONTROL_PATH: join(this.#directory, "control"), LD_PRELOAD: join(this.#directory, "preload.so") };

  /** @param {string} startTime */
  constructor(startTime) {
    execFileSync("cc", ["-shared", "-fPIC", "-O1", PRELOAD_SOURCE, "-o", this.variables.LD_PRELOAD]);
    this.#control[1] = BigInt(Math.round((Date.parse(startTime) - Date.now()) / 1000));
    writeFileSync(this.variables.MODEL_CONTROL_PATH, this.#control);
  }

  /** @param {number} [offsetDays] */
  getTime(offsetDays = 0) {
    return new Date(Date.now() + (Number(this.#control[0] + this.#control[1]) + offsetDays * SECONDS_PER_DAY) * 1000);
  }

  /** @param {number} [offsetDays] */
  formatDay(offsetDays) {
    return this.getTime(offsetDays).toISOString().slice(0, 10);
  }

  advanceDay() {
    this.#control[0] += BigInt(SECONDS_PER_DAY);
    // The nodes have mapped the file, so it must keep its length.
    writeFileSync(this.variables.MODEL_CONTROL_PATH, this.#control, { flag: "r+" });
  }

  remove() {
    rmSync(this.#directory, { recursive: true, force: true });
  }
}
