//! Whether two records are the same money. Only evidence makes them the same, and any doubt goes to the owner.

use std::cell::OnceCell;
use std::collections::HashSet;

use jiff::civil::Date;
use serde::{Deserialize, Serialize};
use sinbrook_books::import::IMPORT_NUMBER_PREFIX;
use sinbrook_books::import::bank::{list_invoice_keys as list_text_keys, list_number_keys, names_other_invoice};
use sinbrook_books::numbers::get_number_key;
use sinbrook_books::table::normalize_keyword;
use sinbrook_protocol::Amount;
use sinbrook_protocol::ledger::{Document, MAX_NAMED_INVOICES};

use super::record::{BANK_NUMBER_PREFIX, Transfer};
use super::rows::get_day_distance;

/// The most days between the dates that two statements give one transfer.
pub(super) const MAX_BANK_DELAY_DAYS: i64 = 5;
/// The most days between the arrival of money and the date of a typed payment that records it.
pub(super) const MAX_TYPING_DELAY_DAYS: i64 = 45;

/// The result of a comparison.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Similarity {
    Different,
    Possible,
    Same,
}
use Similarity::{Different, Possible, Same};

/// The sums of some invoices.
#[derive(Clone, Copy, Debug)]
pub(super) struct InvoiceSums {
    pub open_amount: Amount,
    pub total: Amount,
}

/// A payment of the log or the outbox, or a typed one.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Payment {
    pub number: String,
    pub amount: Amount,
    pub invoices: Vec<String>,
    /// The further invoices that its entry lists, because its transfers have held them. No comparison uses them.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub presumed_invoices: Vec<String>,
    pub announcement: Option<String>,
    /// The value date, or else the day on which it was recorded.
    pub date: Date,
    pub has_value_date: bool,
    /// It was typed before the trustline had caught up.
    pub is_unverified: bool,
    /// The part of `amount` that records known transfers.
    #[serde(skip)]
    pub claimed_amount: Amount,
    /// The account lacks it, but may get it with the catch-up.
    #[serde(skip)]
    pub is_missing: bool,
    /// The date of a debit that may have returned it, and whether the owner has confirmed that.
    #[serde(skip)]
    pub return_date: Option<(Date, bool)>,
    /// The number keys of `invoices`, once it is a recorded payment. Each typed payment of a batch needs them.
    #[serde(skip)]
    pub invoice_keys: OnceCell<Vec<String>>,
    /// The total of `invoices`, once a typed payment has needed it.
    #[serde(skip)]
    pub invoice_total: OnceCell<Amount>,
}

impl Payment {
    pub fn from_document(document: &Document, date: Date) -> Self {
        Self {
            number: document.number.clone(),
            amount: document.get_amount().unwrap_or_default(),
            invoices: document.get_named_invoices().to_vec(),
            announcement: document.get_announcement().map(Into::into),
            date,
            has_value_date: document.get_date().is_some(),
            ..Self::default()
        }
    }

    /// Returns the payment of `amount` for `invoices` that has the number and the date of `transfer`.
    pub fn from_transfer(transfer: &Transfer, amount: Amount, invoices: &[String]) -> Self {
        Self {
            number: transfer.format_number(),
            amount,
            invoices: invoices.iter().take(MAX_NAMED_INVOICES).cloned().collect(),
            date: transfer.get_transaction().value_date,
            has_value_date: true,
            ..Self::default()
        }
    }

    /// Returns it without the part that records known transfers, unless that is all of it.
    pub fn to_unclaimed(&self) -> Option<Self> {
        (self.amount > self.claimed_amount).then(|| Self { amount: self.amount - self.claimed_amount, ..self.clone() })
    }

    /// Returns its description in a message.
    pub fn format_label(&self) -> String {
        let Self { number, amount, date, .. } = self;
        match self.get_deducted_invoice() {
            Some(invoice) => {
                format!("the {amount} that was deducted from invoice {invoice:?} before its import, up to {date}")
            }
            None => format!("payment {number:?} of {amount} on {date}"),
        }
    }

