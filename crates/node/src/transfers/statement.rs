//! Imports a bank statement: each row is a known transfer, another view of one, or a new one.

use std::collections::{BTreeMap, HashMap, HashSet};

use serde::Serialize;
use sinbrook_books::import::bank::{Attribution, BankLayout, BankStatement, BankTransaction, attribute_transactions};
use sinbrook_books::import::{ColumnLayout, ImportState, RowOutcome, SkippedItem};
use sinbrook_books::report::ReportError;
use sinbrook_books::table::normalize_keyword;
use sinbrook_protocol::{Amount, LinkId};
use utoipa::ToSchema;

use super::booking::book_credit;
use super::context::RowContext;
use super::holds::HeldAmount;
use super::identification::identify_transfers;
use super::lost_credits::LostCreditIndex;
use super::record::{Counterpart, NO_TRUSTLINE, StatementRow, Transfer, TransferState, describe_content, hash_text};
use super::register::{Planner, Register, get_document_kind};
use super::returns::{
    UNPAIRED_REFUND_MESSAGE, UNPAIRED_RETURN_MESSAGE, add_cancelled_credits, attribute_returns, find_open_rest,
    may_refund_credit, names_payable, open_changed_status,
};
use super::unassigned::{UnassignedCredits, expire_debits, store_unassigned_row};

const OUTGOING_MESSAGE: &str = "it is no incoming payment";
const OWN_RETURN_MESSAGE: &str = "it returns a payment of this firm";

/// A transaction that concerns a trustline, with its result.
#[derive(Serialize, ToSchema)]
pub struct MatchedTransaction {
    /// If it concerns several trustlines, its `amount` is this one's share.
    #[serde(flatten)]
    transaction: BankTransaction,
    #[serde(flatten)]
    pub outcome: RowOutcome,
    /// The id of its transfer.
    transfer: String,
    /// The number of its payment on the trustline.
    number: Option<String>,
    /// While it is open, the number by which a later import recognizes a payment as its own.
    suggested_number: Option<String>,
    /// While it is open and in this firm's currency, what a payment can record of it.
    #[schema(value_type = Option<String>)]
    open_amount: Option<Amount>,
    /// The other party is the peer.
    is_from_peer: bool,
    /// The announcement that it confirms or refers to.
    announcement: Option<String>,
    /// The invoices that it pays. If it is unmatched, those that it may pay, which are held up to its amount.
    invoices: Vec<String>,
    /// The invoices that its text names. Any others are a guess, which its payment should not name.
    named_invoices: Vec<String>,
}

/// The result of importing a bank statement, or its preview.
#[derive(Serialize, ToSchema)]
pub struct BankReport {
    layout: BankLayout,
    /// The transactions that concern a trustline, in the order of the file, once for each such trustline.
    pub items: Vec<MatchedTransaction>,
    /// Outgoing payments, other payers, pending transactions and the like.
    skipped: Vec<SkippedItem>,
    #[serde(flatten)]
    column_layout: ColumnLayout,
}

/// A row of the file on one trustline.
pub(super) struct RowPart {
    /// The index of the row among the file's transactions.
    row_index: usize,
    /// The index of its transfer in the register.
    pub transfer_index: usize,
    attribution: Option<Attribution>,
    outcome: RowOutcome,
}

/// The rows of one trustline: the index in the file, the stored or a new transfer, and what the text names today.
type TrustlineRows = Vec<(usize, Transfer, Option<Attribution>)>;

