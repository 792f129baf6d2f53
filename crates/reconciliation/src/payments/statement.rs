//! From bank statements to documents.
//!
//! With the source `bank`, the days decide what is booked: each whole day once, and in order. The number of a row only
//! recognizes a repeat. A row that the days exclude and that the log lacks becomes a question, so no money disappears.

use std::collections::{BTreeMap, BTreeSet};

use jiff::ToSpan;
use jiff::civil::Date;
use serde::Serialize;
use sinbrook_formats::calendar::{to_civil_date, to_protocol_date};
use sinbrook_formats::import::bank::{BankLayout, BankStatement, BankTransaction, Gap, find_first_day, list_gaps};
use sinbrook_formats::import::{ColumnLayout, ImportState, RowOutcome, SkippedItem};
use sinbrook_formats::table::normalize_keyword;
use sinbrook_protocol::ledger::{CreditOrigin, Document, DocumentBody, DocumentKind, PendingCredit, Source};
use sinbrook_protocol::{Amount, LinkId, TrustlineId};
use utoipa::ToSchema;

use super::attestation::{UNENTERED_CAUSE, build_question};
use super::classification::{AnnouncedDebits, Classifier, Part, Role, Unassigned};
use super::entered::EnteredCredits;
use super::notes::build_note;
use super::numbers::{
    CREDIT_LABEL, OWN_DEBIT_LABEL, RETURN_LABEL, Similarity, compare_accounts, format_account_suffix, format_number,
    format_prefix, get_transfer_id, list_row_keys, split_number,
};
use super::pieces::Piece;
use super::transfers::format_row_text;
use super::unassigned::{SIMILAR_CAUSE, UnassignedCredit};
use super::{Account, AccountView, FirmView, LogReader, PaymentError, build_posted_through};
use sinbrook_formats::numbers::hash_text;

/// The days that a transfer may take from the debtor's account to the creditor's.
pub(super) const MAX_TRANSFER_DAYS: i32 = 5;
/// The most rows of one customer, day and amount with which a row is compared. Beyond them it may be a question.
const MAX_COMPARED_ROWS: usize = 256;
/// Precedes the hash of its file's format at the end of the number of an own debit.
const FORMAT_LABEL: &str = " format ";
const REDATED_CAUSE: &str = "another file has a row of this amount on a nearby day, which may be this one";
const EARLY_PAYMENT_CAUSE: &str = "a payment that was typed before the source became bank may have this money";
const RECENT_PAYMENT_CAUSE: &str = "a payment of this amount was entered by hand, and may have this money";
/// A payment that was entered by hand for an invoice may precede its row by this long, as a cheque does.
const MAX_DEPOSIT_DAYS: i32 = 20;
/// The cause of the report of what a debit has beyond its announcement.
pub(super) const EXCESS_CAUSE: &str = "the debtor has paid it beyond its announcement";
const TYPED_CAUSE: &str = "the source is typed; record it, or dismiss it if a typed payment has it";

/// What the owner states about the files, and what an earlier release knew.
#[derive(Default)]
pub struct StatementOptions {
    /// The files have every row of all bank accounts up to this day.
    pub posted_through: Option<Date>,
    /// The first day that they cover. The default is the start of their period, or else the day of their first row.
    pub first_day: Option<Date>,
    /// The holder of each supplier's approved account.
    pub account_holders: BTreeMap<TrustlineId, String>,
    /// The keys of the rows that a release before 0.5.0 has booked, dismissed or listed.
    pub archived_keys: BTreeSet<String>,
    /// The last day of which such a release had a row, for each trustline.
    pub archived_days: BTreeMap<TrustlineId, Date>,
}

/// What a row does to a trustline.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum BankEffect {
    /// It lowers the peer's debt.
    Payment,
    /// It lowers the clearable amount until the source has its day.
    PendingCredit,
    /// It is listed in `/v1/transfers` until the owner records or dismisses it.
    Question,
    /// It keeps invoices that this firm has paid out of set-offs.
    OwnDebit,
    /// An earlier import has covered it.
    None,
}

/// A transaction that concerns a trustline, with its result.
#[derive(Clone, Debug, Serialize, ToSchema)]
pub struct MatchedTransaction {
    /// The row.
    #[serde(flatten)]
    pub transaction: BankTransaction,
    /// Its result.
    #[serde(flatten)]
    pub outcome: RowOutcome,
    /// What it does.
    pub effect: BankEffect,
    /// Its id in `/v1/transfers`.
    pub transfer: Option<String>,
    /// The number of its document on the trustline.
    pub number: Option<String>,
    /// The other party is the peer.
    pub is_from_peer: bool,
    /// The announcement that its text quotes.
    pub announcement: Option<String>,
    /// The invoices that its text names.
    pub invoices: Vec<String>,
}

/// The result of importing a bank statement, or its preview.
#[derive(Clone, Debug, Serialize, ToSchema)]
pub struct BankReport {
    /// The recognized format.
    pub layout: BankLayout,
    /// The transactions that concern a trustline, in the order of the file, once for each such trustline.
    pub items: Vec<MatchedTransaction>,
    /// The other rows. `posted_through` attests that none of their credits is a customer's payment.
    pub skipped: Vec<SkippedItem>,
    /// With the source `bank`, the last whole day that the files seem to have, to be confirmed as `posted_through`.
    pub proposed_posted_through: Option<Date>,
    /// The files start after this day, which no import has covered, so `posted_through` books nothing. `from` states that
    /// they cover it.
    pub missing_day: Option<Date>,
    /// The pages, periods or balances of the files show missing rows, so `posted_through` books only the days before this one.
    pub gap_day: Option<Date>,
    /// What the owner should know about the whole import.
    pub warnings: Vec<String>,
    /// How the columns of a CSV file are read.
    #[serde(flatten)]
    pub column_layout: ColumnLayout,
}

