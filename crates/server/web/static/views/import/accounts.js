// Invites many firms, and sets many limits, from one file.

import { createCopyButton } from "../../actions/invitations.js";
import { uploadFile } from "../../api.js";
import { saveCsv } from "../../components/download.js";
import { createForm } from "../../components/form.js";
import { createAmountColumn } from "../../components/list.js";
import { createUploadCards } from "../../components/upload.js";
import { createButton } from "../../dom.js";
import { formatCount, formatFirm } from "../../format.js";
import { describeSettings, getLabel } from "../../labels.js";
import { renderResults } from "./results.js";

/** @import { AccountResult } from "#api" */

const STATE_ORDER = ["refused", "queued", "would_change", "saved", "would_invite", "invited", "unchanged"];

/** @param {AccountResult} row */
function describeOtherTerms({ set_off, after_due_date, delay_hours, peer_address }) {
  const settings = Object.entries({ set_off_enabled: set_off, after_due_date, delay_hours, peer_address });
  return describeSettings(Object.fromEntries(settings.filter(([, value]) => value !== null))).join(". ");
}

/** @type {import("../../components/upload.js").UploadOptions<{items: AccountResult[]}>["render"]} */
function renderReport({ items }, { post }) {
  const changeCount = items.filter(({ result }) => result.startsWith("would_")).length;
  const invitationRows = items.flatMap(({ account_code, name, invitation }) =>
    invitation ? [[account_code, name ?? "", invitation]] : [],
  );
  const saveInvitations = () => saveCsv([["account_code", "name", "invitation"], ...invitationRows], "invitations.csv");
  return renderResults({
    rows: items.map((item) => ({ ...item, state: item.is_repeat ? "unchanged" : item.result })),
    stateOrder: STATE_ORDER,
    columns: [
      { title: "Account code", render: ({ account_code }) => account_code },
      {
        title: "Name",
        render: ({ peer_name, name }) => (peer_name ? formatFirm({ peer_name, account_code: name }) : name),
      },
      createAmountColumn(getLabel("granted_limit"), "granted_limit"),
      createAmountColumn(getLabel("accepted_limit"), "accepted_limit"),
      createAmountColumn(getLabel("daily_approval_limit"), "daily_approval_limit"),
      { title: "Other terms", style: "prose", render: describeOtherTerms },
      { title: "Invitation", render: ({ invitation }) => invitation && createCopyButton(invitation) },
    ],
    listSearchTexts: ({ account_code, name, peer_name }) => [account_code, name, peer_name],
    actions: [
      invitationRows.length > 0 &&
        createButton(`Download ${formatCount(invitationRows.length, "invitation")}`, saveInvitations),
      // A preview has no invitations, and posting an unchanged row returns its open one.
      post &&
        createForm([], changeCount > 0 ? `Apply ${formatCount(changeCount, "row")}` : "Show open invitations", post),
    ],
  });
}

export function createAccountImport() {
  return createUploadCards({
    title: "Many firms at once",
    note:
      "A CSV file with the columns account_code, name, granted_limit (they may owe you) and accepted_limit (you may " +
      "owe them). A known code gets the limits, and any other an invitation. An empty cell changes nothing.",
    fields: [],
    upload: ([file], query) => uploadFile("/v1/accounts/import", query, file),
    render: renderReport,
  });
}
