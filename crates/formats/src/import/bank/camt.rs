//! Reads ISO 20022 camt.052, camt.053 and camt.054 messages, from version 02 on. Their entries have one form.

use jiff::civil::Date;
use roxmltree::Node;
use sinbrook_protocol::Amount;

use super::periods::{Page, Period};
use super::statement::{BankLayout, BankStatement, BankTransaction, normalize_identifier};
use crate::import::error::ImportError;
use crate::import::matching::is_same_firm;
use crate::import::xml::{
    describe_missing, find_elements, find_text, get_element, list_texts, parse_document, read_amount, read_date,
};

const REPORT_PATHS: [(BankLayout, &str); 3] = [
    (BankLayout::Camt052, "BkToCstmrAcctRpt/Rpt"),
    (BankLayout::Camt053, "BkToCstmrStmt/Stmt"),
    (BankLayout::Camt054, "BkToCstmrDbtCdtNtfctn/Ntfctn"),
];
const REMITTANCE_PATHS: [&str; 4] =
    ["RmtInf/Strd/RfrdDocInf/Nb", "RmtInf/Strd/CdtrRefInf/Ref", "RmtInf/Ustrd", "RmtInf/Strd/AddtlRmtInf"];
/// From what was booked to what the payer instructed.
const AMOUNT_PATHS: [&str; 4] = ["Amt", "AmtDtls/TxAmt/Amt", "AmtDtls/CntrValAmt/Amt", "AmtDtls/InstdAmt/Amt"];
/// The bank transaction sub-families of returns, cancellations, and unpaid direct debits, cheques, cards and drafts.
const RETURN_CODES: [&str; 12] =
    ["RRTN", "RPCR", "ARET", "AREV", "UPDD", "RCDD", "PRDD", "UPCQ", "XPCQ", "CQRV", "UPCT", "UDFT"];
/// A difference of up to this amount, or 5%, may be the charge of a bank that the entry does not list.
const MAX_IMPLIED_CHARGE: Amount = Amount(10_000);

pub(super) fn parse_camt(text: &str, own_name: &str) -> Result<BankStatement, ImportError> {
    let document = parse_document(text).map_err(ImportError::Camt)?;
    let root = document.root_element();
    let Some((layout, path)) = REPORT_PATHS.into_iter().find(|(_, path)| get_element(root, path).is_ok()) else {
        let paths = REPORT_PATHS.map(|(_, path)| path).join(" or ");
        return Err(ImportError::Camt(format!("{:?} has no element {paths}", root.tag_name())));
    };
    let (mut statement, mut numbers) = (BankStatement { layout, ..BankStatement::default() }, 1..);
    let header = get_element(root, &format!("{}/GrpHdr", path.split('/').next().unwrap_or_default())).ok();
    let message_page =
        header.and_then(|header| read_page(get_element(header, "MsgPgntn").ok()?, find_text(header, &["MsgId"])));
    for report in find_elements(root, path) {
        let account = find_identifier(report, &["Acct/Id/IBAN", "Acct/Id/Othr/Id"]);
        let account_currency = find_text(report, &["Acct/Ccy"]).map(|code| code.chars().take(3).collect());
        let (first_index, mut total) = (statement.items.len(), Some(Amount::ZERO));
        for (entry, number) in find_elements(report, "Ntry").into_iter().zip(&mut numbers) {
            let create_error = |cause| ImportError::Camt(format!("entry {number}: {cause}"));
            let status = find_text(entry, &["Sts", "Sts/Cd", "Sts/Prtry"]);
            let status = status.ok_or_else(|| create_error(describe_missing("Sts")))?;
            let pending_status = ["PDNG", "INFO", "FUTR"].into_iter().find(|code| *code == status);
            if pending_status.is_none() {
                let amount = read_own_amount(entry).filter(|_| status == "BOOK");
                total = total.zip(amount).map(|(total, amount)| Amount::sum_capped([total, amount]));
            }
            for mut transaction in read_entry(entry, pending_status.is_some(), own_name).map_err(create_error)? {
                if status != "BOOK" {
                    transaction.ambiguity = Some("its status is not BOOK".into());
                }
                transaction.currency = transaction.currency.or_else(|| account_currency.clone());
                statement
                    .add_transaction(BankTransaction { account: account.clone(), ..transaction }, pending_status)?;
            }
        }
        let period = read_period(report, &statement.items[first_index..], message_page.as_ref(), total);
        // The sequence of a report or a notification is not that of the statements.
        let sequence_number = find_text(report, &["ElctrncSeqNb"]).filter(|_| layout == BankLayout::Camt053);
        let sequence_number = sequence_number.and_then(|text| text.parse().ok());
        let balance_currency = get_element(report, "Bal/Amt").ok().and_then(|amount| amount.attribute("Ccy"));
        let account = (account, account_currency.or(balance_currency.map(String::from)));
        statement.periods.extend(period.map(|period| {
            let has_stated_start = period.has_stated_start && layout == BankLayout::Camt053;
            Period { account, sequence_number, has_stated_start, ..period }
        }));
    }
    Ok(statement)
}