    pub fn is_from_statement(&self) -> bool {
        self.has_value_date
            && self.number.strip_prefix(BANK_NUMBER_PREFIX).is_some_and(|rest| rest.starts_with(&self.date.to_string()))
    }

    /// Returns whether a statement has shown its money.
    pub fn is_from_row(&self) -> bool {
        self.is_from_statement() || self.claimed_amount > Amount::ZERO
    }

    /// Returns whether its date and that of `other` may belong to one transfer.
    pub fn is_near(&self, other: &Self) -> bool {
        let are_dated = self.has_value_date && other.has_value_date;
        count_days(self.date, other.date).abs() <= if are_dated { MAX_BANK_DELAY_DAYS } else { MAX_TYPING_DELAY_DAYS }
    }

    /// Returns whether release 0.2 booked it from a statement, of which it kept only the value date and the amount.
    fn is_from_earlier_release(&self) -> bool {
        let suffix = self.number.strip_prefix(&format!("{BANK_NUMBER_PREFIX}{} {}", self.date, self.amount));
        suffix.is_some_and(|suffix| suffix.is_empty() || suffix.starts_with(" #"))
    }
}

/// Returns the days from `start` to `end`.
pub(super) fn count_days(start: Date, end: Date) -> i64 {
    end.duration_since(start).as_hours() / 24
}

/// Returns whether two amounts differ by at most `percent` of the larger one.
pub(super) fn is_within_percent(first: Amount, second: Amount, percent: i64) -> bool {
    (first - second).abs().0 * 100 <= first.abs().max(second.abs()).0 * percent
}

/// Returns whether a bank's charge can explain the difference between two amounts.
pub(super) fn is_similar_amount(first: Amount, second: Amount) -> bool {
    is_within_percent(first, second, 10)
}

fn list_invoice_keys<T: FromIterator<String>>(numbers: &[String]) -> T {
    numbers.iter().map(|number| get_number_key(number)).collect()
}

/// Returns whether two lists have a common invoice, or `None` if one is empty. Look-alike numbers count as one, because
/// a text that says `1041` may mean that of either year.
pub(super) fn share_invoice(first: &[String], second: &[String]) -> Option<bool> {
    let list_keys = list_invoice_keys::<HashSet<_>>;
    (!first.is_empty() && !second.is_empty())
        .then(|| first[0] == second[0] || !list_keys(first).is_disjoint(&list_keys(second)))
}

/// Returns whether two or more consecutive `payments`, in the order of their dates, add up to `amount`.
pub(super) fn has_run_with_sum<'a>(payments: impl Iterator<Item = &'a Payment>, amount: Amount) -> bool {
    let mut parts: Vec<_> = payments.filter(|part| part.amount < amount).map(|part| (part.date, part.amount)).collect();
    parts.sort();
    let (mut sum, mut earlier_sums) = (Amount::ZERO, HashSet::from([Amount::ZERO.0]));
    parts.into_iter().any(|(_, part)| {
        sum += part;
        earlier_sums.insert(sum.0);
        earlier_sums.contains(&(sum - amount).0)
    })
}

/// Returns whether `payment` is dated within `day_count` days of `transfer`. One without a value date may be later.
fn is_within_days(transfer: &Transfer, payment: &Payment, day_count: i64) -> bool {
    let delay_days = count_days(transfer.get_transaction().value_date, payment.date);
    -day_count <= delay_days && (delay_days <= day_count || !payment.has_value_date)
}

/// Returns whether `payment` was typed, and neither its date nor its invoices tell it from `transfer`.
pub(super) fn is_typed_for(transfer: &Transfer, payment: &Payment) -> bool {
    !payment.is_from_statement()
        && is_within_days(transfer, payment, MAX_TYPING_DELAY_DAYS)
        && share_invoice(&transfer.invoices, &payment.invoices) != Some(false)
}

