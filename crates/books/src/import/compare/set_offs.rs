//! Finds the part of an invoice's reduction in a file that nothing on the trustline explains.

use std::collections::{BTreeSet, HashMap, HashSet};

use sinbrook_protocol::ledger::DocumentKind;
use sinbrook_protocol::{Amount, Date, Time};

use super::comparison::{Comparison, KnownInvoice};
use super::receipts::get_whole_amount;
use super::trustline::TrustlineRows;
use crate::import::item::{ImportItem, ItemStatus};
use crate::import::notes::Note;
use crate::numbers::get_number_key;
use crate::report::ReportError;
use crate::report::notices::format_number_prefix;
use crate::report::receivables::Reduction;

/// Of more credits that do not name an invoice, a program is taken to have applied all to it or none.
const MAX_UNNAMED_SUM_COUNT: usize = 16;

impl Comparison<'_> {
    /// Sets the difference of each of `invoices`. A file shows only the sum of what has lowered an invoice, so a set-off
    /// explains that sum only if the accounting program can have it. Otherwise it would hide a payment.
    /// The files show the set-offs of `unapplied_date` as applied to no invoice, and the amounts of `receipts`.
    pub(super) fn compute_differences(
        &mut self,
        invoices: &mut [KnownInvoice],
        unapplied_date: Option<Date>,
        receipts: &[ImportItem],
    ) -> Result<(), ReportError> {
        let partial_receipts = receipts.iter().filter(|receipt| get_whole_amount(receipt) > receipt.amount);
        let mut unapplied_parts: HashMap<_, _> =
            partial_receipts.map(|receipt| (get_whole_amount(receipt), receipt.amount)).collect();
        // An invoice that the file shows in full proves that the program lacks the set-offs of that day.
        let unreduced = invoices
            .iter()
            .filter(|KnownInvoice { row, saved, .. }| row.item.total.is_some() && row.item.amount == saved.amount);
        let unbooked_date =
            unreduced.flat_map(list_set_offs).map(|set_off| set_off.booked_at.get_date()).chain(unapplied_date).min();
        let may_be_booked = |Reduction { source, booked_at, .. }: &&Reduction| {
            source.is_some()
                || (self.is_exported(*booked_at) && unbooked_date.is_none_or(|date| booked_at.get_date() < date))
        };
        let mut warnings = Vec::new();
        for invoice in invoices {
            let (item, saved) = (&invoice.row.item, &invoice.saved);
            let open_amount =
                if item.status == ItemStatus::Open { item.amount.min(saved.amount) } else { Amount::ZERO };
            invoice.difference = (saved.remainder - open_amount).max(Amount::ZERO);
            let is_part = |amount: &Amount| (Amount(1)..saved.amount).contains(amount);
            let lower_total = item.total.filter(|total| is_part(total) && !item.is_cancelled);
            invoice.cause = lower_total.map(|total| format!("the file lowers its amount to {total} without a cause"));
            let bookable: Vec<_> = invoice.reductions.iter().filter(may_be_booked).collect();
            let is_partly_paid = item.settlement.is_some() && is_part(&open_amount) && saved.remainder < saved.amount;
            if is_partly_paid && (saved.remainder < open_amount || bookable.len() < invoice.reductions.len()) {
                let (mut named, mut unnamed, mut set_offs) = (Vec::new(), Vec::new(), Vec::new());
                for reduction in bookable {
                    match &reduction.source {
                        None => &mut set_offs,
                        Some((kind, number))
                            if self.list_named_invoices(*kind, number)?.contains(&reduction.invoice) =>
                        {
                            &mut named
                        }
                        Some(_) => &mut unnamed,
                    }
                    .push(reduction);
                }
                let mut credit_sums = list_credit_sums(&named, &unnamed);
                // The program may have applied only a part of a payment that the node has applied here in full.
                let payments = named.iter().filter(|credit| matches!(credit.source, Some((DocumentKind::Payment, _))));
                let unapplied_amount: Amount =
                    payments.filter_map(|payment| unapplied_parts.remove(&payment.amount)).sum();
                if unapplied_amount > Amount::ZERO {
                    let lower_sums = credit_sums.iter().map(|sum| *sum - unapplied_amount);
                    credit_sums = lower_sums.filter(|sum| *sum > Amount::ZERO).chain([Amount::ZERO]).collect();
                }
                invoice.unbooked_amount = get_unexplained_amount(saved.amount - open_amount, &credit_sums, &set_offs);
                if saved.remainder > Amount::ZERO {
                    invoice.difference = invoice.unbooked_amount;
                    invoice.cause =
                        Some(if list_set_offs(invoice).all(|set_off| self.is_exported(set_off.booked_at)) {
                            "the file has a reduction that equals no booked set-off, payment or credit note".into()
                        } else {
                            "its reduction in the file may be a payment, because a set-off of it was never exported \
                     (if that is booked, set --set-offs-booked and --release)"
                                .into()
                        });
                }
            }
            let unexported = list_set_offs(invoice).filter(|set_off| !self.is_exported(set_off.booked_at));
            let surplus = (open_amount + invoice.difference - saved.remainder).max(Amount::ZERO)
                - unexported.map(|set_off| set_off.amount).sum();
            invoice.surplus = surplus.max(Amount::ZERO);
            let excess = (invoice.difference - saved.remainder).max(Amount::ZERO);
            invoice.difference -= excess;
            invoice.overtaken_amount =
                if invoice.is_stated { (-surplus).max(Amount::ZERO) + excess } else { Amount::ZERO };
            let set_off_amount: Amount = list_set_offs(invoice).map(|set_off| set_off.amount).sum();
            if item.is_cancelled
                && saved.sequence.is_some()
                && set_off_amount > Amount::ZERO
                && saved.remainder + saved.credited_amount < saved.amount
            {
                warnings.push(format!(
                    "invoice {:?} is cancelled, but {set_off_amount} of it was set off; {:?} gets that back only by a credit note",
                    saved.number,
                    self.account.get_peer_name()
                ));
            }
        }
        self.findings.warnings.extend(warnings);
        Ok(())
    }

    /// Skips the `rows` that are set-off notices of this trustline, which the node has deducted already. Returns the first
    /// day whose notice the files show as unapplied.
    pub(super) fn remove_notices(&mut self, rows: &mut TrustlineRows) -> Result<Option<Date>, ReportError> {
        let (prefix, mut ordinals) = (get_number_key(&format_number_prefix(self.account.id)) + " ", Vec::new());
        let parse_ordinal = |item: &ImportItem| {
            let key = get_number_key(&item.number);
            Some(key.strip_prefix(&prefix)?.split(' ').next().and_then(|ordinal| ordinal.parse::<u32>().ok()))
        };
        let find_key = |item: &ImportItem| Some((parse_ordinal(item)??, get_whole_amount(item)));
        let items = rows.payments.iter().chain(rows.items.iter().map(|row| &row.item));
        let (listed_amounts, mut sums): (BTreeSet<_>, HashMap<_, _>) =
            (items.clone().filter_map(find_key).collect(), HashMap::new());
        for (ordinal, amount) in items.filter_map(find_key) {
            let sum = sums.entry(ordinal).or_default();
            *sum = Amount::sum_capped([*sum, amount]);
        }
        // A file with open amounts may show only what is left of a notice.
        let transaction_amounts: HashSet<_> =
            rows.payments.iter().filter(|payment| !payment.has_open_amount).filter_map(find_key).collect();
        // A customer may quote a notice. That receipt exceeds it, or has another amount than the rows of the notice itself,
        // which an earlier file may have had.
        let mut receipt_amounts = HashSet::new();
        for &(ordinal, amount) in &listed_amounts {
            let notice_amount = self.firm.receivables.find_notice_amount(self.account.link, ordinal)?;
            let Some(total) = notice_amount else { continue };
            let note = Note::BookedNotice(ordinal, total);
            if amount == total || sums[&ordinal] == total {
                self.account.plan_note(&note, &mut self.findings.submissions)?;
            } else if amount > total
                || listed_amounts.contains(&(ordinal, total))
                || (transaction_amounts.contains(&(ordinal, amount)) && self.account.has_note(&note)?)
            {
                receipt_amounts.insert((ordinal, amount));
            }
        }
        let mut is_notice = |item: &ImportItem| {
            let Some(ordinal) = parse_ordinal(item) else { return false };
            ordinals.extend(ordinal.filter(|_| item.has_open_amount && item.amount > Amount::ZERO));
            true
        };
        let is_receipt = |payment: &ImportItem| find_key(payment).is_some_and(|key| receipt_amounts.contains(&key));
        rows.payments.retain(|payment| is_receipt(payment) || !is_notice(payment));
        for row in rows.items.extract_if(.., |row| is_notice(&row.item)) {
            row.item.status = ItemStatus::Closed("it is a set-off that the node has made".into());
        }
        let find_date = |ordinal| self.firm.receivables.find_notice_date(self.account.link, ordinal);
        Ok(ordinals.into_iter().min().map(find_date).transpose()?.flatten())
    }

    /// Returns whether the accounting program can have the set-offs of `time`.
    pub(super) fn is_exported(&self, time: Time) -> bool {
        let times = self.firm.view.export_times.get(&self.account.id);
        self.options.set_offs_booked || times.is_some_and(|times| times.contains(time))
    }
}