/// Returns the amount of an entry or a balance.
fn read_own_amount(parent: Node) -> Option<Amount> {
    read_signed_amount(get_element(parent, "Amt").ok()?, read_is_credit(parent).ok()??).ok()
}

fn read_page(pagination: Node, message_id: Option<String>) -> Option<Page> {
    let number = find_text(pagination, &["PgNb"])?.parse::<u32>().ok()?.max(1).into();
    let is_last = matches!(&*find_text(pagination, &["LastPgInd"])?.to_lowercase(), "true" | "1" | "yes");
    (number > 1 || !is_last).then_some(Page { number, is_last, message_id })
}

/// Returns the days, the page and the balances of `report`, whose booked entries are `items` and add up to `total`.
fn read_period(
    report: Node,
    items: &[BankTransaction],
    message_page: Option<&Page>,
    total: Option<Amount>,
) -> Option<Period> {
    let balances = find_elements(report, "Bal");
    let list_balances = |codes: &[&str]| {
        let has_code =
            |balance: &&Node| find_text(**balance, &["Tp/CdOrPrtry/Cd"]).is_some_and(|code| codes.contains(&&*code));
        Vec::from_iter(balances.iter().filter(has_code).copied())
    };
    let (opening, closing) = (list_balances(&["OPBD", "PRCD"]).first().copied(), list_balances(&["CLBD"]).pop());
    let closing_day = closing.and_then(|balance| read_date(balance, &["Dt/Dt", "Dt/DtTm"]).ok()?);
    let (start, end) = (find_period_start(report), read_date(report, &["FrToDt/ToDtTm"]).ok().flatten());
    // A period may end at the midnight that starts the next one.
    let end = closing_day.or(end);
    let days = || items.iter().map(|item| item.booking_date);
    let first_day = days().chain(start).min()?;
    let pagination =
        ["StmtPgntn", "RptPgntn", "NtfctnPgntn"].into_iter().find_map(|path| get_element(report, path).ok());
    let page = pagination.and_then(|pagination| read_page(pagination, None)).or(message_page.cloned());
    Some(Period {
        first_day,
        last_day: days().chain(end).fold(first_day, Date::max),
        has_stated_start: start.is_some(),
        has_stated_end: end.is_some(),
        page,
        opening_balance: opening.and_then(read_own_amount),
        closing_balance: closing.and_then(read_own_amount),
        total,
        ..Period::default()
    })
}

/// Returns the first day of the period of `report`, or the day after its previous closing if that is earlier.
fn find_period_start(report: Node) -> Option<Date> {
    let start = read_date(report, &["FrToDt/FrDtTm"]).ok().flatten();
    let find_balance_day = |balance: Node| {
        let day = read_date(balance, &["Dt/Dt", "Dt/DtTm"]).ok()??;
        match &*find_text(balance, &["Tp/CdOrPrtry/Cd"])? {
            "OPBD" if start.is_none() => Some(day),
            // An opening balance that is dated before the period is the closing one of that day.
            "OPBD" | "PRCD" => day.tomorrow().ok(),
            _ => None,
        }
    };
    start.into_iter().chain(find_elements(report, "Bal").into_iter().filter_map(find_balance_day)).min()
}