/// Records the transfers of `statement`, and plans their payments and holds.
pub fn import_statement(planner: &mut Planner, mut statement: BankStatement) -> Result<BankReport, ReportError> {
    add_cancelled_credits(planner, &mut statement)?;
    let content_hashes: Vec<_> = statement.items.iter().map(|item| hash_text(&describe_content(item))).collect();
    let (rows_by_link, mut skipped) = group_rows(planner, &statement, &content_hashes)?;
    let (file_contents, mut items) = (HashSet::from_iter(content_hashes.iter().map(String::as_str)), Vec::new());
    for (link, rows) in rows_by_link {
        let mut register = Register::load(planner, link)?;
        let mut parts = add_rows(&mut register, rows)?;
        let mut indexes: Vec<_> = parts.iter_mut().map(|part| &mut part.transfer_index).collect();
        // A credit that names no known invoice fits any payment, so it must not take that of a credit which names one.
        indexes.sort_by_key(|index| {
            let transfer = &register.get_transfers()[**index];
            transfer.is_credit() && transfer.invoices.is_empty()
        });
        identify_transfers(&mut register, indexes, &file_contents)?;
        for part in &mut parts {
            part.transfer_index =
                open_changed_status(&mut register, part.transfer_index, &statement.items[part.row_index])?;
            part.transfer_index = find_open_rest(&mut register, part.transfer_index)?;
        }
        book_credits(&mut register, &mut parts)?;
        let held_amounts = register.save_changes()?;
        for part in parts {
            let (transaction, transfer) =
                (&statement.items[part.row_index], &register.get_transfers()[part.transfer_index]);
            if matches!(transfer.state, TransferState::Dismissed | TransferState::Outgoing) {
                skipped.push(transaction.to_skipped(&transfer.message));
            } else {
                let held_amount = held_amounts.get(&transfer.id).copied().unwrap_or_default();
                items.push((part.row_index, describe_row(&register, transaction, transfer, part, held_amount)?));
            }
        }
    }
    items.sort_by_key(|(row_index, _)| *row_index);
    skipped.extend(statement.skipped);
    skipped.sort_by_key(|item| item.row);
    let items = items.into_iter().map(|(_, item)| item).collect();
    Ok(BankReport { layout: statement.layout, items, skipped, column_layout: statement.column_layout })
}

/// Returns the rows of each trustline, and those that concern none.
fn group_rows(
    planner: &mut Planner,
    statement: &BankStatement,
    content_hashes: &[String],
) -> Result<(BTreeMap<LinkId, TrustlineRows>, Vec<SkippedItem>), ReportError> {
    let header: String = statement.column_layout.columns.iter().map(|column| normalize_keyword(&column.name)).collect();
    let source =
        if statement.layout == BankLayout::Csv { hash_text(&header) } else { format!("{:?}", statement.layout) };
    let (file, mut attributions) =
        (hash_text(&content_hashes.concat()), attribute_transactions(planner.firm, &statement.items)?);
    let are_vague = attribute_returns(planner, &statement.items, &mut attributions)?;
    let (contexts, mut has_unassigned_credit) = (RowContext::list_contexts(&statement.items), false);
    let (mut rows_by_link, mut skipped, mut counts) = (BTreeMap::<_, TrustlineRows>::new(), Vec::new(), HashMap::new());
    let lost_credits = LostCreditIndex::load(planner)?;
    for ((row_index, transaction), mut attributions) in statement.items.iter().enumerate().zip(attributions) {
        let (ordinal, context) = (counts.entry(&content_hashes[row_index]).or_insert(0), contexts[row_index]);
        let mut lookalike = None;
        let (key, stored) = loop {
            *ordinal += 1;
            let key = format!("{} {ordinal}", content_hashes[row_index]);
            let stored = planner.store.find_by_row(&key)?;
            let is_other_row = |row: &StatementRow| {
                row.key == key
                    && row.source == source
                    && row.context.zip(context).is_some_and(RowContext::is_contradiction)
            };
            match stored.iter().find(|transfer| transfer.rows.iter().any(is_other_row)) {
                Some(transfer) => {
                    lookalike = Some((Counterpart::Transfer(transfer.id.clone()), transfer.format_label()))
                }
                None => break (key, stored),
            }
        };
        let build_row = || StatementRow {
            key: key.clone(),
            source: source.clone(),
            file: file.clone(),
            context,
            transaction: transaction.clone(),
        };
        let mut is_known = false;
        for transfer in stored {
            let Some(link) = planner.firm.find_link(transfer.trustline_id) else { continue };
            let mut attribution = attributions.iter().find(|(other, _)| *other == link).map(|(_, part)| part.clone());
            // A known debit gets no further listings, so it keeps its share.
            if let Some(part) = attribution.as_mut().filter(|_| !transfer.is_credit()) {
                part.amount = transfer.amount.abs();
            }
            if attribution.is_none()
                && !attributions.is_empty()
                && transfer.is_unpaired()
                && transfer.invoices.is_empty()
                && transfer.parts.is_empty()
            {
                // An account code or an invoice that was added since shows that it belongs to another trustline.
                planner.store.write_transfer(&Transfer { rows: Vec::new(), ..transfer })?;
                rows_by_link.entry(link).or_default();
            } else {
                is_known = true;
                rows_by_link.entry(link).or_default().push((row_index, transfer, attribution));
            }
        }
        attributions.retain(|_| !is_known);
        // The text of a lost credit may no longer lead to its trustline, as once its invoice is paid.
        let lost_link = lost_credits.find_link(&key).filter(|_| attributions.is_empty() && !is_known);
        if attributions.is_empty() && !is_known && lost_link.is_none() {
            skipped.push(transaction.to_skipped(match (transaction.amount > Amount::ZERO, transaction.is_reversal) {
                (true, true) => OWN_RETURN_MESSAGE,
                (true, false) => "its payer has no trustline",
                (false, true) => "it returns no known credit, and is listed once one fits it",
                (false, false) => OUTGOING_MESSAGE,
            }));
        }
        if !is_known {
            has_unassigned_credit |= store_unassigned_row(planner, build_row(), &attributions)?;
        }
        if are_vague[row_index] && !is_known {
            let transfer = Transfer::new(NO_TRUSTLINE, build_row());
            planner.store.write_transfer(&Transfer { state: TransferState::Outgoing, ..transfer })?;
        }
        let amount = transaction.amount + transaction.charge;
        attributions.extend(lost_link.map(|link| (link, Attribution { amount, ..Attribution::default() })));
        for (link, attribution) in attributions {
            let mut transfer = Transfer::new(planner.firm.get_trustline_id(link), build_row());
            if let Some((counterpart, label)) = lookalike.clone() {
                transfer.set_duplicate(counterpart, &format!("{label}, which an earlier file lists among other rows"));
            }
            rows_by_link.entry(link).or_default().push((row_index, transfer, Some(attribution)));
        }
    }
    expire_debits(planner.store, planner.firm.view.today)?;
    if has_unassigned_credit {
        planner.unassigned_credits = Some(UnassignedCredits::load(planner.store, planner.firm.view.today)?);
    }
    Ok((rows_by_link, skipped))
}

