// What the page shows without a token: signing in, a set-up link, and an invitation to a firm without a node.

import { createCopyButton } from "../actions/invitations.js";
import { getDeviceKey, sendJson, setToken, startSession } from "../api.js";
import { createForm } from "../components/form.js";
import { createTabs } from "../components/tabs.js";
import { createButton, createErrorMessage, createNarrowCard, createNote } from "../dom.js";

/** @import { Field, Values } from "../components/fields.js" */

/** @type {Field} */
const NAME_FIELD = { name: "name", label: "Login name", type: "username" };
/** @type {Field[]} */
export const NEW_PASSWORD_FIELDS = [
  { name: "password", label: "New password", type: "new_password", hint: "At least 12 characters." },
  { name: "repetition", label: "Repeat the password", type: "new_password" },
];

/** @param {Values} values Returns them without the repetition of the password, or throws if that differs. */
export function checkRepetition({ repetition, ...values }) {
  if (repetition !== values.password) throw new Error("The two passwords differ.");
  return values;
}

/**
 * @param {() => unknown} handleSignIn
 * @param {unknown} [error] Why the previous token has ended.
 */
export function createSignInCard(handleSignIn, error) {
  /** @type {(path: string, request: object) => Promise<unknown>} */
  const requestSession = async (path, request) => {
    startSession(await sendJson("POST", path, request));
    return handleSignIn();
  };
  const tokenHint = "An API token. The command “sinbrook page” prints a link that signs you in.";
  const tabs = createTabs({
    Password: () => [
      createForm([NAME_FIELD, { name: "password", type: "password" }], "Sign in", (values) =>
        requestSession("/v1/session", { ...values, device_key: getDeviceKey(values.name ?? "") }),
      ),
    ],
    "Forgot it": () => [
      createNote("Ask an owner for a new link. If you are the owner, enter your firm's recovery phrase."),
      createForm(
        [{ name: "recovery_phrase", type: "lines" }, NAME_FIELD, ...NEW_PASSWORD_FIELDS],
        "Set password",
        async (values) => requestSession("/v1/setup", checkRepetition(values)),
      ),
    ],
    Token: () => [
      createForm([{ name: "token", type: "password", hint: tokenHint }], "Sign in", async ({ token }) => {
        setToken(token.trim());
        return handleSignIn();
      }),
    ],
  });
  return createNarrowCard("Sign in", Boolean(error) && createErrorMessage(error), tabs);
}

/**
 * @param {URLSearchParams} link The fragment of a set-up link.
 * @param {() => unknown} handleExit Called once the link is used or given up.
 */
export function createPasswordCard(link, handleExit) {
  const setPassword = async (/** @type {Values} */ values) => {
    startSession(await sendJson("POST", "/v1/setup", { ...checkRepetition(values), setup_token: link.get("setup") }));
    return handleExit();
  };
  const nameField = { ...NAME_FIELD, value: link.get("name"), hint: "It stands beside each change that you make." };
  const exitButton = createButton("I have a password", handleExit);
  return createNarrowCard(
    "Choose your password",
    createForm([nameField, ...NEW_PASSWORD_FIELDS], "Continue", setPassword, exitButton),
  );
}

/** @param {string} invitation One of this node, whose host creates a node for the invited firm. */
export function createJoinCard(invitation) {
  const createFirm = async (/** @type {Values} */ { name }) => {
    /** @type {import("#api").NewFirm} */
    const { setup_link } = await sendJson("POST", "/v1/firms", { invitation, name });
    location.assign(`${setup_link}&${new URLSearchParams({ invitation })}`);
  };
  return createNarrowCard(
    "You are invited",
    createNote("Sinbrook cancels debts between trading partners. Set your firm up, and then see the offered terms."),
    createForm([{ name: "name", label: "Your firm's name" }], "Set up my firm", createFirm),
    createNote("If your firm uses Sinbrook already, paste this link or the invitation under Trustlines on its page."),
    createCopyButton(invitation),
  );
}