fn list_set_offs<'a>(invoice: &'a KnownInvoice) -> impl Iterator<Item = &'a Reduction> + use<'a> {
    invoice.reductions.iter().filter(|reduction| reduction.source.is_none())
}

/// Returns the sums of credits that an accounting program may have applied to an invoice. It may lag behind with those
/// that are `named`, and apply the `unnamed` ones elsewhere, whatever their order on the node.
fn list_credit_sums(named: &[&Reduction], unnamed: &[&Reduction]) -> Vec<Amount> {
    let (named_sums, mut unnamed_sums) = (list_prefix_sums(named.chunks(1)), list_prefix_sums(unnamed.chunks(1)));
    if unnamed_sums.len() > MAX_UNNAMED_SUM_COUNT {
        unnamed_sums.drain(1..unnamed_sums.len() - 1);
    }
    unnamed_sums.into_iter().flat_map(|unnamed_sum| named_sums.iter().map(move |sum| *sum + unnamed_sum)).collect()
}

/// Returns the part of `booked_amount` that one of `credit_sums` and the `set_offs` do not explain.
///
/// An accounting program lags behind the node, so it has the first few set-offs. If no such
/// sum is exact, it is taken to have whole days, as the notices do: among hundreds of set-offs some sum is always near.
fn get_unexplained_amount(booked_amount: Amount, credit_sums: &[Amount], set_offs: &[&Reduction]) -> Amount {
    let find_least_gap = |set_off_sums: Vec<Amount>| {
        let gaps = credit_sums.iter().filter(|sum| **sum <= booked_amount).map(|credit_sum| {
            let rest = booked_amount - *credit_sum;
            rest - set_off_sums[set_off_sums.partition_point(|sum| *sum <= rest) - 1]
        });
        gaps.min().unwrap_or_default()
    };
    match find_least_gap(list_prefix_sums(set_offs.chunks(1))) {
        Amount::ZERO => Amount::ZERO,
        _ => find_least_gap(list_prefix_sums(
            set_offs.chunk_by(|first, second| first.booked_at.get_date() == second.booked_at.get_date()),
        )),
    }
}

/// Returns zero, and the running total after each of `groups`.
fn list_prefix_sums<'a>(groups: impl Iterator<Item = &'a [&'a Reduction]>) -> Vec<Amount> {
    let totals = groups.scan(Amount::ZERO, |total, group| {
        *total += group.iter().map(|reduction| reduction.amount).sum();
        Some(*total)
    });
    std::iter::once(Amount::ZERO).chain(totals).collect()
}
