//! Reads the invoices of Poland's KSeF, in the schemas FA(2) and FA(3).

use jiff::ToSpan;
use jiff::civil::Date;
use roxmltree::Node;
use sinbrook_protocol::Amount;
use sinbrook_protocol::ledger::Exclusion;

use super::status::{describe_receipt, find_method_exclusion, has_word};
use super::syntax::MAX_PARTY_NAME_COUNT;
use crate::import::columns::ColumnMapping;
use crate::import::field::Field;
use crate::import::item::{Closure, ImportItem, ItemExclusion, ItemStatus};
use crate::import::xml::{
    find_elements, get_element, get_text, list_texts, read_amount, read_date, read_first_date, sum_amounts,
};

const NAMESPACE_PREFIX: &str = "http://crd.gov.pl/wzor/";
const PARTY_NAMES: [&str; 5] = [
    "DaneIdentyfikacyjne/Nazwa",
    "NrKlienta",
    "DaneIdentyfikacyjne/NIP",
    "DaneIdentyfikacyjne/NrVatUE",
    "DaneIdentyfikacyjne/NrID",
];
/// The meaning of each value of `FormaPlatnosci`, from 1.
const PAYMENT_METHODS: [&str; 7] = ["cash", "card", "voucher", "cheque", "credit", "bank transfer", "mobile payment"];
const TRANSFER_CODE: &str = "6";
const FACTOR_ROLE: &str = "1";
const ADDITIONAL_BUYER_ROLE: &str = "4";
const OTHER_PAYER_ROLE: &str = "6";

pub(super) fn is_root(element: Node) -> bool {
    let name = element.tag_name();
    name.name() == "Faktura" && name.namespace().is_some_and(|namespace| namespace.starts_with(NAMESPACE_PREFIX))
}

/// Reads the document at `root`. A correction states a difference, so its sign decides its kind.
pub(super) fn read_item(root: Node, mapping: &ColumnMapping) -> Result<ImportItem, String> {
    let list_names = |path| -> Result<Vec<_>, String> {
        Ok(list_texts(get_element(root, path)?, &PARTY_NAMES).into_iter().take(MAX_PARTY_NAME_COUNT).collect())
    };
    let mut buyer_names = list_names("Podmiot2")?.into_iter();
    let notes = list_texts(root, &["Stopka/Informacje/StopkaFaktury", "Fa/DodatkowyOpis/Wartosc"]);
    let mut item = ImportItem {
        number: get_text(root, "Fa/P_2")?,
        counterparty: buyer_names.next().unwrap_or_default(),
        counterparty_aliases: buyer_names.collect(),
        seller: list_names("Podmiot1")?.into(),
        currency: Some(get_text(root, "Fa/KodWaluty")?.to_uppercase()),
        issue_date: read_date(root, &["Fa/P_1"])?,
        due_date: read_due_date(root)?,
        has_note: notes.iter().any(|note| has_word(note)),
        exclusion: find_exclusion(root).filter(|_| !mapping.is_given(Field::PaymentMethod)),
        ..read_amounts(root, mapping)?
    };
    if item.counterparty.is_empty() {
        item.status = ItemStatus::Closed(Closure::Void, "it names no buyer".into());
    }
    item.set_references(list_texts(root, &["Fa/DaneFaKorygowanej/NrFaKorygowanej"]));
    Ok(item.normalize_sign())
}

/// Returns the earliest due date. Terms in words count from the issue date, which is close to any event that they name.
fn read_due_date(root: Node) -> Result<Option<Date>, String> {
    let issue_date = read_date(root, &["Fa/P_1"])?;
    let read_term = |term: Node| {
        // FA(2) has one text, and FA(3) a count and a unit.
        let text =
            list_texts(term, &["TerminOpis", "TerminOpis/Ilosc", "TerminOpis/Jednostka"]).join(" ").to_lowercase();
        let (count, unit) = text.split_once(' ')?;
        let count = i32::from(count.parse::<u8>().ok()?);
        let spans = [("d", count.days()), ("ty", count.weeks()), ("mies", count.months())];
        Some(issue_date?.saturating_add(spans.into_iter().find(|(prefix, _)| unit.starts_with(prefix))?.1))
    };
    let term_end = find_elements(root, "Fa/Platnosc/TerminPlatnosci").into_iter().filter_map(read_term).min();
    Ok(read_first_date(root, "Fa/Platnosc/TerminPlatnosci/Termin")?.or(term_end))
}

fn has_value(root: Node, path: &str, value: &str) -> bool {
    list_texts(root, &[path]).iter().any(|text| text == value)
}