/// A document of a [`StatementPlan`].
#[derive(Clone, Debug)]
pub struct PlannedDocument {
    /// Its trustline.
    pub link: LinkId,
    /// The document.
    pub document: Document,
    /// The indexes of its report, and of its item there.
    pub item_index: Option<(usize, usize)>,
}

/// What an import of bank statements does.
#[derive(Clone, Debug, Default)]
pub struct StatementPlan {
    /// One for each file.
    pub reports: Vec<BankReport>,
    /// The documents, in the order in which each trustline must get them.
    pub documents: Vec<PlannedDocument>,
    /// The documents that post the days. Each may be issued only once its trustline has accepted all of `documents`.
    pub attestations: Vec<(LinkId, Document)>,
    /// The skipped credits that may name a later invoice, by the key of their row. The caller keeps them.
    pub unassigned_credits: BTreeMap<String, UnassignedCredit>,
}

/// The part of one trustline in a row.
struct Row {
    item_index: (usize, usize),
    key: String,
    role: Role,
    amount: Amount,
    /// The start of its number.
    prefix: String,
    /// It is a credit whose status says that it is not booked any longer.
    is_cancelled: bool,
    is_excess: bool,
    file_dates: FileDates,
}

/// How a file dates its rows.
#[derive(Clone, Copy)]
struct FileDates {
    first_day: Option<Date>,
    last_day: Option<Date>,
    /// Equal for the files of one import that have the same layout and columns.
    format_index: usize,
    /// The same across imports. It has 24 bits.
    format_hash: u32,
}

/// Plans the import of `statements`, which the owner hands in together. `views` are all trustlines, indexed by link.
pub fn plan_statements(
    firm: &FirmView,
    mut views: Vec<AccountView>,
    logs: &impl LogReader,
    statements: Vec<BankStatement>,
    options: &StatementOptions,
) -> Result<StatementPlan, PaymentError> {
    let posted_through = options.posted_through;
    posted_through.map_or(Ok(()), |day| firm.check_posted_day(day))?;
    if posted_through.is_some() && firm.source == Source::Books {
        return Err(PaymentError::Invalid("the source is books, so only a complete export takes a posted day".into()));
    }
    let first_day = options.first_day.or(find_first_day(&statements));
    let (gaps, mut first_gap) = (list_gaps(&statements), None::<(Date, &Gap)>);
    let last_day = statements.iter().filter_map(BankStatement::get_last_day).max();
    let transactions = statements.iter().flat_map(|statement| statement.items.iter().chain(&statement.cancelled));
    let classifier = Classifier::load(&firm.currency, &options.account_holders, &views, logs, transactions)?;
    let (mut plan, mut rows_by_link) = (StatementPlan::default(), BTreeMap::new());
    let formats = BTreeSet::from_iter(statements.iter().map(describe_format));
    let format_hash = &hash_text(&format!("{formats:?}"));
    let mut debited = AnnouncedDebits::default();
    for (index, statement) in statements.into_iter().enumerate() {
        let (first_day, last_day) = (statement.get_first_day(), statement.get_last_day());
        let format = describe_format(&statement);
        let format_hash = u32::from_str_radix(&hash_text(&format)[..6], 16).expect("a hash is hexadecimal");
        let file_dates = FileDates { first_day, last_day, format_index: formats.range(..format).count(), format_hash };
        let outputs = (&mut rows_by_link, &mut plan.unassigned_credits);
        debited.start_file(format_hash);
        plan.reports.push(classify_rows(&classifier, &views, statement, (index, file_dates), &mut debited, outputs));
    }
    for ((link, _), number) in debited.notes {
        plan.documents.push(PlannedDocument { link, document: build_note(number), item_index: None });
    }
    drop(classifier);
    plan.unassigned_credits
        .retain(|_, credit| firm.source != Source::Bank || Some(credit.booking_date) >= firm.bank_from);
    let mut gap_days = Vec::new();
    for view in &mut views {
        let (link, rows) = (view.link, rows_by_link.remove(&view.link).unwrap_or_default());
        plan.documents.extend(view.adopt_source(firm).map(|document| PlannedDocument {
            link,
            document,
            item_index: None,
        }));
        let (source, old_day) = view.get_source();
        let mut new_day = posted_through.filter(|day| source != Source::Books && Some(*day) > old_day);
        let next_day = old_day.and_then(|day| day.tomorrow().ok()).filter(|_| source == Source::Bank);
        if new_day.is_some() && next_day.is_some_and(|day| first_day.is_none_or(|first_day| first_day > day)) {
            gap_days.extend(next_day);
            new_day = None;
        }
        if let Some(gap) = gaps.iter().find(|gap| Some(gap.last_day) > old_day && Some(gap.first_day) <= new_day) {
            let gap_day = gap.first_day.max(old_day.and_then(|day| day.tomorrow().ok()).unwrap_or(Date::MIN));
            first_gap = Some(first_gap.map_or((gap_day, gap), |other| other.min((gap_day, gap))));
            new_day = gap.first_day.yesterday().ok().filter(|day| Some(*day) > old_day);
        }
        if !rows.is_empty() || new_day.is_some() {
            view.read(logs, |account| {
                let period = Period { source, old_day, new_day, exported_day: account.get_exported_day() };
                let (entered, recent_payments, listed_numbers) = Default::default();
                let format_start = account.find_format_start(format_hash);
                AccountPlanner {
                    account,
                    firm,
                    options,
                    period,
                    format_start,
                    entered,
                    recent_payments,
                    listed_numbers,
                    plan: &mut plan,
                }
                .plan_rows(rows)
            })?;
        }
        plan.attestations
            .extend(new_day.map(|day| (link, build_posted_through(day, next_day.map(|day| (day, &**format_hash))))));
    }
    let warning = describe_days(firm, posted_through, &gap_days);
    let gap_warning = first_gap
        .map(|(_, gap)| format!("{}; no day with missing rows is posted, and its credits are only pending", gap.cause));
    let open_gap =
        gaps.iter().find(|gap| Some(gap.last_day) > firm.bank_posted_through && Some(gap.last_day) >= firm.bank_from);
    let last_day = open_gap.map_or(last_day, |gap| last_day.min(gap.first_day.yesterday().ok()));
    let gap_warning = gap_warning
        .or(open_gap.filter(|_| firm.source == Source::Bank && posted_through.is_none()).map(|gap| gap.cause.clone()));
    for report in &mut plan.reports {
        report.gap_day = first_gap.map(|(day, _)| day);
        report.warnings.extend(gap_warning.clone());
        report.proposed_posted_through =
            last_day.min(firm.today.yesterday().ok()).filter(|_| firm.source == Source::Bank);
        report.missing_day = gap_days.iter().min().copied();
        report.warnings.extend(warning.clone());
    }
    plan.remove_skipped_items();
    Ok(plan)
}