/// Returns the transactions of an entry, which has several if the bank booked a batch as one sum.
fn read_entry(entry: Node, is_pending: bool, own_name: &str) -> Result<Vec<BankTransaction>, String> {
    let booking_date = read_date(entry, &["BookgDt/Dt", "BookgDt/DtTm"])?;
    let value_date = read_date(entry, &["ValDt/Dt", "ValDt/DtTm"])?.or(booking_date);
    let value_date = value_date.or(is_pending.then(Default::default)).ok_or_else(|| describe_missing("ValDt"))?;
    let amount_element = get_element(entry, "Amt")?;
    let is_credit = read_is_credit(entry)?.ok_or_else(|| describe_missing("CdtDbtInd"))?;
    let summary = BankTransaction {
        value_date,
        booking_date: booking_date.unwrap_or(value_date),
        amount: read_signed_amount(amount_element, is_credit)?,
        currency: amount_element.attribute("Ccy").map(|code| code.trim().chars().take(3).collect()),
        bank_reference: find_identifier(entry, &["AcctSvcrRef"]),
        is_reversal: is_reversal(entry),
        ..BankTransaction::default()
    };
    let details = find_elements(entry, "NtryDtls/TxDtls");
    let amounts = details.iter().map(|detail| Ok(list_amounts(*detail, &summary)?.first().copied()));
    let amounts = amounts.collect::<Result<Option<Vec<_>>, String>>()?;
    let lacks_details = matches!(amounts.as_deref(), Some([amount]) if is_credit && *amount < summary.amount);
    let Some(amounts) = amounts.filter(|amounts| amounts.len() > 1) else {
        let mut transaction = read_details(&details, &summary, find_text(entry, &["AddtlNtryInf"]), own_name);
        set_charge(&mut transaction, &Vec::from_iter(details.iter().copied().chain([entry])))?;
        let counts = list_texts(entry, &["NtryDtls/Btch/NbOfTxs"]);
        let count = counts.iter().filter_map(|count| count.parse().ok()).fold(0, usize::saturating_add);
        transaction.is_batch |= lacks_details || count > details.len().max(1);
        if lacks_details {
            transaction.ambiguity = Some("its details explain only a part of its amount".into());
        } else if count > details.len().max(1) {
            let cause = format!("it is a batch of {count} transactions, and has the details of {}", details.len());
            transaction.ambiguity = Some(cause);
        }
        return Ok(vec![transaction]);
    };
    let excess = Amount::sum_capped(amounts.iter().copied()) - summary.amount;
    let detail_charges = details.iter().map(|detail| sum_charges(*detail, &summary)).collect::<Result<Vec<_>, _>>()?;
    let (entry_charge, detail_charge) = (sum_charges(entry, &summary)?, Amount::sum_capped(detail_charges));
    if is_credit && ![Amount::ZERO, entry_charge, detail_charge, entry_charge + detail_charge].contains(&excess) {
        return Err(format!("the amounts of its {} transactions do not add up to {}", details.len(), summary.amount));
    }
    let read_transaction = |(index, (detail, amount)): (usize, (Node, Amount))| {
        let position = summary.bank_reference.as_ref().map(|reference| format!("{reference}/{index}"));
        let bank_reference = find_identifier(detail, &["Refs/AcctSvcrRef"]).or(position);
        let other_references = Vec::from_iter(summary.bank_reference.clone());
        let summary = BankTransaction { amount, bank_reference, other_references, ..summary.clone() };
        let mut transaction = read_details(&[detail], &summary, None, own_name);
        if excess == Amount::ZERO {
            set_charge(&mut transaction, &[detail])?;
        }
        Ok(transaction)
    };
    details.into_iter().zip(amounts).enumerate().map(read_transaction).collect()
}

