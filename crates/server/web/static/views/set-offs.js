// The daily set-off notices, the set-offs that wait for a firm, and the clearing switch.

import { createClearingButton, createDefaultTermsButton, describeClearing } from "../actions/clearing.js";
import { getJson } from "../api.js";
import { downloadFile } from "../components/download.js";
import { createTaskButton } from "../components/form.js";
import {
  createAmountColumn,
  createApiLoader,
  createButtonColumn,
  createList,
  listFirmColumns,
} from "../components/list.js";
import { createAge, createLiveRegion } from "../components/live-region.js";
import { createBadge, createButton, createCard, createNote, createPageHeading } from "../dom.js";
import { formatKeyword, formatTime } from "../format.js";

/** @import { ListedNotice, ReservationItem } from "#api" */
/** @import { Column } from "../components/list.js" */

/** A set-off among running nodes finishes sooner. */
const MIN_WAITING_SECONDS = 60;

/** @param {ReservationItem} reservation */
function describeWaiting({ awaited_peer_name, deadline, is_deadline_near, is_unlocked }) {
  if (is_unlocked && !is_deadline_near)
    return "It is cancelled, and the amount is free again. An absent firm can still complete it.";
  if (!(is_deadline_near && deadline))
    return `It finishes by itself when ${awaited_peer_name} and the firms behind it are online.`;
  return `Keep your node running and connected until ${formatTime(deadline)}, or you can lose this amount. Ask ${awaited_peer_name} to start theirs.`;
}

/** @type {Column<ReservationItem>[]} */
const RESERVATION_COLUMNS = [
  ...listFirmColumns(),
  { title: "Direction", render: ({ direction }) => formatKeyword(direction) },
  createAmountColumn("Reserved", "amount"),
  { title: "Waiting for", render: ({ reserved_at }) => createAge(reserved_at) },
  { title: "State", render: ({ is_deadline_near }) => createBadge(is_deadline_near ? "deadline_near" : "waiting") },
  { title: "What to do", style: "prose", render: describeWaiting },
];

/** @param {string} [trustline_id] Shows only this trustline's notices, and hides the card while it has none. */
export function createNoticesCard(trustline_id) {
  /** @type {Column<ListedNotice>[]} */
  const columns = [
    ...listFirmColumns(trustline_id),
    { title: "Date", style: "nowrap", render: ({ date }) => date },
    { title: "Number", render: ({ number }) => number },
    createAmountColumn("Receivables", "receivable"),
    createAmountColumn("Payables", "payable"),
    createAmountColumn("Netted both ways", "bilateral"),
    {
      title: "State",
      render: ({ is_final }) => (is_final ? createBadge("final") : createBadge("provisional", "Can still grow")),
    },
    createButtonColumn(({ trustline_id, date }) => [
      createTaskButton("Download", () =>
        downloadFile("GET", "/v1/statements/notices", { trustline_id, from: date, to: date, format: "html" }),
      ),
    ]),
  ];
  const note = createNote(
    "One for each firm and day, equal at both ends, with the invoices that it paid. Provisional set-offs join it once they are final.",
  );
  const emptyText = trustline_id ? undefined : "No set-off is final yet.";
  return createCard(
    "Set-off notices",
    note,
    createList({ load: createApiLoader("/v1/notices", { trustline_id }), columns, emptyText }),
  );
}

export function createSetOffsView() {
  const load = createApiLoader("/v1/reservations", { min_age_seconds: MIN_WAITING_SECONDS });
  return [
    createPageHeading(
      "Set-offs",
      createDefaultTermsButton(),
      createClearingButton(),
      createButton("Export", () => location.assign("#/reports"), "primary"),
    ),
    createLiveRegion(
      () => getJson("/v1/clearing").then(describeClearing),
      (text) => [createNote(text)],
    ),
    createCard("Waiting set-offs", createList({ load, columns: RESERVATION_COLUMNS, hasToolbar: false })),
    createNoticesCard(),
  ];
}