/// Returns what is the same for all files that one bank exports in one way. Another format may date a row differently.
fn describe_format(statement: &BankStatement) -> String {
    let names = statement.column_layout.columns.iter().map(|column| normalize_keyword(&column.name));
    format!("{:?} {}", statement.layout, Vec::from_iter(names).join(" "))
}

/// Returns why the credits of an import are not booked, if the owner can change that.
fn describe_days(firm: &FirmView, posted_through: Option<Date>, gap_days: &[Date]) -> Option<String> {
    Some(match (firm.source, posted_through, gap_days.iter().min()) {
        (_, _, Some(day)) => format!(
            "the files start after {day}, so no day is posted on {} trustlines and their credits are only pending; \
             import a statement that starts by that day, or set the option from to {day} if these files cover it",
            gap_days.len()
        ),
        (Source::Bank, None, _) => {
            "the credits are only pending until you confirm their days with the option posted-through".into()
        }
        (Source::Typed, ..) => "the source of payments is typed, so each credit awaits your decision; the source bank \
                                books them by itself"
            .into(),
        _ => return None,
    })
}

/// Returns the report of `statement` without results, and adds its rows to those of their trustlines or to the unassigned credits.
fn classify_rows(
    classifier: &Classifier,
    views: &[AccountView],
    statement: BankStatement,
    (report_index, file_dates): (usize, FileDates),
    debited: &mut AnnouncedDebits,
    (rows_by_link, unassigned_credits): (&mut BTreeMap<LinkId, Vec<Row>>, &mut BTreeMap<String, UnassignedCredit>),
) -> BankReport {
    let BankStatement { layout, items: transactions, mut skipped, mut cancelled, column_layout, .. } = statement;
    classifier.add_failed_debits(cancelled.extract_if(.., |row| row.amount < Amount::ZERO), debited);
    let (keys, booked_count) = (list_row_keys(transactions.iter().chain(&cancelled)), transactions.len());
    let empty_rows = skipped.iter().filter(|row| row.amount.is_none() && classifier.is_peer(&row.counterparty));
    let describe_row = |row: &SkippedItem| {
        format!("row {} names {:?} and has no amount, so it is skipped", row.row.unwrap_or_default(), row.counterparty)
    };
    let (warnings, mut items) = (empty_rows.map(describe_row).collect(), Vec::with_capacity(booked_count));
    for (index, (mut transaction, key)) in transactions.into_iter().chain(cancelled).zip(keys).enumerate() {
        let (parts, is_cancelled) = (classifier.classify(&transaction, debited), index >= booked_count);
        (transaction.other_text, transaction.other_names) = Default::default();
        match parts {
            Err(_) if is_cancelled => {}
            Err(Unassigned::Unproven(advice)) => {
                let mut item = MatchedTransaction::new(transaction);
                item.outcome.set_state(ImportState::Unmatched, advice);
                items.push(item);
            }
            Err(Unassigned::Skipped(cause)) => {
                skipped.push(transaction.to_skipped(cause));
                let credit = UnassignedCredit::from_row(&transaction, classifier.describe_currency(&transaction));
                unassigned_credits.extend(credit.map(|credit| (key, credit)));
            }
            Ok(parts) => {
                for Part { link, role, amount, invoices, announcement, is_from_peer, is_excess } in parts {
                    let label = match role {
                        Role::Credit | Role::UnclearCredit(_) => CREDIT_LABEL,
                        Role::UnclearDebit(_) => RETURN_LABEL,
                        Role::OwnDebit => OWN_DEBIT_LABEL,
                    };
                    // The peer reads the number, and must not learn what other firms have got.
                    let is_private = role == Role::OwnDebit && !is_from_peer;
                    let row_amount = if is_private { Amount::ZERO } else { transaction.amount };
                    let prefix = format_prefix(label, transaction.value_date, row_amount);
                    let item_index = (report_index, items.len());
                    let row =
                        Row { item_index, key: key.clone(), role, amount, prefix, is_cancelled, is_excess, file_dates };
                    rows_by_link.entry(link).or_default().push(row);
                    let (view, item) = (&views[link.get_index()], MatchedTransaction::new(transaction.clone()));
                    let (trustline_id, peer_name) = (Some(view.id), Some(view.peer_name.clone()));
                    let outcome = RowOutcome { trustline_id, peer_name, ..RowOutcome::default() };
                    items.push(MatchedTransaction { outcome, invoices, announcement, is_from_peer, ..item });
                }
            }
        }
    }
    let (proposed_posted_through, missing_day, gap_day) = Default::default();
    BankReport { layout, items, skipped, proposed_posted_through, missing_day, gap_day, warnings, column_layout }
}