/// Compares what is open of `transfer` with the part of a payment that records no other transfer. `sums` are those of
/// the invoices that `transfer` names, and `has_number` searches its text.
pub(super) fn compare_with_payment(
    transfer: &Transfer,
    payment: &Payment,
    sums: InvoiceSums,
    has_number: &dyn Fn(&str) -> bool,
) -> Similarity {
    limit_by_return(compare_content(transfer, payment, sums, has_number), transfer, payment)
}

/// Lowers the `similarity` of `transfer` and `payment` if the credit follows a return of that payment, and so replaces it.
pub(super) fn limit_by_return(similarity: Similarity, transfer: &Transfer, payment: &Payment) -> Similarity {
    let date = transfer.get_transaction().value_date;
    match payment.return_date {
        Some((return_date, true)) if return_date < date && payment.date != date => Different,
        Some((return_date, _)) if return_date <= date => similarity.min(Possible),
        _ => similarity,
    }
}

/// Returns whether the text of `transfer` names an invoice that the node lacks, and none of those of `payment`.
pub(super) fn names_only_other_invoices(transfer: &Transfer, payment: &Payment) -> bool {
    let (text, numbers) = (&transfer.get_transaction().reference, payment.invoices.iter().map(String::as_str));
    transfer.invoices.is_empty()
        && names_other_invoice(text, numbers.clone())
        && list_number_keys(text).is_disjoint(&numbers.flat_map(list_text_keys).collect())
}

fn compare_content(
    transfer: &Transfer,
    payment: &Payment,
    InvoiceSums { open_amount, total }: InvoiceSums,
    has_number: &dyn Fn(&str) -> bool,
) -> Similarity {
    if !transfer.is_credit() || !is_within_days(transfer, payment, MAX_TYPING_DELAY_DAYS) {
        return Different;
    }
    let (transaction, amount) = (transfer.get_transaction(), transfer.get_open_amount());
    let (delay_days, is_equal) =
        (count_days(transaction.value_date, payment.date), transfer.has_open_amount(payment.amount));
    let has_equal_date = payment.has_value_date && get_day_distance(transaction, payment.date) == 0;
    let has_bank_reference = || {
        let reference = transaction.bank_reference.as_ref();
        reference.is_some_and(|reference| reference.eq_ignore_ascii_case(&normalize_keyword(&payment.number)))
    };
    let shares_invoice = match share_invoice(&transfer.invoices, &payment.invoices) {
        // The payer or the bookkeeper may have named the wrong invoice.
        Some(false) if is_equal && !payment.is_from_statement() && (has_equal_date || has_bank_reference()) => {
            return Possible;
        }
        Some(false) => return Different,
        shares_invoice => shares_invoice.is_some(),
    };
    let is_recent = is_within_days(transfer, payment, MAX_BANK_DELAY_DAYS);
    if transfer.is_foreign {
        return if is_recent || shares_invoice { Possible } else { Different };
    }
    let is_similar = is_equal || is_similar_amount(amount, payment.amount);
    let is_paid = shares_invoice && open_amount == Amount::ZERO;
    if payment.is_from_statement() {
        let is_same = (delay_days == 0 && payment.is_from_earlier_release()) || (has_equal_date && is_paid);
        return match () {
            () if is_equal && is_same => Same,
            // Another file may have shown a batch as one sum, or split it.
            () if (is_similar && is_recent) || (has_equal_date && shares_invoice) => Possible,
            () => Different,
        };
    }
    let is_named = || has_number(&payment.number) || payment.announcement.as_deref().is_some_and(has_number);
    let has_fitting_date = || has_equal_date && !names_only_other_invoices(transfer, payment);
    if is_equal && (has_fitting_date() || has_bank_reference() || (is_recent && (is_paid || is_named()))) {
        return Same;
    }
    // A total is typed after its instalments, and has lowered their invoices.
    let is_sum =
        delay_days >= 0 && (shares_invoice || open_amount < total || payment.number.starts_with(IMPORT_NUMBER_PREFIX));
    let may_include_it = payment.amount > amount && (is_sum || (is_recent && amount != open_amount));
    let is_new_part = is_recent && delay_days >= 0 && payment.claimed_amount == Amount::ZERO && amount != open_amount;
    let may_be_part = shares_invoice && (amount > open_amount || is_new_part);
    let may_differ_by_charge = is_similar && (shares_invoice || is_recent);
    if is_equal || may_differ_by_charge || may_include_it || may_be_part { Possible } else { Different }
}