/// Adds the transfers of `rows` to `register`, oldest first, and notes in each open one what its text names.
pub(super) fn add_rows(register: &mut Register, mut rows: TrustlineRows) -> Result<Vec<RowPart>, ReportError> {
    rows.sort_by_key(|(_, transfer, _)| transfer.get_transaction().value_date);
    let mut parts = Vec::new();
    for (row_index, transfer, attribution) in rows {
        let (transfer_index, mut outcome) = (register.add_transfer(transfer), register.account.build_outcome());
        let transfer = &register.get_transfers()[transfer_index];
        if let (Some(attribution), TransferState::Open) = (&attribution, transfer.state) {
            let (transaction, is_only_row) = (transfer.get_transaction(), transfer.rows.len() == 1);
            let is_marked = transfer.rows.iter().any(|row| row.transaction.is_reversal);
            let is_outgoing = !transfer.is_credit() && !is_marked && transfer.is_unpaired();
            let may_be_own_return =
                transfer.is_credit() && is_marked && attribution.invoices.is_empty() && transfer.parts.is_empty();
            // Both firms may have used one number.
            let is_named_refund = is_outgoing && transaction.is_refund() && !attribution.invoices.is_empty();
            let is_own_payment = (is_outgoing || may_be_own_return)
                && !is_named_refund
                && names_payable(&register.account, &transaction.reference)?;
            let is_refund = is_outgoing && !is_own_payment && may_refund_credit(register, transaction, attribution)?;
            let mut amount = if transfer.is_credit() { attribution.amount } else { -attribution.amount };
            if let (Err(error), true) =
                (register.planner.firm.check_currency(transaction.currency.as_deref()), transfer.is_credit())
            {
                amount = register.sum_invoices(&attribution.invoices)?.total;
                outcome.error = Some(error);
            }
            let mut invoices = attribution.invoices.clone();
            if transfer.is_credit() {
                register.account.add_restoring_invoices(&mut invoices)?;
            }
            let transfer = register.change_transfer(transfer_index);
            transfer.is_from_peer = attribution.is_from_peer;
            // Another row of it may have a charge or an invoice that this one lacks.
            if is_only_row && transfer.parts.is_empty() {
                transfer.amount = amount;
            }
            if is_only_row || !attribution.invoices.is_empty() {
                transfer.invoices = invoices;
            }
            if is_refund {
                transfer.message = UNPAIRED_REFUND_MESSAGE.into();
            } else if is_outgoing {
                transfer.set_state(TransferState::Outgoing, OUTGOING_MESSAGE);
            } else if !transfer.is_credit() && transfer.is_unpaired() {
                transfer.message = UNPAIRED_RETURN_MESSAGE.into();
            }
            if is_own_payment {
                if may_be_own_return {
                    transfer.message = OWN_RETURN_MESSAGE.into();
                }
                register.merge_transfer(transfer_index, None);
            }
        }
        if !register.get_transfers()[transfer_index].rows.is_empty() {
            register.verify_documents(transfer_index)?;
        }
        parts.push(RowPart { row_index, transfer_index, attribution, outcome });
    }
    Ok(parts)
}

