// Asks the user about input that the node finds implausible.

import { hasErrorCode } from "../api.js";
import { openFormDialog } from "./form.js";

/**
 * Runs `send` with the value of the parameter `ask`, and again without it once the user has confirmed the node's doubt.
 * Returns when the request has succeeded, so a form stays open, with its values, if the user cancels.
 * @param {(ask: boolean) => Promise<unknown>} send
 */
export async function sendWithQuestion(send) {
  try {
    await send(true);
  } catch (error) {
    if (!hasErrorCode(error, "implausible")) throw error;
    const content = { title: "Check this", note: error.message, submitLabel: "Continue anyway" };
    await new Promise((resolve, reject) =>
      openFormDialog(content, async () => resolve(true)).addEventListener("close", () => reject(error)),
    );
    await send(false);
  }
}