/// Returns `summary` with the parties and texts of `details`. `entry_text` counts if they have no remittance text.
fn read_details(
    details: &[Node],
    summary: &BankTransaction,
    entry_text: Option<String>,
    own_name: &str,
) -> BankTransaction {
    let list_all = |paths: &[&str]| details.iter().flat_map(|detail| list_texts(*detail, paths)).collect::<Vec<_>>();
    let mut texts = list_all(&REMITTANCE_PATHS);
    let additional_texts = Vec::from_iter(list_all(&["AddtlTxInf"]).into_iter().chain(entry_text));
    // A bank may break a number between two lines.
    let other_text = format!("{} {}", list_all(&["RmtInf/Ustrd"]).concat(), additional_texts.join(" "));
    if texts.is_empty() {
        texts = additional_texts;
    }
    texts.extend(list_all(&["Refs/EndToEndId"]).into_iter().filter(|id| normalize_identifier(id).is_some()));
    let is_reversal = summary.is_reversal || details.iter().copied().any(is_reversal);
    // A reversal should keep the roles of the original transaction, but a bank may give it those of its own booking.
    let is_debtor = (summary.amount > Amount::ZERO) != is_reversal;
    let find_name = |detail: &Node| {
        let name = list_party_names(*detail, is_debtor).into_iter().next().unwrap_or_default();
        match is_reversal && is_same_firm(&name, own_name) && !name.is_empty() {
            true => list_party_names(*detail, !is_debtor).into_iter().next().unwrap_or_default(),
            false => name,
        }
    };
    let list_names = |detail: &Node| {
        let roles = [is_debtor].into_iter().chain(is_reversal.then_some(!is_debtor));
        roles.flat_map(|is_debtor| list_party_names(*detail, is_debtor)).collect()
    };
    let mut names: Vec<_> = details.iter().map(find_name).collect();
    names.dedup();
    let detail_reference = details.first().and_then(|detail| find_identifier(*detail, &["Refs/AcctSvcrRef"]));
    let bank_reference = summary.bank_reference.clone().or_else(|| detail_reference.clone());
    let mut other_references: Vec<_> = summary.other_references.iter().cloned().chain(detail_reference).collect();
    other_references.retain(|reference| Some(reference) != bank_reference.as_ref());
    BankTransaction {
        ambiguity: (names.len() > 1).then(|| "it is a batch of several payers without their amounts".into()),
        is_batch: names.len() > 1,
        counterparty: names.join(", "),
        reference: texts.join(", "),
        bank_reference,
        other_references,
        is_reversal,
        other_names: details.first().map(list_names).unwrap_or_default(),
        other_text,
        ..summary.clone()
    }
}

/// Returns the names of the ultimate and the direct debtor of `detail`, or else those of its creditors.
fn list_party_names(detail: Node, is_debtor: bool) -> Vec<String> {
    let roles =
        if is_debtor { ["RltdPties/UltmtDbtr", "RltdPties/Dbtr"] } else { ["RltdPties/UltmtCdtr", "RltdPties/Cdtr"] };
    let parties = roles.iter().flat_map(|role| find_elements(detail, role));
    parties.filter_map(|party| find_text(party, &["Nm", "Pty/Nm"])).collect()
}

fn is_reversal(parent: Node) -> bool {
    matches!(find_text(parent, &["RvslInd"]).as_deref(), Some("true" | "1"))
        || get_element(parent, "RtrInf").is_ok()
        || find_text(parent, &["BkTxCd/Domn/Fmly/SubFmlyCd"]).is_some_and(|code| RETURN_CODES.contains(&code.as_str()))
}

fn find_identifier(parent: Node, paths: &[&str]) -> Option<String> {
    normalize_identifier(&find_text(parent, paths)?)
}