impl MatchedTransaction {
    fn new(transaction: BankTransaction) -> Self {
        let (outcome, transfer, number, is_from_peer, announcement, invoices) = Default::default();
        Self { transaction, outcome, effect: BankEffect::None, transfer, number, is_from_peer, announcement, invoices }
    }
}

impl StatementPlan {
    /// Removes the items of cancelled credits that were never booked, which their report lists as skipped.
    fn remove_skipped_items(&mut self) {
        let is_kept = |item: &MatchedTransaction| item.effect != BankEffect::None || item.outcome.message.is_some();
        let list_removed =
            |report: &BankReport| (0..report.items.len()).filter(|index| !is_kept(&report.items[*index])).collect();
        let removed: Vec<Vec<_>> = self.reports.iter().map(list_removed).collect();
        for (report_index, index) in self.documents.iter_mut().filter_map(|planned| planned.item_index.as_mut()) {
            *index -= removed[*report_index].partition_point(|other| other < index);
        }
        self.reports.iter_mut().for_each(|report| report.items.retain(is_kept));
    }
}

/// Returns the days on which another file may show a row of `day`.
fn list_nearby_days(day: Date) -> impl Iterator<Item = Date> {
    (-MAX_TRANSFER_DAYS..=MAX_TRANSFER_DAYS).filter_map(move |offset| day.checked_add(offset.days()).ok())
}

/// Removes the one of `others` that is most similar to the row with `number` and `invoices`, unless all are distinct from
/// it. Each has the number and the invoices of a row of the same day and amount.
fn take_similar_row(others: &mut Vec<(String, Vec<String>)>, number: &str, invoices: &[String]) -> Similarity {
    let mut best = (Similarity::Distinct, 0);
    for (index, (other_number, other_invoices)) in others.iter().enumerate().take(MAX_COMPARED_ROWS) {
        let may_name_same = invoices.is_empty()
            || other_invoices.is_empty()
            || invoices.iter().any(|invoice| other_invoices.contains(invoice));
        let limit = if may_name_same { Similarity::Same } else { Similarity::Doubtful };
        best = best.max((compare_accounts([number, other_number]).min(limit), index));
    }
    match best {
        (Similarity::Distinct, _) if others.len() > MAX_COMPARED_ROWS => Similarity::Doubtful,
        (Similarity::Distinct, _) => Similarity::Distinct,
        (similarity, index) => {
            // A doubtful match must leave the other row to one that is the same.
            if similarity == Similarity::Same {
                others.swap_remove(index);
            }
            similarity
        }
    }
}

/// The days of one account.
#[derive(Clone, Copy)]
struct Period {
    source: Source,
    /// The posted day before the import.
    old_day: Option<Date>,
    /// The later day that the import posts.
    new_day: Option<Date>,
    /// The day of the last complete export.
    exported_day: Option<Date>,
}

