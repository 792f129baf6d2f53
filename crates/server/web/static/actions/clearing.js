// The node's clearing switch and hours.

import { getJson, sendJson } from "../api.js";
import { selectChanges } from "../components/fields.js";
import { createOwnerActionButton, openFormDialog } from "../components/form.js";
import { showToast } from "../components/toast.js";
import { describeSetOffTerms, listSetOffFields, parseSetOffValues } from "./trustlines.js";

/** @import { Clearing } from "#api" */

/** @param {Clearing} clearing */
export function describeClearing({ enabled, hours, active, time_zone }) {
  if (!enabled || !hours) return `Clearing is ${enabled ? "on" : "off"}`;
  return `Clearing runs from ${hours.start} to ${hours.end} (${time_zone}), and is ${active ? "on" : "paused"} now`;
}

export function createClearingButton() {
  return createOwnerActionButton("Clearing hours and switch", async () => {
    /** @type {Clearing} */
    const { enabled, hours, time_zone } = await getJson("/v1/clearing");
    /** @type {import("../components/fields.js").Field[]} */
    const fields = [
      { name: "enabled", label: "Take part in clearing", type: "checkbox", value: enabled },
      { name: "start", label: "From", type: "time", value: hours?.start, isOptional: true },
      { name: "end", label: "Until", type: "time", value: hours?.end, isOptional: true },
    ];
    const note = `This applies to loops through all your trustlines. Set-offs that have started still finish, and opposite invoices of two firms are still set off. Hours are in the node's time zone (${time_zone ?? "invalid"}). Without them, clearing runs all day.`;
    openFormDialog({ title: "Clearing", note, fields, submitLabel: "Save" }, async (values) => {
      const [{ start, end }, changes] = [values, selectChanges(fields, values)];
      if (Boolean(start) !== Boolean(end)) throw new Error("Fill in both “From” and “Until”, or neither.");
      if (Object.keys(changes).length === 0) return;
      await sendJson("PUT", "/v1/clearing", {
        ...("enabled" in changes && { enabled: values.enabled === "true" }),
        ...(("start" in changes || "end" in changes) && { hours: start ? { start, end } : null }),
      });
    });
  });
}

/** @param {boolean} isRestored A restored node reports its switch as off, so only another one proposes to keep it. */
export function createConfirmationButton(isRestored) {
  const title = isRestored ? "Confirm the restore" : "Send the queued documents";
  return createOwnerActionButton(title, async () => {
    const note = "All earlier queued documents are then sent. Withdraw those that no longer apply first.";
    const value = isRestored || (await getJson("/v1/clearing")).enabled;
    /** @type {import("../components/fields.js").Field[]} */
    const fields = [{ name: "enabled", label: "Take part in clearing", type: "checkbox", value }];
    openFormDialog({ title, note, fields, submitLabel: "Confirm" }, async (values) => {
      await sendJson("PUT", "/v1/clearing", { enabled: values.enabled === "true" });
    });
  });
}

export function createDateButton() {
  const title = "Confirm today's date";
  return createOwnerActionButton(title, async () => {
    const note = "Trustlines with a future date return to this one, once their other firms have confirmed it too.";
    /** @type {import("../components/fields.js").Field[]} */
    const fields = [{ name: "today", label: "Today in UTC", type: "date" }];
    openFormDialog({ title, note, fields, submitLabel: "Confirm" }, async ({ today }) => {
      /** @type {import("#api").Receipt} */
      const receipt = await sendJson("POST", "/v1/confirm-date", { today });
      showToast(receipt.state, receipt.message ?? title);
    });
  });
}

export function createDefaultTermsButton() {
  const title = "Terms of new trustlines";
  return createOwnerActionButton(title, async () => {
    /** @type {Clearing} */
    const { default_set_off } = await getJson("/v1/clearing");
    const note = "You open each new trustline with these terms. Existing trustlines and invitations keep theirs.";
    openFormDialog({ title, note, fields: listSetOffFields(default_set_off), submitLabel: "Save" }, async (values) => {
      /** @type {Clearing} */
      const saved = await sendJson("PUT", "/v1/clearing", { default_set_off: parseSetOffValues(values).set_off });
      showToast("saved", `${title}: ${describeSetOffTerms(saved.default_set_off)}.`);
    });
  });
}