/// Sets the charge of `transaction` from the elements `parents` that describe it. It has none if the payer instructed
/// the booked amount, because the bank then debits its charge separately.
fn set_charge(transaction: &mut BankTransaction, parents: &[Node]) -> Result<(), String> {
    let (mut charge, mut stated_charge) = (Amount::ZERO, Amount::ZERO);
    for parent in parents {
        if read_amounts(*parent, &["AmtDtls/InstdAmt/Amt"], transaction, true)?.contains(&transaction.amount) {
            return Ok(());
        }
        charge = charge.max(read_charge(*parent, transaction)?);
        stated_charge = stated_charge.max(sum_charges(*parent, transaction)?);
    }
    transaction.charge = charge;
    if transaction.amount < Amount::ZERO {
        transaction.debit_charge = stated_charge;
    }
    if charge - stated_charge > MAX_IMPLIED_CHARGE.max(Amount(transaction.amount.0 / 20)) {
        transaction.ambiguity = Some(format!("its details exceed its amount by {charge}, which no charge explains"));
    }
    Ok(())
}

/// Returns what the payer of `transaction` sent beyond its amount, unless the payer has to bear that charge.
fn read_charge(parent: Node, transaction: &BankTransaction) -> Result<Amount, String> {
    let is_borne_by_payer = find_text(parent, &["Chrgs/Br", "Chrgs/Rcrd/Br"]).is_some_and(|bearer| bearer == "DEBT");
    match list_amounts(parent, transaction)?.into_iter().max() {
        _ if is_borne_by_payer || transaction.amount <= Amount::ZERO => Ok(Amount::ZERO),
        Some(sent_amount) if sent_amount > transaction.amount => Ok(sent_amount - transaction.amount),
        _ => sum_charges(parent, transaction),
    }
}

/// Adds up the charges of an entry or of its details that are not only pre-advised. Version 02 has no `Rcrd`.
fn sum_charges(parent: Node, transaction: &BankTransaction) -> Result<Amount, String> {
    let sum_records = |records: Vec<Node>, is_included: bool| {
        let mut amounts = Vec::new();
        for record in records {
            if is_included != matches!(find_text(record, &["ChrgInclInd"]).as_deref(), Some("false" | "0")) {
                amounts.extend(read_amounts(record, &["Amt", "TtlChrgsAndTaxAmt"], transaction, true)?.first());
            }
        }
        Ok::<_, String>(Amount::sum_capped(amounts))
    };
    let records = find_elements(parent, "Chrgs/Rcrd");
    if !records.is_empty() {
        return sum_records(records, true);
    }
    // A bare total also has the charges that the other level lists as not included.
    let other_records = match parent.ancestors().skip(1).find(|node| node.has_tag_name("Ntry")) {
        Some(entry) => find_elements(entry, "Chrgs/Rcrd"),
        None => find_elements(parent, "NtryDtls/TxDtls/Chrgs/Rcrd"),
    };
    Ok((sum_records(find_elements(parent, "Chrgs"), true)? - sum_records(other_records, false)?).max(Amount::ZERO))
}

fn list_amounts(parent: Node, transaction: &BankTransaction) -> Result<Vec<Amount>, String> {
    let is_credit = read_is_credit(parent)?.unwrap_or(transaction.amount > Amount::ZERO);
    read_amounts(parent, &AMOUNT_PATHS, transaction, is_credit)
}

/// Returns the amounts at `paths` that are in the currency of `transaction`.
fn read_amounts(
    parent: Node,
    paths: &[&str],
    transaction: &BankTransaction,
    is_credit: bool,
) -> Result<Vec<Amount>, String> {
    (paths.iter().flat_map(|path| find_elements(parent, path)))
        .filter(|element| element.attribute("Ccy") == transaction.currency.as_deref())
        .map(|element| read_signed_amount(element, is_credit))
        .collect()
}

fn read_is_credit(parent: Node) -> Result<Option<bool>, String> {
    match find_text(parent, &["CdtDbtInd"]).as_deref() {
        None => Ok(None),
        Some("CRDT") => Ok(Some(true)),
        Some("DBIT") => Ok(Some(false)),
        Some(other) => Err(format!("element CdtDbtInd is {other:?}, not CRDT or DBIT")),
    }
}

fn read_signed_amount(element: Node, is_credit: bool) -> Result<Amount, String> {
    match read_amount(element)? {
        amount if amount < Amount::ZERO => Err(format!("amount {amount} is negative; only CdtDbtInd gives the sign")),
        amount => Ok(if is_credit { amount } else { -amount }),
    }
}