/// What to do with a row.
enum Action {
    Book,
    /// It has the origin, and the cause that the owner reads.
    Report(CreditOrigin, String),
    Skip(&'static str),
}

struct AccountPlanner<'a, 'b> {
    account: &'a mut Account<'b>,
    firm: &'a FirmView,
    options: &'a StatementOptions,
    period: Period,
    /// The first day since which all statements have had the formats of these files.
    format_start: Option<Date>,
    /// The typed payments that may have the money of rows.
    entered: Option<EnteredCredits>,
    /// With the source `bank`, the other payments that were entered by hand.
    recent_payments: EnteredCredits,
    /// The pending credits that these files list under their own numbers, so that no other row replaces them.
    listed_numbers: BTreeSet<String>,
    plan: &'a mut StatementPlan,
}

impl AccountPlanner<'_, '_> {
    fn plan_rows(&mut self, mut rows: Vec<Row>) {
        let first_index = self.plan.documents.len();
        let first_day = rows.iter().map(|row| self.get_item(row).transaction.booking_date).min();
        self.entered = first_day.and_then(|day| match self.period.source {
            Source::Typed if Some(day) <= self.period.old_day => {
                Some(self.account.read_typed_payments(to_protocol_date(day)))
            }
            Source::Bank => {
                Some(self.account.read_early_payments(to_protocol_date(day), self.firm.bank_from.map(to_protocol_date)))
            }
            _ => None,
        });
        if let Some(day) = first_day.filter(|_| self.period.source == Source::Bank) {
            self.recent_payments = self.account.read_typed_payments(to_protocol_date(day).add_days(-MAX_DEPOSIT_DAYS));
            let bank_from = self.firm.bank_from.map(to_protocol_date);
            self.recent_payments
                .0
                .retain(|payment| payment.date.or(payment.entry_day).is_none_or(|date| Some(date) >= bank_from));
        }
        // By prefix, the numbers of the rows that this import books or asks about without a pending credit of their own.
        let mut new_numbers = BTreeMap::<String, Vec<String>>::new();
        rows.sort_by(|first, second| (first.item_index.0, &first.prefix).cmp(&(second.item_index.0, &second.prefix)));
        // The prefixes of the earlier files' rows, each with the format of its file.
        let mut earlier_prefixes = BTreeSet::new();
        for file_rows in rows.chunk_by(|first, second| first.item_index.0 == second.item_index.0) {
            let mut absent_counts = self.count_absent_payments(file_rows, &earlier_prefixes);
            let mut matched_debits = BTreeSet::new();
            for group in file_rows.chunk_by(|first, second| first.prefix == second.prefix) {
                if group[0].role == Role::OwnDebit {
                    group.iter().for_each(|row| self.plan_debit(row, &mut matched_debits));
                    continue;
                }
                let numbers = self.plan_group(group, &mut absent_counts);
                new_numbers.entry(group[0].prefix.clone()).or_default().extend(numbers);
                earlier_prefixes.insert((group[0].prefix.as_str(), group[0].file_dates.format_index));
            }
        }
        // Any file of the import may have booked a credit that another one cancels.
        for group in
            rows.chunk_by(|first, second| (first.item_index.0, &first.prefix) == (second.item_index.0, &second.prefix))
        {
            let booked_count = group.iter().filter(|row| !row.is_cancelled).count();
            group.iter().filter(|row| row.is_cancelled).for_each(|row| self.plan_cancellation(row, booked_count));
        }
        let reports = &self.plan.reports;
        self.plan.documents[first_index..].sort_by_key(|planned| {
            planned
                .item_index
                .map(|(report, index)| (reports[report].items[index].transaction.booking_date, report, index))
        });
        if let Some(day) = self.period.new_day {
            self.keep_unlisted_credits(new_numbers);
            self.account.plan_unbooked_credits(day).into_iter().for_each(|question| self.add_document(question, None));
        }
    }

    /// Counts by prefix the payments that the file of `rows` lacks, and may show on another day: it covers their day, or
    /// they come from another format, in an earlier import or among the `earlier_prefixes` of this one.
    fn count_absent_payments(
        &self,
        rows: &[Row],
        earlier_prefixes: &BTreeSet<(&str, usize)>,
    ) -> BTreeMap<String, usize> {
        let (FileDates { first_day, last_day, format_index, .. }, mut counts) = (rows[0].file_dates, BTreeMap::new());
        let has_earlier_format =
            |day| Some(day) <= self.period.old_day && self.format_start.is_none_or(|start| day < start);
        let booking_rows =
            rows.iter().filter(|row| self.period.source == Source::Bank && matches!(row.role, Role::Credit));
        let days = BTreeSet::from_iter(booking_rows.map(|row| self.get_item(row).transaction.value_date));
        for month in BTreeSet::from_iter(days.into_iter().flat_map(list_nearby_days).map(Date::first_of_month)) {
            let month_prefix = format!("{CREDIT_LABEL} {}", month.strftime("%Y-%m-"));
            for number in BTreeSet::from_iter(self.account.list_row_numbers(DocumentKind::Payment, &month_prefix)) {
                let Some((prefix, day, _)) = split_number(&number) else { continue };
                let mut formats = earlier_prefixes.range((prefix, 0)..=(prefix, usize::MAX));
                if (first_day..=last_day).contains(&Some(day))
                    || has_earlier_format(day)
                    || formats.any(|(_, other)| *other != format_index)
                {
                    *counts.entry(prefix.to_owned()).or_insert(0_usize) += 1;
                }
            }
        }
        for row in rows {
            counts.get_mut(&row.prefix).into_iter().for_each(|count| *count = count.saturating_sub(1));
        }
        counts.retain(|_, count| *count > 0);
        counts
    }

    /// Returns why a payment of the log may have the money of `row`, and counts that payment as used.
    fn find_earlier_payment(&mut self, row: &Row, absent_counts: &mut BTreeMap<String, usize>) -> Option<&'static str> {
        if self.take_redated_payment(row, absent_counts) {
            return Some(REDATED_CAUSE);
        }
        let (is_early, item) =
            (self.take_typed_payments(row) == Some(true), &self.plan.reports[row.item_index.0].items[row.item_index.1]);
        let (day, today) = (to_protocol_date(item.transaction.value_date), to_protocol_date(self.firm.today));
        let is_recent = self.recent_payments.take_equal_credit(row.amount, |payment| {
            let day_count = (day.0 - payment.date.or(payment.entry_day).unwrap_or(today).0).abs();
            match payment.invoices.iter().any(|number| item.invoices.contains(number)) {
                true => day_count <= MAX_DEPOSIT_DAYS,
                false => day_count <= MAX_TRANSFER_DAYS && (payment.invoices.is_empty() || item.invoices.is_empty()),
            }
        });
        if is_early { Some(EARLY_PAYMENT_CAUSE) } else { is_recent.then_some(RECENT_PAYMENT_CAUSE) }
    }