/// Books the credits that prove what they pay.
fn book_credits(register: &mut Register, parts: &mut [RowPart]) -> Result<(), ReportError> {
    let staleness = register.planner.firm.check_caught_up(register.account.link).err();
    for RowPart { transfer_index: index, attribution, outcome, .. } in &mut *parts {
        let transfer = &register.get_transfers()[*index];
        let Some(attribution) = attribution.as_ref().filter(|_| transfer.is_credit() && transfer.is_unpaired()) else {
            continue;
        };
        let currency = transfer.get_transaction().currency.as_deref();
        outcome.error =
            register.planner.firm.check_currency(currency).err().or(outcome.error.take()).or_else(|| staleness.clone());
        if let Some(error) = &outcome.error {
            register.change_transfer(*index).message.clone_from(&error.message);
        } else if let Some((submission_index, message)) = book_credit(register, *index, attribution)? {
            (outcome.submission_index, outcome.message) = (Some(submission_index), message);
        }
    }
    Ok(())
}

fn describe_row(
    register: &Register,
    transaction: &BankTransaction,
    transfer: &Transfer,
    RowPart { mut outcome, attribution, .. }: RowPart,
    (held_amount, hold_index): HeldAmount,
) -> Result<MatchedTransaction, ReportError> {
    let (mut announcement, mut invoices) = (transfer.announcement.clone(), transfer.list_invoices().cloned().collect());
    if let Some(number) = &transfer.document {
        (outcome.state, outcome.error) = (register.account.get_state(get_document_kind(transfer), number), None);
        if let Some(document) = register.account.find_document(get_document_kind(transfer), number)? {
            (announcement, invoices) =
                (document.get_announcement().map(Into::into), document.get_named_invoices().to_vec());
        }
    } else {
        outcome.state = if outcome.error.is_some() { ImportState::Refused } else { ImportState::Unmatched };
        outcome.submission_index = outcome.submission_index.or(hold_index.filter(|_| outcome.error.is_none()));
        let holding = (held_amount > Amount::ZERO).then(|| format!("; {held_amount} is held until it is resolved"));
        // This file may be the older one, or may only lack the heading, so it does not end the ambiguity.
        let (origin, advice) = match (&transaction.ambiguity, &transfer.get_transaction().ambiguity) {
            (None, Some(cause)) if *cause == transfer.message => {
                ("in an earlier file, ", "; this file shows it as booked, so record it if this is the later one")
            }
            _ => ("", ""),
        };
        outcome.message = Some(format!("{origin}{}{advice}{}", transfer.message, holding.unwrap_or_default()));
    }
    let (mut transaction, number) = (transaction.clone(), transfer.document.clone());
    if !transfer.is_credit() {
        transaction.amount = -transaction.amount.abs();
    } else if let Some(share) = attribution.map(|part| part.amount).filter(|share| *share < transaction.amount) {
        (transaction.amount, transaction.charge) = (share, Amount::ZERO);
    }
    let open_amount = (number.is_none() && !transfer.is_foreign).then(|| transfer.get_open_amount());
    let (suggested_number, is_from_peer) = (number.is_none().then(|| transfer.format_number()), transfer.is_from_peer);
    Ok(MatchedTransaction {
        transaction,
        outcome,
        suggested_number,
        open_amount,
        is_from_peer,
        transfer: transfer.id.clone(),
        number,
        announcement,
        invoices,
        named_invoices: transfer.invoices.clone(),
    })
}
