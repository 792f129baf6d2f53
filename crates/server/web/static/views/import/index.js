// The kinds of file that the page imports.

import { isOwner } from "../../api.js";
import { createTabs } from "../../components/tabs.js";
import { createPageHeading } from "../../dom.js";
import { createAccountImport } from "./accounts.js";
import { createBankImport } from "./bank.js";
import { createConnectorPanel } from "./connector.js";
import { createInvoiceImport } from "./invoices.js";
import { createSourceCard } from "./source.js";

/** @param {string} [tab] "firms" starts with that tab. */
export function createImportView(tab) {
  const panels = {
    Invoices: createInvoiceImport,
    "Bank statement": createBankImport,
    ...(isOwner() && { "Firms and limits": createAccountImport, Connector: createConnectorPanel }),
  };
  return [
    createPageHeading("Import"),
    createSourceCard(),
    createTabs(panels, tab === "firms" && isOwner() ? "Firms and limits" : undefined),
  ];
}