    /// Uses up the typed payments that may be the money of `row`, and returns whether they cover it.
    fn take_typed_payments(&mut self, row: &Row) -> Option<bool> {
        let item = &self.plan.reports[row.item_index.0].items[row.item_index.1];
        Some(self.entered.as_mut()?.take_row_amount(
            row.amount,
            to_protocol_date(item.transaction.booking_date),
            &item.invoices,
        ))
    }

    /// Removes a payment that `row` may repeat under another date from `absent_counts`, and returns whether it had one.
    fn take_redated_payment(&self, row: &Row, absent_counts: &mut BTreeMap<String, usize>) -> bool {
        let BankTransaction { value_date, amount, .. } = self.get_item(row).transaction;
        !absent_counts.is_empty()
            && list_nearby_days(value_date).any(|day| {
                let count = absent_counts.get_mut(&format_prefix(CREDIT_LABEL, day, amount));
                count.filter(|count| **count > 0).map(|count| *count -= 1).is_some()
            })
    }

    fn get_item(&self, row: &Row) -> &MatchedTransaction {
        &self.plan.reports[row.item_index.0].items[row.item_index.1]
    }

    /// Plans the own debit `row`. `matched` has the numbers of the debits that earlier rows of its file have repeated.
    fn plan_debit(&mut self, row: &Row, matched: &mut BTreeSet<String>) {
        let (item, id) = (self.get_item(row), self.account.view.id);
        let (BankTransaction { value_date, booking_date, amount, .. }, invoices) =
            (item.transaction.clone(), item.invoices.clone());
        let format_suffix = format!("{FORMAT_LABEL}{:06x}", row.file_dates.format_hash);
        let number = format_number(&row.prefix, id, &row.key)
            + &format_account_suffix(id, item.transaction.account.as_deref())
            + &format_suffix;
        // A number has the amount only if its file showed the peer's name, or an earlier release made it.
        let list_prefixes = |day| [amount, Amount::ZERO].map(|amount| format_prefix(OWN_DEBIT_LABEL, day, amount));
        let has_number = |prefix: &String| {
            !self
                .account
                .list_own_numbers(DocumentKind::PendingCredit, &format_number(prefix, id, &row.key), 1)
                .is_empty()
        };
        if list_prefixes(value_date).iter().any(has_number) || self.options.archived_keys.contains(&row.key) {
            return self.apply_action(row, number, Action::Skip("an earlier import has it"));
        }
        // One format prints one debit alike, so only a debit of another format can be this one.
        let (day, mut others) = (to_protocol_date(booking_date).add_days(MAX_TRANSFER_DAYS), Vec::new());
        for prefix in list_nearby_days(value_date).flat_map(list_prefixes) {
            let mut numbers = self.account.list_row_numbers(DocumentKind::PendingCredit, &prefix);
            numbers.retain(|other| {
                other.contains(FORMAT_LABEL) && !other.ends_with(&format_suffix) && !matched.contains(other)
            });
            for other in numbers.into_iter().take(MAX_COMPARED_ROWS) {
                let document = self.account.find_own_document(DocumentKind::PendingCredit, &other);
                if let Some(DocumentBody::PendingCredit(credit)) = document.map(|document| document.body) {
                    let has_amount = credit.amount == row.amount || prefix.ends_with(&format!(" {} ", amount.abs()));
                    others.extend((credit.day == day && has_amount).then_some((other, credit.invoices)));
                }
            }
        }
        let is_same = |other: &(String, Vec<String>)| {
            take_similar_row(&mut vec![other.clone()], &number, &invoices) == Similarity::Same
        };
        let action = match others.into_iter().find(is_same) {
            Some((other, _)) => {
                matched.insert(other);
                Action::Skip("a file of another format has a debit of its day and amount")
            }
            None if row.is_excess => Action::Report(CreditOrigin::OwnDebit, EXCESS_CAUSE.into()),
            None => Action::Report(CreditOrigin::OwnDebit, "the debtor has paid it".into()),
        };
        self.apply_action(row, number, action);
    }

