// The webhook and the email that tell people what needs attention.

import { sendJson, sendRequest } from "../api.js";
import { createActionButton, createFormButton } from "../components/form.js";
import { createApiLoader, createButtonColumn, createList } from "../components/list.js";
import { createBox, createCard, createNote } from "../dom.js";
import { formatKeyword, formatTime } from "../format.js";

/** @type {Record<string, import("../components/fields.js").Field[]>} */
const CHANNEL_FIELDS = {
  email: [
    { name: "to", type: "word", hint: "Addresses, separated by commas." },
    { name: "from", type: "word" },
    { name: "server", label: "Mail server", type: "word", hint: "smtps://HOST, or smtp://HOST for STARTTLS." },
    { name: "username", type: "word", isOptional: true },
    { name: "secret", label: "Password", type: "password", isOptional: true },
  ],
  webhook: [
    { name: "url", label: "URL", type: "word" },
    { name: "secret", label: "Signing key", type: "password", isOptional: true },
  ],
};

/** @type {import("../components/list.js").Column<import("#api").ChannelStatus>[]} */
const COLUMNS = [
  { title: "Channel", render: ({ channel }) => formatKeyword(channel.kind) },
  { title: "To", style: "prose", render: ({ channel }) => (channel.kind === "email" ? channel.to : channel.url) },
  { title: "Last delivery", render: ({ delivered_at }) => delivered_at && formatTime(delivered_at) },
  { title: "Error", style: "prose", render: ({ error }) => error },
  createButtonColumn(({ channel }) => [
    createActionButton("Switch off", () => sendRequest("DELETE", `/v1/notifications/${channel.kind}`)),
  ]),
];

export function createNotificationsCard() {
  const buttons = Object.entries(CHANNEL_FIELDS).map(([kind, fields]) => {
    const content = { title: `Set ${kind}`, note: "It is saved once a test has been delivered.", fields };
    return createFormButton(content.title, { ...content, submitLabel: "Test and save" }, (values) =>
      sendJson("PUT", "/v1/notifications", { kind, ...values }),
    );
  });
  const load = createApiLoader("/v1/notifications");
  return createCard(
    "Notifications",
    createNote("What needs attention, and each day the bills that set-offs have paid."),
    createBox("buttons", ...buttons),
    createList({ load, columns: COLUMNS, emptyText: "Nobody is notified.", hasToolbar: false }),
  );
}
