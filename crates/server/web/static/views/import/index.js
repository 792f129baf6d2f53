// The kinds of file that the page imports.

import { isOwner } from "../../api.js";
import { createTabs } from "../../components/tabs.js";
import { createPageHeading } from "../../dom.js";
import { createAccountImport } from "./accounts.js";
import { createBankImport } from "./bank.js";
import { createConnectorPanel } from "./connector.js";
import { createInvoiceImport } from "./invoices.js";
import { createSourceCard } from "./source.js";

/** The owner's tabs that a URL can name. @type {Record<string, string>} */
const TAB_LABELS = { firms: "Firms and limits", connector: "Connector" };

/** @param {string} [tab] The first tab's key in `TAB_LABELS`. */
export function createImportView(tab = "") {
  const panels = {
    Invoices: createInvoiceImport,
    "Bank statement": createBankImport,
    ...(isOwner() && { "Firms and limits": createAccountImport, Connector: createConnectorPanel }),
  };
  return [
    createPageHeading("Import"),
    createSourceCard(),
    createTabs(panels, isOwner() && Object.hasOwn(TAB_LABELS, tab) ? TAB_LABELS[tab] : undefined),
  ];
}
