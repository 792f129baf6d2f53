// The node's clearing switch and hours.

import { getJson, sendJson } from "../api.js";
import { selectChanges } from "../components/fields.js";
import { createActionButton, openFormDialog } from "../components/form.js";

/** @import { Clearing } from "#api" */

/** @param {Clearing} clearing */
export function describeClearing({ enabled, hours, active }) {
  if (!enabled || !hours) return `Clearing is ${enabled ? "on" : "off"}`;
  return `Clearing runs from ${hours.start} to ${hours.end}, and is ${active ? "on" : "paused"} now`;
}

export function createClearingButton() {
  return createActionButton("Clearing hours and switch", async () => {
    /** @type {Clearing} */
    const { enabled, hours } = await getJson("/v1/clearing");
    /** @type {import("../components/fields.js").Field[]} */
    const fields = [
      { name: "enabled", label: "Take part in clearing", type: "checkbox", value: enabled },
      { name: "start", label: "From", type: "time", value: hours?.start, isOptional: true },
      { name: "end", label: "Until", type: "time", value: hours?.end, isOptional: true },
    ];
    const note =
      "This applies to all your trustlines. Without hours, clearing runs all day. Set-offs that have started still finish.";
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
