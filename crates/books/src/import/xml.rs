//! Reads EN 16931 e-invoices in their two syntaxes, UBL and CII.

use roxmltree::{Document, Node, ParsingOptions};
use sinbrook_protocol::Amount;

use super::dates::parse_date;
use super::{ImportError, ImportItem, ItemKind, Layout, MAX_DOCUMENT_COUNT, ParsedFile, SkippedItem};
use crate::table::{DecimalSeparator, parse_decimal};

/// Bounds the memory of the parsed tree to about 150 MB.
const MAX_XML_NODE_COUNT: u32 = 2_000_000;
/// The UNTDID 1001 codes that rule BR-CL-01 of EN 16931 allows for a credit note.
const CREDIT_NOTE_CODES: [&str; 13] =
    ["81", "83", "261", "262", "296", "308", "381", "396", "420", "458", "502", "503", "532"];
/// The codes of an invoice that corrects an earlier one, whose amount it may include.
const CORRECTION_CODES: [&str; 4] = ["384", "471", "472", "473"];
const PRO_FORMA_CODE: &str = "325";

/// Where a syntax keeps each business term, as paths of local names. The first path that has text wins.
struct Syntax {
    layout: Layout,
    roots: &'static [(&'static str, &'static str)],
    number: &'static [&'static str],
    type_code: &'static [&'static str],
    issue_date: &'static [&'static str],
    /// The element to which `currency`, `due_date`, `payable_amount` and `preceding_invoice` are relative.
    settlement: &'static str,
    currency: &'static [&'static str],
    due_date: &'static [&'static str],
    payable_amount: &'static str,
    preceding_invoice: &'static str,
    buyer: &'static str,
    /// Relative to `buyer`: its names, then its identifiers.
    buyer_names: &'static [&'static str],
}

const SYNTAXES: [Syntax; 2] = [
    Syntax {
        layout: Layout::Ubl,
        roots: &[
            ("urn:oasis:names:specification:ubl:schema:xsd:Invoice-2", "Invoice"),
            ("urn:oasis:names:specification:ubl:schema:xsd:CreditNote-2", "CreditNote"),
        ],
        number: &["ID"],
        type_code: &["InvoiceTypeCode", "CreditNoteTypeCode"],
        issue_date: &["IssueDate"],
        settlement: "",
        currency: &["DocumentCurrencyCode"],
        due_date: &["DueDate", "PaymentMeans/PaymentDueDate"],
        payable_amount: "LegalMonetaryTotal/PayableAmount",
        preceding_invoice: "BillingReference/InvoiceDocumentReference/ID",
        buyer: "AccountingCustomerParty",
        buyer_names: &[
            "Party/PartyLegalEntity/RegistrationName",
            "Party/PartyName/Name",
            "SupplierAssignedAccountID",
            "Party/PartyIdentification/ID",
            "Party/EndpointID",
            "Party/PartyTaxScheme/CompanyID",
            "Party/PartyLegalEntity/CompanyID",
        ],
    },
    Syntax {
        layout: Layout::Cii,
        roots: &[("urn:un:unece:uncefact:data:standard:CrossIndustryInvoice:100", "CrossIndustryInvoice")],
        number: &["ExchangedDocument/ID"],
        type_code: &["ExchangedDocument/TypeCode"],
        issue_date: &["ExchangedDocument/IssueDateTime/DateTimeString"],
        settlement: "SupplyChainTradeTransaction/ApplicableHeaderTradeSettlement",
        currency: &["InvoiceCurrencyCode"],
        due_date: &["SpecifiedTradePaymentTerms/DueDateDateTime/DateTimeString"],
        payable_amount: "SpecifiedTradeSettlementHeaderMonetarySummation/DuePayableAmount",
        preceding_invoice: "InvoiceReferencedDocument/IssuerAssignedID",
        buyer: "SupplyChainTradeTransaction/ApplicableHeaderTradeAgreement/BuyerTradeParty",
        buyer_names: &[
            "Name",
            "SpecifiedLegalOrganization/TradingBusinessName",
            "ID",
            "GlobalID",
            "URIUniversalCommunication/URIID",
            "SpecifiedTaxRegistration/ID",
            "SpecifiedLegalOrganization/ID",
        ],
    },
];

/// Reads every e-invoice in `text`, also inside an envelope such as Peppol's `StandardBusinessDocument`.
pub(super) fn parse_xml(text: &str) -> Result<ParsedFile, ImportError> {
    // The default options refuse a DTD, and with it every entity that could expand or load a file.
    let options = ParsingOptions { nodes_limit: MAX_XML_NODE_COUNT, ..ParsingOptions::default() };
    let document = Document::parse_with_options(text, options).map_err(|error| ImportError::Xml(error.to_string()))?;
    let mut parsed_file = None;
    for root in document.descendants() {
        let is_root = |syntax: &&Syntax| syntax.roots.iter().any(|name| root.has_tag_name(*name));
        let Some(syntax) = SYNTAXES.iter().find(is_root) else { continue };
        let file = parsed_file.get_or_insert_with(|| ParsedFile::new(syntax.layout));
        let type_code = find_text(root, syntax.type_code).unwrap_or_default();
        let item = read_item(root, syntax, &type_code).map_err(ImportError::Xml)?;
        match find_skip_reason(&type_code, &item) {
            Some(reason) => file.skipped.push(SkippedItem { row: None, number: item.number, reason }),
            None => file.add_signed_item(item),
        }
        if file.items.len() + file.skipped.len() > MAX_DOCUMENT_COUNT {
            return Err(ImportError::TooLarge);
        }
    }
    parsed_file.ok_or_else(|| {
        let name = document.root_element().tag_name();
        ImportError::Xml(format!("{name:?} is not a UBL Invoice, a UBL CreditNote or a CrossIndustryInvoice"))
    })
}

