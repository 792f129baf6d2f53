//! Reads ISO 20022 camt.053 statements, from version 02 on.

use roxmltree::Node;
use sinbrook_protocol::Amount;

use super::{BankLayout, BankStatement, BankTransaction};
use crate::import::ImportError;
use crate::import::xml::{
    describe_missing, find_elements, find_text, get_element, list_texts, parse_document, read_amount, read_date,
};

const REFERENCE_PATHS: [&str; 5] = [
    "RmtInf/Strd/RfrdDocInf/Nb",
    "RmtInf/Strd/CdtrRefInf/Ref",
    "RmtInf/Ustrd",
    "RmtInf/Strd/AddtlRmtInf",
    "Refs/EndToEndId",
];
/// What SEPA puts in place of an `EndToEndId` that the payer did not give.
const MISSING_REFERENCE: &str = "NOTPROVIDED";

pub(super) fn parse_camt(text: &str) -> Result<BankStatement, ImportError> {
    let document = parse_document(text).map_err(ImportError::Camt)?;
    let root = document.root_element();
    let statements = find_elements(root, "BkToCstmrStmt/Stmt");
    if statements.is_empty() {
        return Err(ImportError::Camt(format!("{:?} has no element BkToCstmrStmt/Stmt", root.tag_name())));
    }
    let mut statement = BankStatement::new(BankLayout::Camt053);
    for (entry, number) in statements.into_iter().flat_map(|parent| find_elements(parent, "Ntry")).zip(1..) {
        add_entry(&mut statement, entry).map_err(|cause| ImportError::Camt(format!("entry {number}: {cause}")))?;
        statement.check_size()?;
    }
    Ok(statement)
}

/// Adds the transactions of an entry, which has several if the bank booked a batch as one sum.
fn add_entry(statement: &mut BankStatement, entry: Node) -> Result<(), String> {
    let status = find_text(entry, &["Sts", "Sts/Cd", "Sts/Prtry"]).ok_or_else(|| describe_missing("Sts"))?;
    let pending_status = Some(status.as_str()).filter(|status| *status != "BOOK");
    let value_date = read_date(entry, &["ValDt/Dt", "ValDt/DtTm", "BookgDt/Dt", "BookgDt/DtTm"])?;
    let amount_element = get_element(entry, "Amt")?;
    let is_credit = read_is_credit(entry)?.ok_or_else(|| describe_missing("CdtDbtInd"))?;
    let summary = BankTransaction {
        row: None,
        value_date: value_date
            .or(pending_status.map(|_| Default::default()))
            .ok_or_else(|| describe_missing("ValDt"))?,
        amount: read_signed_amount(amount_element, is_credit)?,
        currency: amount_element.attribute("Ccy").map(|code| code.trim().to_uppercase()),
        counterparty: String::new(),
        reference: find_text(entry, &["AddtlNtryInf"]).unwrap_or_default(),
        is_reversal: matches!(find_text(entry, &["RvslInd"]).as_deref(), Some("true" | "1")),
    };
    let details = find_elements(entry, "NtryDtls/TxDtls");
    // A single transaction's own amount may be before charges or in another currency. The entry has what arrived.
    let amounts = if details.len() == 1 { Some(vec![summary.amount]) } else { split_batch(&details, &summary)? };
    let Some(amounts) = amounts else {
        statement.add_transaction(summary, pending_status);
        return Ok(());
    };
    let fallback_reference = if details.len() == 1 { summary.reference.as_str() } else { "" };
    for (detail, amount) in details.into_iter().zip(amounts) {
        let mut references = list_texts(detail, &REFERENCE_PATHS);
        references.retain(|reference| reference != MISSING_REFERENCE);
        let transaction = BankTransaction {
            amount,
            currency: summary.currency.clone(),
            counterparty: read_counterparty(detail, amount, summary.is_reversal),
            reference: if references.is_empty() { fallback_reference.into() } else { references.join(", ") },
            is_reversal: summary.is_reversal || get_element(detail, "RtrInf").is_ok(),
            ..summary
        };
        statement.add_transaction(transaction, pending_status);
    }
    Ok(())
}

/// Returns the amount of each of `details`, if they are in the currency of `summary` and add up to it.
fn split_batch(details: &[Node], summary: &BankTransaction) -> Result<Option<Vec<Amount>>, String> {
    if details.is_empty() {
        return Ok(None);
    }
    let read_detail = |detail: &Node| {
        let mut elements = ["Amt", "AmtDtls/TxAmt/Amt", "AmtDtls/CntrValAmt/Amt", "AmtDtls/InstdAmt/Amt"]
            .into_iter()
            .flat_map(|path| find_elements(*detail, path));
        let element = elements.find(|element| element.attribute("Ccy") == summary.currency.as_deref());
        let is_credit = read_is_credit(*detail)?.unwrap_or(summary.amount > Amount::ZERO);
        element.map(|element| read_signed_amount(element, is_credit)).transpose()
    };
    let amounts: Option<Vec<_>> = details.iter().map(read_detail).collect::<Result<_, String>>()?;
    let sum_amounts = |amounts: &[Amount]| amounts.iter().map(|amount| i128::from(amount.0)).sum::<i128>();
    match amounts.filter(|amounts| sum_amounts(amounts) == summary.amount.0.into()) {
        None if summary.amount > Amount::ZERO => {
            Err(format!("the amounts of its {} transactions do not add up to {}", details.len(), summary.amount))
        }
        amounts => Ok(amounts),
    }
}

/// Returns the payer of a credit or the payee of a debit. A reversal keeps the roles of the original transaction.
fn read_counterparty(detail: Node, amount: Amount, is_reversal: bool) -> String {
    let is_reversal = is_reversal || get_element(detail, "RtrInf").is_ok();
    let roles = if (amount > Amount::ZERO) != is_reversal { ["UltmtDbtr", "Dbtr"] } else { ["UltmtCdtr", "Cdtr"] };
    let mut parties = roles.into_iter().flat_map(|role| find_elements(detail, &format!("RltdPties/{role}")));
    parties.find_map(|party| find_text(party, &["Nm", "Pty/Nm"])).unwrap_or_default()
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
