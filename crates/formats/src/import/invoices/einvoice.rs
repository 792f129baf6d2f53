//! Finds the e-invoices in an XML file, and reads those of EN 16931.

use roxmltree::Node;
use sinbrook_protocol::Amount;
use sinbrook_protocol::ledger::Exclusion;

use super::status::{describe_receipt, find_method_exclusion, has_word, refuse_negative_credit_note};
use super::syntax::{MAX_PARTY_NAME_COUNT, SYNTAXES, Syntax};
use super::{fatturapa, ksef};
use crate::import::columns::ColumnMapping;
use crate::import::field::{Field, Layout};
use crate::import::item::{Closure, FileSide, ImportItem, ItemExclusion, ItemKind, ItemStatus, ParsedFile};
use crate::import::matching::is_same_firm;
use crate::import::vocabulary::VOCABULARY;
use crate::import::xml::{
    describe_missing, find_elements, find_text, get_element, list_texts, parse_document, read_amount, read_date,
};

/// The most invoices that one correction may replace. Each gets a row.
const MAX_CORRECTED_COUNT: usize = 100;
/// The types of the partial and final invoices of construction work, whose totals may be those of all work so far.
const CUMULATIVE_TYPE_CODES: [&str; 3] = ["875", "876", "877"];
/// The category of UNTDID 5305 for VAT that the buyer pays to the state, as with Italy's split payment.
const SPLIT_PAYMENT_CATEGORY: &str = "B";
/// The business processes by which France marks an invoice of goods, services or both as paid.
const PAID_PROCESS_CODES: [&str; 3] = ["B2", "S2", "M2"];
/// The subject of UNTDID 4451 that marks a note as a factor's assignment clause.
const ASSIGNMENT_SUBJECT_CODE: &str = "ACC";

/// What a type code of UNTDID 1001 means for the debt.
#[derive(Clone, Copy, PartialEq)]
enum DocumentType {
    Invoice,
    CreditNote,
    /// It corrects an earlier invoice, whose amount it may include.
    Correction,
    /// The debt is assigned to a factor.
    Factored,
    FactoredCreditNote,
    /// It repeats a sale that a cash register has recorded.
    Receipt,
    /// It asks for no payment.
    Informational,
    Unknown,
}

impl DocumentType {
    /// Classifies the codes that rule BR-CL-01 of EN 16931 allows. Those that may repeat other debt stay unknown, such
    /// as the reminder 71, the discrepancy report 553, and a bank's advices 456 to 458.
    fn from_code(code: &str) -> Self {
        match code.parse::<u16>().unwrap_or_default() {
            80 | 82 | 84 | 102 | 218 | 219 | 326 | 331 | 380 | 382 | 383 | 385..=389 | 394 => Self::Invoice,
            500 | 527 | 575 | 623 | 633 | 780 | 817 | 875..=877 => Self::Invoice,
            751 => Self::Receipt,
            81 | 83 | 261 | 262 | 296 | 381 | 420 | 503 | 532 => Self::CreditNote,
            384 | 471..=473 => Self::Correction,
            390 | 393 | 501 => Self::Factored,
            308 | 396 | 502 => Self::FactoredCreditNote,
            130 | 325 | 395 | 870 | 935 => Self::Informational,
            _ => Self::Unknown,
        }
    }
}

