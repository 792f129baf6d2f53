//! Reads Italy's ordinary FatturaPA files, in which several documents can share one header.

use jiff::civil::Date;
use roxmltree::Node;
use sinbrook_protocol::Amount;
use sinbrook_protocol::ledger::Exclusion;

use super::status::{describe_receipt, has_word, refuse_negative_credit_note};
use super::syntax::MAX_PARTY_NAME_COUNT;
use crate::import::columns::ColumnMapping;
use crate::import::field::Field;
use crate::import::item::{ImportItem, ItemExclusion, ItemKind, ItemStatus, ParsedFile};
use crate::import::xml::{
    describe_missing, find_elements, find_text, get_element, get_text, list_texts, read_amount, read_date,
    read_term_end, sum_amounts,
};
use crate::table::normalize_keyword;

const PAYMENT_PATH: &str = "DatiPagamento/DettaglioPagamento";
/// Cheques, transfers, and the payment slips that the customer pays itself.
const CUSTOMER_INITIATED_METHODS: [&str; 7] = ["MP02", "MP03", "MP05", "MP07", "MP13", "MP18", "MP23"];
/// The letters of `N.DOC.COMM`, which marks a sale that a cash register has recorded.
const RECEIPT_MARKER: &str = "ndoccomm";
const ADVANCE_TERMS: &str = "TP03";
/// The value of `EsigibilitaIVA` for VAT that the buyer pays to the state.
const SPLIT_PAYMENT_CODE: &str = "S";
/// Bounds the header's text, which each document gets a copy of. The schema allows about 150 characters.
const MAX_PARTY_BYTES: usize = 512;

pub(super) fn is_root(element: Node) -> bool {
    element.tag_name().name() == "FatturaElettronica"
}

pub(super) fn add_documents(file: &mut ParsedFile, root: Node, mapping: &ColumnMapping) -> Result<(), String> {
    let (seller, buyer) = (list_names(root, "CedentePrestatore")?, list_names(root, "CessionarioCommittente")?);
    for body in find_elements(root, "FatturaElettronicaBody") {
        let general = get_element(body, "DatiGenerali/DatiGeneraliDocumento")?;
        let payees = list_texts(body, &[&format!("{PAYMENT_PATH}/Beneficiario")]);
        let mut item = ImportItem {
            number: get_text(general, "Numero")?,
            counterparty: buyer[0].clone(),
            counterparty_aliases: buyer[1..].into(),
            seller: seller[..].into(),
            currency: Some(get_text(general, "Divisa")?.to_uppercase()),
            issue_date: read_date(general, &["Data"])?,
            due_date: read_due_date(body, general)?,
            has_note: list_texts(general, &["Causale"]).iter().any(|note| has_word(note)),
            exclusion: find_exclusion(body, &payees).filter(|_| !mapping.is_given(Field::PaymentMethod)),
            payee: payees.into_iter().take(1).collect(),
            ..read_amounts(body, general)?
        };
        item.set_references(list_texts(body, &["DatiGenerali/DatiFattureCollegate/IdDocumento"]));
        let code = get_text(general, "TipoDocumento")?;
        let markers = list_texts(body, &["DatiBeniServizi/DettaglioLinee/AltriDatiGestionali/TipoDato"]);
        let is_receipt = markers.iter().any(|marker| normalize_keyword(marker) == RECEIPT_MARKER)
            && item.due_date <= item.issue_date
            && !mapping.is_given(Field::Kind);
        match code.strip_prefix("TD").and_then(|digits| digits.parse::<u8>().ok()) {
            Some(1..=3 | 5 | 6 | 24..=26) if is_receipt && item.amount > Amount::ZERO => {
                item.status = describe_receipt("marker N.DOC.COMM")
            }
            Some(1..=3 | 5 | 6 | 24..=26) => {}
            Some(4) => {
                item.kind = ItemKind::CreditNote;
                refuse_negative_credit_note(&mut item);
            }
            // A firm issues these to itself, for its VAT.
            Some(16..=23 | 27..=29) => {
                file.skipped.push(item.to_skipped(&format!("its type {code} asks for no payment")));
                continue;
            }
            _ => {
                item.status =
                    ItemStatus::Unclear(format!("its type {code:?} is not that of an invoice or a credit note"))
            }
        }
        file.items.push(item.normalize_sign());
    }
    Ok(())
}

/// Returns the earliest day on which a payment is due, by its date or else by its terms.
fn read_due_date(body: Node, general: Node) -> Result<Option<Date>, String> {
    let mut dates = Vec::new();
    for payment in find_elements(body, PAYMENT_PATH) {
        let start = read_date(payment, &["DataRiferimentoTerminiPagamento"])?.or(read_date(general, &["Data"])?);
        let term_end = read_term_end(payment, "GiorniTerminiPagamento", start)?;
        dates.extend(read_date(payment, &["DataScadenzaPagamento"])?.or(term_end));
    }
    Ok(dates.into_iter().min())
}