/// A negative correction can only be a difference, and is a credit note like any negative invoice.
fn find_skip_reason(type_code: &str, item: &ImportItem) -> Option<String> {
    if CORRECTION_CODES.contains(&type_code) && item.amount > Amount::ZERO {
        let invoice = item.invoice.as_ref().map_or("an earlier invoice".into(), |number| format!("invoice {number:?}"));
        return Some(format!(
            "it corrects {invoice} (type {type_code}), and its {} may include that amount; \
             issue the difference as an invoice or a credit note",
            item.amount
        ));
    }
    (type_code == PRO_FORMA_CODE).then(|| "it is pro forma".into())
}

fn read_item(root: Node, syntax: &Syntax, type_code: &str) -> Result<ImportItem, String> {
    let describe_missing = |path: &str| format!("element {path} is missing or empty");
    let get_element = |parent, path| find_elements(parent, path).first().copied().ok_or_else(|| describe_missing(path));
    let get_text = |parent, paths: &[&str]| find_text(parent, paths).ok_or_else(|| describe_missing(paths[0]));
    let read_date = |parent, paths: &[&str]| {
        let date = find_text(parent, paths).map(|text| parse_date(&text, None));
        date.transpose().map_err(|error| format!("element {}: {error}", paths[0]))
    };

    let kind = match (root.tag_name().name(), syntax.layout, type_code) {
        ("CreditNote", ..) => ItemKind::CreditNote,
        _ if CREDIT_NOTE_CODES.contains(&type_code) => ItemKind::CreditNote,
        // CII has one root element for both kinds.
        (_, Layout::Cii, "") => return Err(describe_missing(syntax.type_code[0])),
        _ => ItemKind::Invoice,
    };
    let settlement = get_element(root, syntax.settlement)?;
    let payable = get_element(settlement, syntax.payable_amount)?;
    let currency = match (find_text(settlement, syntax.currency), payable.attribute("currencyID").map(str::trim)) {
        (Some(currency), Some(other)) if !currency.eq_ignore_ascii_case(other) => {
            return Err(format!("the document is in {currency}, but its payable amount is in {other}"));
        }
        (currency, other) => currency.or(other.map(Into::into)).ok_or_else(|| describe_missing(syntax.currency[0]))?,
    };
    let buyer = get_element(root, syntax.buyer)?;
    let mut buyer_names = syntax.buyer_names.iter().flat_map(|path| find_elements(buyer, path)).filter_map(read_text);
    // With several preceding invoices, the share of each is unknown.
    let preceding_invoices = find_elements(settlement, syntax.preceding_invoice);
    Ok(ImportItem {
        row: None,
        kind,
        number: get_text(root, syntax.number)?,
        amount: read_amount(payable).map_err(|cause| format!("element {}: {cause}", syntax.payable_amount))?,
        currency: Some(currency.to_uppercase()),
        counterparty: buyer_names.next().ok_or_else(|| describe_missing(syntax.buyer))?,
        counterparty_aliases: buyer_names.collect(),
        issue_date: read_date(root, syntax.issue_date)?,
        due_date: read_date(settlement, syntax.due_date)?,
        invoice: if let [invoice] = *preceding_invoices { read_text(invoice) } else { None },
    })
}

/// Reads an `xs:decimal`, in which a comma is never valid.
fn read_amount(element: Node) -> Result<Amount, String> {
    let text = read_text(element).unwrap_or_default();
    if text.contains(',') {
        return Err(format!("amount {text:?} has a comma; XML amounts have only a decimal point"));
    }
    parse_decimal(&text, Some(DecimalSeparator::Point)).map_err(|error| error.to_string())
}

fn find_elements<'a, 'input>(parent: Node<'a, 'input>, path: &str) -> Vec<Node<'a, 'input>> {
    path.split_terminator('/').fold(vec![parent], |elements, name| {
        elements.iter().flat_map(Node::children).filter(|child| child.tag_name().name() == name).collect()
    })
}

fn find_text(parent: Node, paths: &[&str]) -> Option<String> {
    paths.iter().flat_map(|path| find_elements(parent, path)).find_map(read_text)
}

/// Returns the text of an element, which comments may interrupt, with its white space collapsed.
fn read_text(element: Node) -> Option<String> {
    let text: String = element.children().filter(Node::is_text).filter_map(|child| child.text()).collect();
    Some(text.split_whitespace().collect::<Vec<_>>().join(" ")).filter(|text| !text.is_empty())
}