/// Reads every e-invoice in `text`, also inside an envelope such as Peppol's `StandardBusinessDocument`.
pub(super) fn parse_einvoices(text: &str, mapping: &ColumnMapping) -> Result<ParsedFile, String> {
    if mapping.options.side == Some(FileSide::Payables) {
        return Err("side is payables, but only a CSV export of the open bills can state those".into());
    }
    let document = parse_document(text)?;
    let mut file = ParsedFile::default();
    for root in document.descendants() {
        let is_root = |syntax: &&Syntax| syntax.roots.iter().any(|name| root.has_tag_name(*name));
        if let Some(syntax) = SYNTAXES.iter().find(is_root) {
            file.layout = syntax.layout;
            add_document(&mut file, root, syntax, mapping)?;
        } else if ksef::is_root(root) {
            file.layout = Layout::Ksef;
            file.items.push(ksef::read_item(root, mapping)?);
        } else if fatturapa::is_root(root) {
            file.layout = Layout::Fatturapa;
            fatturapa::add_documents(&mut file, root, mapping)?;
        }
    }
    if file.count_documents() == 0 {
        let name = document.root_element().tag_name();
        return Err(format!(
            "{name:?} is not a UBL Invoice, a UBL CreditNote, a CrossIndustryInvoice, a KSeF Faktura or a FatturaElettronica"
        ));
    }
    Ok(file)
}

fn add_document(file: &mut ParsedFile, root: Node, syntax: &Syntax, mapping: &ColumnMapping) -> Result<(), String> {
    let code = match find_text(get_element(root, syntax.header)?, syntax.type_code) {
        Some(code) => code,
        None if syntax.layout == Layout::Ubl => "380".into(),
        // CII has one root element for both kinds.
        None => return Err(describe_missing(&format!("{}/{}", syntax.header, syntax.type_code[0]))),
    };
    let document_type = DocumentType::from_code(&code);
    let is_credit_note = root.tag_name().name() == "CreditNote"
        || matches!(document_type, DocumentType::CreditNote | DocumentType::FactoredCreditNote);
    let kind = if is_credit_note { ItemKind::CreditNote } else { ItemKind::Invoice };
    let mut item = ImportItem { kind, ..read_item(root, syntax)? };
    refuse_negative_credit_note(&mut item);
    let references: Vec<_> = item.list_references().cloned().collect();
    item = item.normalize_sign();
    let is_test = matches!(find_text(root, syntax.test_indicator).as_deref(), Some("true" | "1"));
    if is_test || document_type == DocumentType::Informational {
        let reason = if is_test { "it is a test".into() } else { format!("its type {code} asks for no payment") };
        file.skipped.push(item.to_skipped(&reason));
        return Ok(());
    }
    let is_invoice = item.kind == ItemKind::Invoice;
    item.may_overlap |= is_invoice && CUMULATIVE_TYPE_CODES.contains(&&*code) && !mapping.is_given(Field::Kind);
    let may_be_collected = !mapping.is_given(Field::PaymentMethod);
    item.exclusion = if may_be_collected { find_exclusion(root, syntax, is_invoice)? } else { None };
    let paid_process = find_text(root, &[syntax.process]).filter(|code| PAID_PROCESS_CODES.contains(&&**code));
    match document_type {
        DocumentType::Factored | DocumentType::FactoredCreditNote => {
            item.exclusion = Some(ItemExclusion::new(
                Exclusion::Assigned,
                format!("its type {code} says that it is assigned to a factor"),
            ))
        }
        DocumentType::Unknown => {
            item.status =
                ItemStatus::Unclear(format!("its type code {code:?} is not that of an invoice or a credit note"));
        }
        // A negative correction can only be a difference, and is a credit note like any negative invoice.
        DocumentType::Correction if is_invoice => {
            file.items.extend(list_corrected_items(&item, references)?);
            return Ok(());
        }
        DocumentType::Receipt if !mapping.is_given(Field::Kind) => {
            item.status = describe_receipt(&format!("type {code}"))
        }
        _ if let Some(code) = paid_process.filter(|_| is_invoice && may_be_collected) => {
            let reason = format!(
                "by its business process {code} it is paid already; if it is not, set the option columns to payment_method="
            );
            item.status = ItemStatus::Closed(Closure::Void, reason);
        }
        _ => {}
    }
    file.items.push(item.normalize_sign());
    Ok(())
}