/// Returns the name of the party in the header's element `role`, and then its identifiers.
fn list_names(root: Node, role: &str) -> Result<Vec<String>, String> {
    let party = get_element(root, &format!("FatturaElettronicaHeader/{role}/DatiAnagrafici"))?;
    let name = list_texts(party, &["Anagrafica/Denominazione", "Anagrafica/Nome", "Anagrafica/Cognome"]).join(" ");
    let vat_number = list_texts(party, &["IdFiscaleIVA/IdPaese", "IdFiscaleIVA/IdCodice"]).concat();
    let mut names = [vec![name, vat_number], list_texts(party, &["IdFiscaleIVA/IdCodice", "CodiceFiscale"])].concat();
    names.retain(|name| !name.is_empty());
    if names.len() > MAX_PARTY_NAME_COUNT || names.concat().len() > MAX_PARTY_BYTES {
        return Err(format!("the names and identifiers of {role} exceed {MAX_PARTY_BYTES} bytes"));
    }
    if names.is_empty() { Err(describe_missing(&format!("{role}/DatiAnagrafici/Anagrafica"))) } else { Ok(names) }
}

/// Returns an item that has only the amounts and the status. The buyer owes the sum of the listed payments. The stated
/// total is optional, and may or may not include the tax that the buyer withholds or pays to the state.
fn read_amounts(body: Node, general: Node) -> Result<ImportItem, String> {
    get_element(body, "DatiBeniServizi/DatiRiepilogo/ImponibileImporto")?;
    let mut buyer_tax = sum_amounts(general, "DatiRitenuta/ImportoRitenuta")?;
    let mut gross = sum_amounts(general, "Arrotondamento")?;
    for summary in find_elements(body, "DatiBeniServizi/DatiRiepilogo") {
        let tax = sum_amounts(summary, "Imposta")?;
        gross = Amount::sum_capped([gross, sum_amounts(summary, "ImponibileImporto")?, tax]);
        if find_text(summary, &["EsigibilitaIVA"]).as_deref() == Some(SPLIT_PAYMENT_CODE) {
            buyer_tax = Amount::sum_capped([buyer_tax, tax]);
        }
    }
    let stated = get_element(general, "ImportoTotaleDocumento").ok().map(read_amount).transpose()?;
    let (total, payments) = (stated.unwrap_or(gross), sum_amounts(body, &format!("{PAYMENT_PATH}/ImportoPagamento"))?);
    let net_total = if total == gross - buyer_tax { total } else { total - buyer_tax };
    // A credit lowers the debt by its total, although the seller pays out nothing.
    let is_credit = net_total < Amount::ZERO || find_text(general, &["TipoDocumento"]).as_deref() == Some("TD04");
    let has_payments = !(find_elements(body, PAYMENT_PATH).is_empty() || (is_credit && payments == Amount::ZERO));
    let amount = if has_payments { payments } else { net_total };
    // The stamp duty can be charged without a line of its own.
    let max_amount = total.abs().max(gross.abs() + sum_amounts(general, "DatiBollo/ImportoBollo")?) - buyer_tax.abs();
    let has_discount = stated.is_none() && !find_elements(general, "ScontoMaggiorazione").is_empty();
    let is_total_ambiguous = has_discount || (buyer_tax != Amount::ZERO && net_total != gross - buyer_tax);
    let has_other_sign = amount.0.signum() * net_total.0.signum() < 0;
    let status = match amount.abs() > max_amount || has_other_sign || (is_total_ambiguous && !has_payments) {
        true => ItemStatus::Unclear(format!(
            "its amount to pay {amount} does not follow from its total {total} and the {buyer_tax} of tax that the buyer \
             withholds or pays to the state; import it from an export of the open amounts, or issue it by hand"
        )),
        false => ItemStatus::Open,
    };
    let may_overlap = !is_total_ambiguous && (Amount::ZERO..net_total).contains(&amount);
    Ok(ImportItem { amount, total: may_overlap.then_some(net_total), may_overlap, status, ..ImportItem::default() })
}

/// Returns why the money may move without a transfer from the buyer to the first of `payees`.
fn find_exclusion(body: Node, payees: &[String]) -> Option<Box<ItemExclusion>> {
    let methods = list_texts(body, &[&format!("{PAYMENT_PATH}/ModalitaPagamento")]);
    let (cause, reason) = match methods.iter().find(|code| !CUSTOMER_INITIATED_METHODS.contains(&code.as_str())) {
        Some(code) => (Exclusion::Collected, format!("its means of payment {code:?} is no bank transfer")),
        None if payees.iter().any(|name| *name != payees[0]) => (Exclusion::Assigned, "it has several payees".into()),
        None if list_texts(body, &["DatiPagamento/CondizioniPagamento"]).contains(&ADVANCE_TERMS.into()) => {
            (Exclusion::Other, format!("by its terms {ADVANCE_TERMS} it is paid in advance"))
        }
        None => return None,
    };
    Some(ItemExclusion::new(cause, reason))
}