    /// Plans the `rows` of one file whose numbers have the same prefix. Returns the numbers of those that are new to
    /// the log, and no longer only pending.
    fn plan_group(&mut self, rows: &[Row], absent_counts: &mut BTreeMap<String, usize>) -> Vec<String> {
        let (prefix, id) = (&rows[0].prefix, self.account.view.id);
        let list_numbers = |kind| BTreeSet::from_iter(self.account.list_row_numbers(kind, prefix));
        let recording_kind =
            if prefix.starts_with(RETURN_LABEL) { DocumentKind::Invoice } else { DocumentKind::Payment };
        let (recorded, reported) = (list_numbers(recording_kind), list_numbers(DocumentKind::PendingCredit));
        let mut decided: BTreeSet<_> = recorded.iter().cloned().chain(list_numbers(DocumentKind::Dismissal)).collect();
        for number in &reported {
            let body =
                self.account.find_own_document(DocumentKind::PendingCredit, number).map(|document| document.body);
            if !matches!(
                body,
                Some(DocumentBody::PendingCredit(PendingCredit { origin: CreditOrigin::BankCredit, .. }))
            ) {
                decided.insert(number.clone());
            }
        }
        let format_row_number = |row: &Row| {
            let number = format_number(prefix, id, &row.key);
            // Earlier releases have added no suffix.
            let is_known = decided.contains(&number) || reported.contains(&number);
            let account = self.get_item(row).transaction.account.as_deref().filter(|_| !is_known);
            number + &format_account_suffix(id, account)
        };
        let numbers = Vec::from_iter(rows.iter().map(format_row_number));
        // Another file may have printed these rows differently.
        let mut others = Vec::new();
        for number in decided.difference(&BTreeSet::from_iter(numbers.iter().cloned())) {
            let kinds = [recording_kind, DocumentKind::PendingCredit];
            let document = kinds.into_iter().find_map(|kind| self.account.find_own_document(kind, number));
            others.push((number.clone(), document.map_or(Vec::new(), |document| document.get_named_invoices().into())));
        }
        let mut new_numbers = Vec::new();
        for (row, number) in rows.iter().zip(numbers) {
            let is_pending = reported.contains(&number);
            self.listed_numbers.extend(is_pending.then(|| number.clone()));
            let action = if row.is_cancelled {
                continue;
            } else if decided.contains(&number) || self.options.archived_keys.contains(&row.key) {
                Action::Skip("an earlier import has it")
            } else {
                let similarity = take_similar_row(&mut others, &number, &self.get_item(row).invoices);
                match self.choose_action(row, similarity) {
                    Action::Report(..) | Action::Skip(_) if is_pending => Action::Skip("an earlier import has it"),
                    // The number of a pending row is taken, so `keep_unlisted_credits` asks about it.
                    Action::Book if let Some(cause) = self.find_earlier_payment(row, absent_counts) => match is_pending
                    {
                        true => Action::Skip(cause),
                        false => Action::Report(CreditOrigin::UnclearCredit, cause.into()),
                    },
                    action => action,
                }
            };
            if !is_pending && !matches!(action, Action::Skip(_) | Action::Report(CreditOrigin::BankCredit, _)) {
                new_numbers.push(number.clone());
            }
            self.apply_action(row, number, action);
        }
        new_numbers
    }

    /// Decides about a `row` that no document records. `similarity` compares it with the log's rows of its day and amount
    /// that its file lacks.
    fn choose_action(&mut self, row: &Row, similarity: Similarity) -> Action {
        let has_similar = similarity == Similarity::Same;
        let Period { source, old_day, new_day, exported_day } = self.period;
        let day = Some(self.get_item(row).transaction.booking_date);
        let is_archived = day <= self.options.archived_days.get(&self.account.view.id).copied();
        let (origin, doubt) = match &row.role {
            Role::OwnDebit => unreachable!("plan_debit takes the own debits"),
            Role::Credit => (CreditOrigin::UnclearCredit, None),
            Role::UnclearCredit(cause) => (CreditOrigin::UnclearCredit, Some(cause.clone())),
            Role::UnclearDebit(cause) => (CreditOrigin::UnclearDebit, Some(cause.clone())),
        };
        let similar_cause = (similarity != Similarity::Distinct).then(|| SIMILAR_CAUSE.into());
        if source != Source::Bank {
            let is_exported = source == Source::Books || day <= exported_day;
            return match origin {
                CreditOrigin::UnclearCredit
                    if day <= old_day
                        && !has_similar
                        && !is_exported
                        && self.take_typed_payments(row) == Some(false) =>
                {
                    Action::Report(origin, UNENTERED_CAUSE.into())
                }
                // An attested day covers payments, but no returns.
                CreditOrigin::UnclearDebit if day <= old_day && !has_similar && !is_exported => {
                    Action::Report(origin, similar_cause.or(doubt).unwrap_or_default())
                }
                _ if day <= old_day => Action::Skip("the source has all payments of its day"),
                CreditOrigin::UnclearDebit if source == Source::Books => Action::Skip("the next export has it"),
                CreditOrigin::UnclearDebit => Action::Report(origin, similar_cause.or(doubt).unwrap_or_default()),
                // The owner may take the import itself for the booking, so the new day must not end this credit.
                _ if day <= new_day => Action::Report(origin, similar_cause.or(doubt).unwrap_or(TYPED_CAUSE.into())),
                _ => Action::Report(
                    CreditOrigin::BankCredit,
                    similar_cause.or(doubt).unwrap_or(
                        if source == Source::Typed { TYPED_CAUSE } else { "no export has its day yet" }.into(),
                    ),
                ),
            };
        }
        let is_covered = day <= old_day || is_archived;
        // Files of one format print one transfer alike, so its own bank reference may make this another one.
        let has_new_reference = is_covered
            && has_similar
            && self.get_item(row).transaction.bank_reference.is_some()
            && self.format_start.is_some_and(|start| Some(start) <= day);
        match doubt {
            _ if day < self.firm.bank_from => Action::Skip("it precedes the first day of the source"),
            _ if is_covered && has_similar && !has_new_reference => Action::Skip("its day is booked"),
            None if is_covered => Action::Report(
                origin,
                similar_cause.unwrap_or("its day is booked, but the earlier files lacked it".into()),
            ),
            Some(cause) => Action::Report(origin, similar_cause.unwrap_or(cause)),
            None if day > new_day => Action::Report(CreditOrigin::BankCredit, "its day is not booked yet".into()),
            None => similar_cause.map_or(Action::Book, |cause| Action::Report(origin, cause)),
        }
    }

