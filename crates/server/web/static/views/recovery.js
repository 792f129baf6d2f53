// How far the firm could recover from the loss of its disk.

import { getJson, sendJson } from "../api.js";
import { createActionButton, createOwnerActionButton, openInfoDialog } from "../components/form.js";
import { createBox, createElement, createFacts, createNote } from "../dom.js";
import { formatFirm, formatTime } from "../format.js";

/** @import { Phrase, Recovery } from "#api" */

const STATE_NOTES = {
  running: null,
  waiting_for_holders:
    "Your node was restored, and saves nothing until the partners that hold its record have answered.",
  waiting_for_owner: "Your node was restored, but no partner had its latest record. See what needs attention.",
};

/** @param {string} phrase */
function showPhrase(phrase) {
  openInfoDialog("Your recovery phrase", [
    createNote(
      "Write it on paper, and keep it away from this computer. A new computer needs it to recover from a partner or a backup, and it resets your password. Whoever has it can act as your firm.",
    ),
    createElement("p", {}, createElement("code", {}, phrase)),
  ]);
}

export const loadRecovery = () => getJson("/v1/recovery");

/** @param {Recovery} recovery */
export function renderRecovery({ state, stored_at, holders, recovered_until, needs_phrase, daily_backup }) {
  const loadPhrase = async () => {
    /** @type {Phrase} */
    const { recovery_phrase } = await sendJson("POST", "/v1/recovery/phrase", {});
    showPhrase(recovery_phrase);
  };
  const names = holders.map((holder) => formatFirm(holder) + (holder.current ? "" : " (offline or behind)"));
  const backup = daily_backup?.error ?? (daily_backup?.written_at ? formatTime(daily_backup.written_at) : "None");
  return [
    createNote(
      STATE_NOTES[state] ??
        "Up to three trading partners store an encrypted record of your settings, queued documents and logs. With your recovery phrase and one partner's address, a new computer gets it back.",
      needs_phrase && " Write the phrase down now.",
      recovered_until && ` Your node has recovered from the record of ${formatTime(recovered_until)}.`,
    ),
    createFacts({
      "Last stored": stored_at ? formatTime(stored_at) : "Not yet",
      "Stored with": names.join(", ") || "Nobody",
      "Daily backup": backup,
    }),
    createBox(
      "buttons",
      createOwnerActionButton("Show recovery phrase", loadPhrase),
      createActionButton("Store now", () => sendJson("POST", "/v1/recovery/store", {})),
    ),
  ];
}
