// The card of notifications.

import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:http";
import { test } from "node:test";
import { startFirm } from "./firm.js";

test("saves a webhook only once its test is delivered", async (context) => {
  const server = createServer((request, response) => response.writeHead(request.url === "/hook" ? 204 : 404).end());
  context.after(() => server.close());
  await once(server.listen(0, "127.0.0.1"), "listening");
  const url = `http://127.0.0.1:${/** @type {import("node:net").AddressInfo} */ (server.address()).port}`;
  const bakery = await startFirm("Bakery");
  await bakery.openSection("Account");
  await bakery.clickButton("Set webhook");
  await bakery.submitDialog({ URL: url }, "Test and save");
  await bakery.waitForText("dialog .error", "404");
  await bakery.submitDialog({ URL: `${url}/hook` }, "Test and save");
  await bakery.clickButton("Switch off", bakery.getRow("Notifications", `${url}/hook`));
  await bakery.waitForText(".empty", "Nobody is notified.");
  assert.deepEqual((await bakery.node.sendRequest("GET", "/v1/notifications")).items, []);
});