    /// Asks about a cancelled credit, if its day and amount have more payments than the `booked_count` of its file.
    fn plan_cancellation(&mut self, row: &Row, booked_count: usize) {
        let payments = BTreeSet::from_iter(self.account.list_row_numbers(DocumentKind::Payment, &row.prefix));
        let has_payment = payments.len() > booked_count;
        let prefix = row.prefix.replacen(CREDIT_LABEL, RETURN_LABEL, 1);
        let number = format_number(&prefix, self.account.view.id, &format!("cancelled {prefix}"));
        if has_payment && self.account.find_own_document(DocumentKind::PendingCredit, &number).is_none() {
            let cause = "it is booked, but a later file shows it as cancelled";
            self.apply_action(row, number, Action::Report(CreditOrigin::UnclearDebit, cause.into()));
        }
    }

    fn apply_action(&mut self, row: &Row, number: String, action: Action) {
        let item = &mut self.plan.reports[row.item_index.0].items[row.item_index.1];
        let (day, mut announcement) = (to_protocol_date(item.transaction.booking_date), item.announcement.clone());
        let report = match action {
            Action::Skip(cause) => {
                item.outcome.set_state(ImportState::AlreadySaved, cause.into());
                return self.describe_open_row(row, number);
            }
            Action::Book => {
                item.effect = BankEffect::Payment;
                None
            }
            Action::Report(origin, cause) => {
                let reference = item.is_from_peer.then_some(&*item.transaction.reference);
                let text = format_row_text(&cause, reference, announcement.as_deref());
                item.transfer = Some(get_transfer_id(self.account.view.id, &number));
                item.set_pending(origin, cause, self.period.source);
                Some((origin, text))
            }
        };
        item.number = Some(number.clone());
        let (invoices, origin) = (item.invoices.clone(), report.as_ref().map(|(origin, _)| *origin));
        let pieces = self.account.split_row(Piece { number, amount: row.amount, invoices }, origin);
        let piece_count = pieces.len();
        for (index, Piece { number, amount, invoices }) in pieces.into_iter().enumerate() {
            let announcement = announcement.take_if(|_| index + 1 == piece_count);
            let body = match report.clone() {
                Some((origin, text)) => {
                    let day = if origin == CreditOrigin::OwnDebit { day.add_days(MAX_TRANSFER_DAYS) } else { day };
                    DocumentBody::PendingCredit(PendingCredit { amount, day, invoices, origin, text: Some(text) })
                }
                None => DocumentBody::BankPayment { amount, invoices, announcement, value_date: day },
            };
            self.add_document(Document { number, body }, Some(row.item_index));
        }
    }

    /// Makes the report show that the known `row` with `number` still needs a decision, if it does.
    fn describe_open_row(&mut self, row: &Row, number: String) {
        let item = &mut self.plan.reports[row.item_index.0].items[row.item_index.1];
        if let Some(transfer) = self.account.find_undecided_row(&number, self.period.source, self.period.old_day) {
            item.outcome.set_state(ImportState::Unmatched, transfer.message);
            (item.transfer, item.number) = (Some(transfer.id), Some(number));
        }
    }

    /// Turns each pending bank credit into a question that the new day would end although no row has replaced it, as
    /// when it is from another bank account. `new_numbers` has the rows that may replace one under another number.
    fn keep_unlisted_credits(&mut self, mut new_numbers: BTreeMap<String, Vec<String>>) {
        let mut questions = Vec::new();
        self.account.visit_open_credits(|number, credit, _| {
            let is_ended =
                credit.origin == CreditOrigin::BankCredit && Some(to_civil_date(credit.day)) <= self.period.new_day;
            let Some((prefix, ..)) = split_number(number).filter(|_| is_ended) else { return };
            let rows = new_numbers.get_mut(prefix).filter(|_| !self.listed_numbers.contains(number));
            let is_replaced = |row: &mut String| compare_accounts([row, number]) == Similarity::Same;
            if rows.and_then(|rows| rows.extract_if(.., is_replaced).next()).is_none() {
                questions.push((prefix.to_owned(), number.to_owned(), credit.clone()));
            }
        });
        for (prefix, number, credit) in questions {
            let number = format_number(&prefix, self.account.view.id, &number);
            let cause = "an earlier file had it, and its day was posted without it";
            self.add_document(build_question(number, credit, cause), None);
        }
    }

    fn add_document(&mut self, document: Document, item_index: Option<(usize, usize)>) {
        self.account.add_document(document.clone());
        self.plan.documents.push(PlannedDocument { link: self.account.view.link, document, item_index });
    }
}

impl MatchedTransaction {
    fn set_pending(&mut self, origin: CreditOrigin, cause: String, source: Source) {
        self.effect = match origin {
            CreditOrigin::OwnDebit => BankEffect::OwnDebit,
            CreditOrigin::BankCredit => BankEffect::PendingCredit,
            _ => BankEffect::Question,
        };
        match self.effect {
            BankEffect::OwnDebit => {
                self.outcome.message = Some("it keeps what this firm has paid out of set-offs".into())
            }
            BankEffect::PendingCredit if source != Source::Typed => self.outcome.set_state(ImportState::Held, cause),
            _ => self.outcome.set_state(ImportState::Unmatched, cause),
        }
    }
}