/// Returns why the document may be paid, collected or refunded without a transfer by the customer.
fn find_exclusion(root: Node, syntax: &Syntax, is_invoice: bool) -> Result<Option<Box<ItemExclusion>>, String> {
    let (header, settlement) = (get_element(root, syntax.header)?, get_element(root, syntax.settlement)?);
    let mandate = find_text(settlement, &[syntax.mandate]).map(|_| "direct debit".into());
    let card = find_text(settlement, &[syntax.card]).map(|_| "card".into());
    let mut methods = mandate.into_iter().chain(card).chain(list_texts(settlement, &[syntax.payment_means]));
    let is_assignment = |text: &String| {
        let code = text.strip_prefix('#').and_then(|rest| rest.split_once('#')).map_or(&**text, |(code, _)| code);
        is_invoice && code == ASSIGNMENT_SUBJECT_CODE
    };
    let is_assigned = list_texts(header, syntax.note_subject).iter().any(is_assignment);
    let assignment =
        is_assigned.then(|| format!("its note with the subject {ASSIGNMENT_SUBJECT_CODE} assigns it to a factor"));
    Ok(methods
        .find_map(|method| find_method_exclusion(&method))
        .or(assignment.map(|reason| ItemExclusion::new(Exclusion::Assigned, reason))))
}

/// Returns the invoices that `correction` replaces, as ones that are no longer owed as they were. Without `references`,
/// that is the one of its own number.
fn list_corrected_items(correction: &ImportItem, mut references: Vec<String>) -> Result<Vec<ImportItem>, String> {
    if references.len() > MAX_CORRECTED_COUNT {
        return Err(format!("the corrected invoice refers to more than {MAX_CORRECTED_COUNT} invoices"));
    }
    let reason = format!(
        "the corrected invoice {:?} of {} may replace or add to the original; \
         issue the difference as an invoice or a credit note",
        correction.number, correction.amount
    );
    references.extend(references.is_empty().then(|| correction.number.clone()));
    let build_item = |original: String| ImportItem {
        number: original,
        amount: Amount::ZERO,
        total: None,
        status: ItemStatus::Closed(Closure::Corrected, reason.clone()),
        issue_date: None,
        ..correction.clone()
    };
    Ok(references.into_iter().map(build_item).collect())
}

fn read_item(root: Node, syntax: &Syntax) -> Result<ImportItem, String> {
    let (header, agreement) = (get_element(root, syntax.header)?, get_element(root, syntax.agreement)?);
    let settlement = get_element(root, syntax.settlement)?;
    let list_names = |parent, path| -> Vec<_> {
        let names = find_elements(parent, path).into_iter().flat_map(|party| list_texts(party, syntax.party_names));
        names.take(MAX_PARTY_NAME_COUNT).collect()
    };
    let mut buyer_names =
        list_names(agreement, syntax.buyer).into_iter().chain(list_texts(agreement, syntax.account_code));
    let (seller, mut payee) = (list_names(agreement, syntax.seller), list_names(settlement, syntax.payee));
    if payee.is_empty() {
        payee = list_texts(settlement, &[syntax.account_name]);
        payee.retain(|name| VOCABULARY.words.factor_names.has_phrase_of(name));
    }
    if payee.first().is_some_and(|payee| seller.iter().any(|seller| is_same_firm(seller, payee))) {
        payee.clear();
    }
    let notes = [list_texts(header, &[syntax.note]), list_texts(settlement, syntax.payment_notes)].concat();
    let mut item = ImportItem {
        number: find_text(header, &[syntax.number]).ok_or_else(|| describe_missing(syntax.number))?,
        counterparty: buyer_names.next().ok_or_else(|| describe_missing(syntax.buyer))?,
        counterparty_aliases: buyer_names.collect(),
        seller: seller.into(),
        payee: payee.into(),
        has_note: notes.iter().any(|note| has_word(note)),
        issue_date: read_date(header, &[syntax.issue_date])?,
        due_date: read_date(settlement, syntax.due_date)?,
        ..read_amounts(settlement, syntax)?
    };
    item.set_references(list_texts(settlement, &[syntax.preceding_invoice]));
    Ok(item)
}