/// Returns the one of `payments` that may record the same money as `typed`, alone or with others. Two payments that
/// were typed in the same way are distinct, unless the second exceeds `open_amount`, which is open of its invoices.
pub(super) fn find_duplicate<'a>(typed: &Payment, payments: &'a [Payment], open_amount: Amount) -> Option<&'a Payment> {
    let is_from_row = Payment::is_from_row;
    let is_other_route = |payment: &Payment| {
        is_from_row(payment)
            || typed.is_from_statement()
            || payment.announcement.is_some() != typed.announcement.is_some()
    };
    // The date of a typed payment may be the day of typing.
    let is_earlier = |payment: &Payment| {
        (-MAX_BANK_DELAY_DAYS..=MAX_TYPING_DELAY_DAYS).contains(&count_days(payment.date, typed.date))
    };
    let is_near = |payment: &Payment| {
        payment.is_near(typed) || (is_from_row(payment) && payment.amount == typed.amount && is_earlier(payment))
    };
    let typed_keys: HashSet<_> = list_invoice_keys(&typed.invoices);
    let (mut sharing, mut candidates, mut earlier_rows) = (Vec::new(), Vec::new(), Vec::new());
    for payment in payments.iter().filter(|payment| payment.announcement.is_none() || typed.announcement.is_none()) {
        if payment.get_deducted_invoice().is_some() {
            continue;
        }
        let keys = payment.invoice_keys.get_or_init(|| list_invoice_keys(&payment.invoices));
        let shares_invoice =
            (!keys.is_empty() && !typed_keys.is_empty()).then(|| keys.iter().any(|key| typed_keys.contains(key)));
        let is_related = shares_invoice != Some(false) && is_other_route(payment) && is_near(payment);
        let is_equal = payment.amount == typed.amount;
        match shares_invoice {
            Some(true) if typed.amount > open_amount && (is_other_route(payment) || is_equal) => sharing.push(payment),
            Some(true) if is_related => sharing.push(payment),
            Some(false) if is_from_row(payment) && is_equal && typed.has_value_date && payment.date == typed.date => {
                candidates.push(payment)
            }
            None if is_related && is_similar_amount(typed.amount, payment.amount) => candidates.push(payment),
            _ => {}
        }
        earlier_rows
            .extend((shares_invoice != Some(false) && is_from_row(payment) && is_earlier(payment)).then_some(payment));
    }
    let shared_amount = Amount::sum_capped(sharing.iter().map(|payment| payment.amount));
    let is_sum = typed.amount > open_amount || is_similar_amount(typed.amount, shared_amount);
    let may_include_it = |payment: &Payment| is_from_row(payment) && payment.amount > typed.amount;
    sharing.retain(|payment| is_sum || may_include_it(payment) || is_similar_amount(typed.amount, payment.amount));
    earlier_rows.retain(|payment| payment.amount < typed.amount);
    if !has_run_with_sum(earlier_rows.iter().copied(), typed.amount) {
        earlier_rows.clear();
    }
    sharing
        .into_iter()
        .chain(candidates)
        .chain(earlier_rows)
        .min_by_key(|payment| (payment.amount - typed.amount).abs())
}