/// Returns an item that has only the amounts and the status.
fn read_amounts(root: Node, mapping: &ColumnMapping) -> Result<ImportItem, String> {
    let (total, kind) = (read_amount(get_element(root, "Fa/P_15")?)?, get_text(root, "Fa/RodzajFaktury")?);
    let payments = sum_amounts(root, "Fa/Platnosc/ZaplataCzesciowa/KwotaZaplatyCzesciowej")?;
    let advances = sum_amounts(root, "Fa/ZaliczkaCzesciowa/P_15Z")?;
    let deductions = sum_amounts(root, "Fa/Rozliczenie/Odliczenia/Kwota")?;
    let stated_payable = get_element(root, "Fa/Rozliczenie/DoZaplaty").ok().map(read_amount).transpose()?;
    let has_charges =
        !find_elements(root, "Fa/Rozliczenie/Obciazenia").is_empty() || stated_payable > Some(total.abs());
    // The same money can be listed both as an advance and as a part payment.
    let payable = stated_payable.unwrap_or(total - deductions) - payments.max(advances);
    let marker_path = "Fa/Platnosc/ZnacznikZaplatyCzesciowej";
    let is_paid = has_value(root, "Fa/Platnosc/Zaplacono", "1") || has_value(root, marker_path, "2");
    let methods = list_texts(root, &["Fa/Platnosc/FormaPlatnosci", "Fa/Platnosc/ZaplataCzesciowa/FormaPlatnosci"]);
    let describe_doubt = |cause: &str| {
        ItemStatus::Unclear(format!("{cause}; import it from an export of the open amounts, or issue it by hand"))
    };
    let status = match &*kind {
        _ if has_value(root, "Fa/FP", "1") && !mapping.is_given(Field::Kind) => describe_receipt("marker FP"),
        _ if is_paid && (total < Amount::ZERO || methods.iter().any(|code| code != TRANSFER_CODE)) => {
            ItemStatus::Closed(Closure::Void, "it is marked as refunded, or as paid without a transfer".into())
        }
        _ if is_paid => ItemStatus::Closed(Closure::Paid, "it is marked as paid".into()),
        "ZAL" | "KOR_ZAL" => describe_doubt("it documents an advance payment, but is not marked as paid"),
        _ if has_value(root, "Podmiot3/Rola", ADDITIONAL_BUYER_ROLE) => describe_doubt("it has several buyers"),
        _ if has_charges => describe_doubt("its Rozliczenie adds charges, which other invoices may have too"),
        _ if has_value(root, marker_path, "1") && payments == Amount::ZERO => {
            describe_doubt("it is marked as paid in part, without an amount")
        }
        _ if payable != total && !(Amount::ZERO..total).contains(&payable) => {
            describe_doubt(&format!("its total is {total}, but its payments and deductions leave {payable}"))
        }
        "VAT" | "UPR" | "ROZ" | "KOR" | "KOR_ROZ" => ItemStatus::Open,
        _ => ItemStatus::Unclear(format!("its RodzajFaktury {kind:?} is not that of an invoice or a correction")),
    };
    let (amount, may_overlap) = if status == ItemStatus::Open { (payable, payable != total) } else { (total, is_paid) };
    Ok(ImportItem { amount, total: may_overlap.then_some(total), may_overlap, status, ..ImportItem::default() })
}

/// Returns why the money may move without a plain transfer from the buyer to the seller.
fn find_exclusion(root: Node) -> Option<Box<ItemExclusion>> {
    // Accounts of the types 1 and 2 are a bank's own, for debts that it has bought or collects.
    let is_bank_account = |code| has_value(root, "Fa/Platnosc/RachunekBankowy/RachunekWlasnyBanku", code);
    let has_factor = has_value(root, "Podmiot3/Rola", FACTOR_ROLE)
        || !find_elements(root, "Fa/Platnosc/RachunekBankowyFaktora").is_empty()
        || ["1", "2"].into_iter().any(is_bank_account);
    let causes = [
        (has_factor, Exclusion::Assigned, "it names a factor, or a factor's account"),
        (has_value(root, "Podmiot3/Rola", OTHER_PAYER_ROLE), Exclusion::Other, "another firm pays it"),
        (has_value(root, "Fa/Adnotacje/P_18A", "1"), Exclusion::Other, "it must be paid by split payment"),
    ];
    let cause = causes.into_iter().find(|(is_found, ..)| *is_found);
    cause.map(|(_, cause, reason)| ItemExclusion::new(cause, reason.into())).or_else(|| {
        let get_method = |code: String| {
            let method = code.parse::<usize>().ok().and_then(|code| PAYMENT_METHODS.get(code.checked_sub(1)?));
            method.map_or_else(|| format!("FormaPlatnosci {code}"), |method| (*method).into())
        };
        let methods = list_texts(root, &["Fa/Platnosc/FormaPlatnosci"]).into_iter().map(get_method);
        methods
            .chain(list_texts(root, &["Fa/Platnosc/OpisPlatnosci"]))
            .find_map(|method| find_method_exclusion(&method))
    })
}