/// Returns an item that has only the amounts, their currency and the status that they imply. It has a total only if a
/// part is prepaid, because an e-invoice does not show what was paid after it was issued.
fn read_amounts(settlement: Node, syntax: &Syntax) -> Result<ImportItem, String> {
    let totals = get_element(settlement, syntax.totals)?;
    let find_amount = |path| get_element(totals, path).ok().map(read_amount).transpose();
    let total = find_amount(syntax.total_amount)?;
    let rounding = find_amount(syntax.rounding_amount)?.unwrap_or_default();
    // Some issuers include the rounding in the total.
    let total = total.map(|total| total + rounding.max(Amount::ZERO));
    let prepaid = find_amount(syntax.prepaid_amount)?.unwrap_or_default();
    let payable = get_element(settlement, &format!("{}/{}", syntax.totals, syntax.payable_amount))?;
    let amount = read_amount(payable)?;
    let currency = match (find_text(settlement, &[syntax.currency]), payable.attribute("currencyID").map(str::trim)) {
        (Some(currency), Some(other)) if !currency.eq_ignore_ascii_case(other) => {
            return Err(format!("the document is in {currency}, but its payable amount is in {other}"));
        }
        (currency, other) => currency.or(other.map(Into::into)).ok_or_else(|| describe_missing(syntax.currency))?,
    };
    let advances: Result<Vec<_>, _> =
        find_elements(settlement, syntax.advance_payment).into_iter().map(read_amount).collect();
    let advance = Amount::sum_capped(advances?.into_iter().filter(|amount| *amount > Amount::ZERO));
    let buyer_tax = sum_buyer_taxes(settlement, syntax)?;
    let status = match total.filter(|_| amount != Amount::ZERO) {
        // Rule BR-CO-16 of EN 16931.
        Some(total) if amount > total - prepaid => ItemStatus::Unclear(format!(
            "its payable amount {amount} exceeds its total {total} less the prepaid {prepaid}"
        )),
        Some(total) if amount > Amount::ZERO && amount > total - advance => ItemStatus::Unclear(format!(
            "it lists advance payments of {advance}, which its payable amount {amount} does not deduct"
        )),
        total
            if buyer_tax > Amount::ZERO
                && total.is_none_or(|total| amount.abs() > (total - prepaid).abs() - buyer_tax) =>
        {
            ItemStatus::Unclear(format!(
                "the buyer withholds {buyer_tax} of tax or pays it to the state, and the payable amount {amount} may \
                 include that; import it from an export of the open amounts, or issue it by hand"
            ))
        }
        _ => ItemStatus::Open,
    };
    let total = (prepaid > Amount::ZERO && amount >= Amount::ZERO).then(|| (amount + prepaid).min(Amount::MAX));
    let (currency, may_overlap) = (Some(currency.to_uppercase()), total.is_some());
    Ok(ImportItem { amount, total, may_overlap, currency, status, ..ImportItem::default() })
}

/// Returns the tax that the buyer withholds or pays directly to the state.
fn sum_buyer_taxes(settlement: Node, syntax: &Syntax) -> Result<Amount, String> {
    let [subtotal_path, category_path, amount_path] = syntax.tax_subtotal;
    let is_split = |subtotal: &Node| find_text(*subtotal, &[category_path]).as_deref() == Some(SPLIT_PAYMENT_CATEGORY);
    let split_subtotals = find_elements(settlement, subtotal_path).into_iter().filter(is_split);
    let elements = (syntax.withheld_tax.iter().flat_map(|path| find_elements(settlement, path)))
        .chain(split_subtotals.flat_map(|subtotal| find_elements(subtotal, amount_path)));
    let amounts: Result<Vec<_>, _> = elements.map(read_amount).collect();
    Ok(Amount::sum_capped(amounts?.into_iter().map(Amount::abs)))
}
