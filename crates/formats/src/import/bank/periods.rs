//! Finds the days on which the pages, periods, numbers or balances of bank statements show that rows are missing.

use std::collections::{BTreeMap, BTreeSet, HashSet};

use jiff::ToSpan;
use jiff::civil::{Date, Weekday};
use sinbrook_protocol::Amount;

use super::statement::BankStatement;

/// The weekdays between two periods are counted up to this number.
const MAX_MISSING_DAYS: usize = 366;

/// Days that may lack rows.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Gap {
    /// The first of them.
    pub first_day: Date,
    /// The last of them.
    pub last_day: Date,
    /// What shows it.
    pub cause: String,
}

/// A page of a camt message or statement.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Page {
    pub number: u64,
    pub is_last: bool,
    /// The id of the message, if that is paginated as a whole.
    pub message_id: Option<String>,
}

/// What one file states about consecutive days of one account. Periods are ordered by their accounts, days and pages.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Period {
    /// Its identifier and its currency.
    pub account: (Option<String>, Option<String>),
    pub first_day: Date,
    pub page: Option<Page>,
    pub last_day: Date,
    /// It is a statement that states `first_day`. A report or a notification may exist only for the days with rows.
    pub has_stated_start: bool,
    pub has_stated_end: bool,
    pub sequence_number: Option<u64>,
    pub opening_balance: Option<Amount>,
    pub closing_balance: Option<Amount>,
    /// The sum of its booked entries, if that must be the difference of its balances.
    pub total: Option<Amount>,
}

impl Period {
    fn build_gap(&self, first_day: Date, cause: String) -> Gap {
        let account = self.account.0.as_ref().map(|account| format!(" of account {account}")).unwrap_or_default();
        let cause = format!("the statement{account} from {} {cause}", self.first_day);
        Gap { first_day, last_day: self.last_day.max(first_day), cause }
    }

    /// Appends `next` if that is its next page, and returns whether it is.
    fn append_page(&mut self, next: &Self) -> bool {
        let Some((page, next_page)) = self.page.as_mut().zip(next.page.as_ref()) else { return false };
        let is_next = self.account == next.account && !page.is_last && next_page.number - 1 == page.number;
        if is_next {
            *page = next_page.clone();
            self.total = self.total.zip(next.total).map(|(first, second)| Amount::sum_capped([first, second]));
            (self.closing_balance, self.sequence_number) = (next.closing_balance, next.sequence_number);
            (self.last_day, self.has_stated_end) = (self.last_day.max(next.last_day), next.has_stated_end);
        }
        is_next
    }

    /// Returns the gap between `previous` and this later period of the same account.
    fn find_gap_after(&self, previous: &Self) -> Option<Gap> {
        // A period that the file does not state may end within its last day.
        let first_day = if previous.has_stated_end { previous.last_day.tomorrow().ok()? } else { previous.last_day };
        let is_weekday = |day: Date| !matches!(day.weekday(), Weekday::Saturday | Weekday::Sunday);
        let balances = previous.closing_balance.zip(self.opening_balance);
        let numbers = previous.sequence_number.zip(self.sequence_number);
        let weekday_count =
            first_day.series(1.day()).take_while(|day| *day < self.first_day).filter(|day| is_weekday(*day));
        let weekday_count = weekday_count.take(MAX_MISSING_DAYS).count() as u64;
        // Many banks issue no statement for a day without rows, and some number theirs by the year or the date.
        let cause = match (balances, numbers) {
            _ if self.first_day <= previous.last_day => return None,
            (Some((closing, opening)), _) if closing != opening => {
                format!("opens with the balance {opening}, but the one before it closes with {closing}")
            }
            (None, Some((first, second)))
                if (1..=weekday_count).contains(&second.saturating_sub(first).saturating_sub(1)) =>
            {
                format!("has the sequence number {second}, but the one before it has {first}")
            }
            (None, None) if previous.has_stated_end && self.has_stated_start && weekday_count > 0 => {
                format!("leaves a gap after the one that ends on {}", previous.last_day)
            }
            _ => return None,
        };
        let last_day = if self.has_stated_start { self.first_day.yesterday().ok()? } else { self.first_day };
        Some(Gap { last_day: last_day.max(first_day), ..self.build_gap(first_day, cause) })
    }
}

/// Returns the first day from which `statements` cover each account whose period they state, and some account at all.
pub fn find_first_day(statements: &[BankStatement]) -> Option<Date> {
    let mut starts = BTreeMap::new();
    for period in statements.iter().flat_map(|statement| &statement.periods) {
        let (day, is_stated) = starts.entry(&period.account.0).or_insert((period.first_day, false));
        (*day, *is_stated) = (period.first_day.min(*day), *is_stated || period.has_stated_start);
    }
    let stated_days = starts.into_values().filter_map(|(day, is_stated)| is_stated.then_some(day));
    stated_days.chain(statements.iter().filter_map(BankStatement::get_first_day).min()).max()
}

/// Returns the gaps within and between `statements`, earliest first.
pub fn list_gaps(statements: &[BankStatement]) -> Vec<Gap> {
    let mut gaps = Vec::from_iter(statements.iter().flat_map(|statement| statement.gaps.iter().cloned()));
    let pages = BTreeSet::from_iter(statements.iter().flat_map(|statement| &statement.periods));
    let message_pages = pages.iter().filter_map(|period| period.page.as_ref());
    let message_pages =
        HashSet::<_>::from_iter(message_pages.filter_map(|page| Some((page.message_id.as_ref()?, page.number))));
    let lacks_page =
        |page: &Page, number| page.message_id.as_ref().is_none_or(|id| !message_pages.contains(&(id, number)));
    let (mut pages, mut previous) = (pages.into_iter().peekable(), None::<Period>);
    while let Some(mut period) = pages.next().cloned() {
        let first_page = period.page.clone().filter(|page| page.number > 1 && lacks_page(page, page.number - 1));
        while pages.next_if(|next| period.append_page(next)).is_some() {}
        let last_page = period.page.as_ref().filter(|page| !page.is_last && lacks_page(page, page.number + 1));
        let missing_number = first_page.as_ref().map(|page| page.number - 1).or(last_page.map(|page| page.number + 1));
        previous.take_if(|previous| previous.account != period.account);
        if let Some(number) = missing_number {
            // The days of a missing page are unknown, unless the period is stated.
            let first_day = if first_page.is_some() && !period.has_stated_start { Date::MIN } else { period.first_day };
            let gap = period.build_gap(first_day, format!("lacks page {number}"));
            gaps.push(Gap { last_day: if period.has_stated_end { gap.last_day } else { Date::MAX }, ..gap });
        } else if let Some(((opening, closing), total)) =
            period.opening_balance.zip(period.closing_balance).zip(period.total)
            && closing - opening != total
        {
            let cause = format!("has entries of {total} in all, but its balance goes from {opening} to {closing}");
            gaps.push(period.build_gap(period.first_day, cause));
        }
        // Two files that name no account may be those of two accounts, and a notification has only some rows.
        if period.account.0.is_some() && (period.has_stated_start || period.closing_balance.is_some()) {
            gaps.extend(previous.as_ref().and_then(|previous| period.find_gap_after(previous)));
            previous = previous.filter(|previous| previous.last_day > period.last_day).or(Some(period));
        }
    }
    gaps.sort_unstable();
    gaps
}
