// The own password and, for an owner, the logins, the firm's details and the audit list.

import { createCopyButton } from "../actions/invitations.js";
import { getAccess, getJson, isOwner, sendJson, sendRequest, startSession } from "../api.js";
import { createActionButton, createFormButton, openFormDialog, openInfoDialog } from "../components/form.js";
import {
  createApiLoader,
  createButtonColumn,
  createList,
  createTrustlineLink,
  STATE_COLUMN,
} from "../components/list.js";
import { showToast } from "../components/toast.js";
import {
  createBadge,
  createBox,
  createButton,
  createCard,
  createElement,
  createNote,
  createPageHeading,
} from "../dom.js";
import { formatKeyword, formatTime } from "../format.js";
import { getLabel } from "../labels.js";
import { createNotificationsCard } from "./notifications.js";
import { listProfileFields, saveProfile } from "./setup.js";
import { checkRepetition, NEW_PASSWORD_FIELDS } from "./sign-in.js";

/** @import { AuditItem, IssuedLogin, LoginItem } from "#api" */
/** @import { Column } from "../components/list.js" */

/** @type {import("../components/fields.js").Field} */
const ROLE_FIELD = {
  name: "role",
  choices: { clerk: "Clerk", read_only: "Read-only", owner: "Owner" },
  hint: "A clerk handles documents and imports. An owner also sets limits, manages logins, and can see the firm's key.",
};

/** @param {IssuedLogin} login */
function showSecret({ name, secret, link_fragment }) {
  const text = link_fragment ? new URL(link_fragment, location.href).href : secret;
  const note = link_fragment
    ? "Send it to that person. It sets a password once, within 7 days, and is shown only now."
    : "Give it to the program that uses the API. It is shown only now.";
  const area = createElement("textarea", { readonly: true, rows: 4, "aria-label": "Secret" }, text);
  openInfoDialog(`${link_fragment ? "Link" : "Token"} for ${name}`, [createNote(note), area], createCopyButton(text));
  area.select();
}

/** @type {(kind: LoginItem["kind"], title: string, note: string) => import("../dom.js").Child} */
function createAddButton(kind, title, note) {
  const content = { title, note, fields: [{ name: "name" }, ROLE_FIELD], submitLabel: "Add" };
  return createFormButton(title, content, async (values) =>
    showSecret(await sendJson("POST", "/v1/logins", { ...values, kind })),
  );
}

/** @param {LoginItem} login */
function listLoginButtons({ name, kind, role }) {
  if (name === getAccess().name) return ["You"];
  const path = `/v1/logins/${encodeURIComponent(name)}`;
  const roleContent = { note: "It applies at once.", fields: [{ ...ROLE_FIELD, value: role }], submitLabel: "Save" };
  const resetNote = `Its ${kind === "token" ? "token" : "password"} stops working at once, and you get a new ${kind === "token" ? "one" : "link"}.`;
  const revokeNote = `It stops working at once.${role === "owner" ? " An owner may have your recovery phrase. If you no longer trust this one, also replace your key." : ""}`;
  return [
    createFormButton("Role", { title: `Role of ${name}`, ...roleContent }, (values) =>
      sendJson("PUT", `${path}/role`, values),
    ),
    createFormButton("Reset", { title: `Reset ${name}?`, note: resetNote, submitLabel: "Reset" }, async () =>
      showSecret(await sendJson("POST", `${path}/reset`, {})),
    ),
    createFormButton("Revoke", { title: `Revoke ${name}?`, note: revokeNote, submitLabel: "Revoke" }, () =>
      sendRequest("DELETE", path),
    ),
  ];
}

/** @type {Column<LoginItem>[]} */
const LOGIN_COLUMNS = [
  { title: "Name", render: ({ name }) => name },
  { title: "Kind", render: ({ kind }) => formatKeyword(kind) },
  { title: "Role", render: ({ role }) => ROLE_FIELD.choices?.[role] },
  STATE_COLUMN,
  createButtonColumn(listLoginButtons),
];

/** @param {AuditItem} item Returns the values of the request, without the id that the column of the firm shows. */
function describeValues({ values }) {
  const pairs = Object.entries(values).filter(([name]) => name !== "trustline_id");
  const texts = pairs.map(
    ([name, value]) => `${getLabel(name)}: ${typeof value === "string" ? value : JSON.stringify(value)}`,
  );
  return texts.join(" · ");
}

/** @type {Column<AuditItem>[]} */
const AUDIT_COLUMNS = [
  {
    title: "Change",
    render: ({ summary, failed }) => createBox("badges", summary, failed && createBadge("failed")),
  },
  { title: "Time", render: ({ requested_at }) => formatTime(requested_at) },
  { title: "Author", render: ({ author }) => author },
  { title: "Firm", render: ({ peer }) => peer && createTrustlineLink(peer) },
  { title: "Details", style: "prose", render: describeValues },
];

function createPasswordButton() {
  const content = {
    title: "Change password",
    note: "Your sessions on other devices end.",
    fields: [{ name: "current_password", type: /** @type {const} */ ("password") }, ...NEW_PASSWORD_FIELDS],
    submitLabel: "Change",
  };
  const changePassword = async (/** @type {Record<string, string>} */ values) => {
    startSession(await sendJson("PUT", "/v1/password", checkRepetition(values)));
    showToast("saved", "Your password has changed.");
  };
  return createButton(content.title, () => openFormDialog(content, changePassword));
}

function createProfileButton() {
  return createActionButton("Firm's details", async () => {
    const note = "Your trading partners get the new details.";
    const fields = listProfileFields(await getJson("/v1/profile"));
    openFormDialog({ title: "Firm's details", note, fields, submitLabel: "Save" }, saveProfile);
  });
}

export function createLoginsView() {
  const { name, role, is_session } = getAccess();
  const heading = createPageHeading(
    "Account",
    is_session && createPasswordButton(),
    isOwner() && createProfileButton(),
  );
  const note = createNote(`You are signed in as ${name}, with the role ${ROLE_FIELD.choices?.[role]}.`);
  if (!isOwner()) return [heading, note];
  const buttons = createBox(
    "buttons",
    createAddButton("person", "Add a person", "You get a link with which that person chooses a password."),
    createAddButton("token", "Add an API token", "For a program, such as your accounting system."),
  );
  /** @type {<T>(path: string, columns: Column<T>[], emptyText: string) => Element} */
  const createTable = (path, columns, emptyText) =>
    createList({ load: createApiLoader(path), columns, emptyText, hasToolbar: false });
  return [
    heading,
    note,
    createCard("Logins", buttons, createTable("/v1/logins", LOGIN_COLUMNS, "No named logins yet.")),
    createNotificationsCard(),
    createCard("Audit list", createTable("/v1/audit", AUDIT_COLUMNS, "No changes yet.")),
  ];
}
