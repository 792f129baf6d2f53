//! Decides whether a row is a document of a trustline, although its number may be spelled differently or reused.

use std::collections::{HashMap, HashSet};
use std::rc::Rc;

use jiff::civil::Date;
use sinbrook_formats::import::dates::is_date;
use sinbrook_formats::import::vocabulary::VOCABULARY;
use sinbrook_formats::import::{ImportItem, ItemKind, RowError};
use sinbrook_formats::numbers::{append_year, get_number_key, remove_year};
use sinbrook_protocol::Amount;
use sinbrook_protocol::ledger::Side;

use super::draft::AccountDraft;
use super::saved::SavedDocument;
use super::{Planner, Row};

/// Two dates that are closer may be one document's, corrected across the new year.
const MIN_REUSE_DAYS: i32 = 90;
/// A spreadsheet replaces the further digits of a number by zeros.
const SPREADSHEET_DIGIT_COUNT: usize = 15;

impl SavedDocument {
    pub fn has_amount_of(&self, item: &ImportItem) -> bool {
        [item.total, Some(item.amount)].contains(&Some(self.amount))
    }

    /// Returns its date, if that is in another year than the date of `item`.
    fn find_other_year_date(&self, item: &ImportItem) -> Option<Date> {
        let date = item.issue_date?;
        // A document without a date was not issued long after it was saved.
        let is_earlier = (date - self.booking_date).get_days() >= MIN_REUSE_DAYS;
        self.issue_date
            .or(is_earlier.then_some(self.booking_date))
            .filter(|saved_date| saved_date.year() != date.year())
    }
}

/// What a row is to a trustline.
pub(super) enum DocumentMatch {
    Known(SavedDocument),
    /// A new document, which gets this number.
    New(String),
}

/// The numbers of one creditor's documents of one kind.
#[derive(Default)]
struct KindNumbers {
    /// By number key.
    by_key: HashMap<Box<str>, Numbers>,
    /// By each shorter ending of the key: `2027 5` and `5` for `re 2027 5`.
    by_ending: HashMap<Box<str>, Numbers>,
}

/// Each number is in one list for each part of its key, and most lists have one number.
type Numbers = Vec<Rc<str>>;

type UnlistedInvoices = HashMap<(Option<Date>, Amount), String>;

/// Finds the documents of one creditor. It reads all their numbers only once a row has no exact match.
pub(super) struct NumberIndex<'a> {
    planner: &'a Planner<'a>,
    creditor: Side,
    rows: &'a [Row<'a>],
    /// The rows by number key.
    listed_items: Option<HashMap<String, Vec<&'a ImportItem>>>,
    kinds: HashMap<ItemKind, KindNumbers>,
    /// By date and amount: the open invoices that no row has, for rows of e-invoices and for those of tables.
    unlisted_invoices: [Option<UnlistedInvoices>; 2],
}

impl<'a> NumberIndex<'a> {
    /// `rows` are all that the files have for the account of `creditor`.
    pub fn new(planner: &'a Planner<'a>, creditor: Side, rows: &'a [Row<'a>]) -> Self {
        Self {
            planner,
            creditor,
            rows,
            listed_items: None,
            kinds: HashMap::new(),
            unlisted_invoices: Default::default(),
        }
    }

    /// Frees the numbers, which take over 1 KB for each row. A later look-up reads them again.
    pub fn release_numbers(&mut self) {
        (self.listed_items, self.kinds) = Default::default();
    }

    /// Makes later rows find the document with `number`, which is planned.
    pub fn add_number(&mut self, kind: ItemKind, number: &str) {
        self.kinds.get_mut(&kind).into_iter().for_each(|numbers| numbers.add_number(number));
    }

    /// Returns the document that `item` is, or why that is ambiguous.
    pub fn identify_item(&mut self, draft: &mut AccountDraft, item: &ImportItem) -> Result<DocumentMatch, RowError> {
        let (creditor, kind) = (self.creditor, item.kind.get_document_kind());
        let exact_match = draft.find_document(creditor, kind, &item.number).map(SavedDocument::from);
        if let Some(saved) =
            exact_match.filter(|saved| item.issue_date.is_some() && saved.issue_date == item.issue_date)
        {
            return Ok(DocumentMatch::Known(saved));
        }
        self.load_numbers(draft, item.kind);
        let (key, numbers) = (get_number_key(&item.number), &self.kinds[&item.kind]);
        let mut read_documents = |groups: Vec<&Numbers>| -> Vec<SavedDocument> {
            let numbers = groups.into_iter().flat_map(|numbers| numbers.iter().rev());
            numbers.filter_map(|number| Some(draft.find_document(creditor, kind, number)?.into())).collect()
        };
        let mut candidates = read_documents(Vec::from_iter(numbers.by_key.get(&*key)));
        if candidates.is_empty() {
            // Some reports leave out the prefix of a number.
            let groups = list_endings(&key).filter_map(|ending| numbers.by_key.get(ending));
            candidates = read_documents(groups.chain(numbers.by_ending.get(&*key)).collect());
            candidates.retain(|saved| !self.has_own_row(saved, item) && is_prefix_variant(item, saved));
        }
        if candidates.is_empty() && may_be_converted(&item.number) && !self.planner.has_statement() {
            let index = usize::from(item.row.is_some());
            let invoices = self.unlisted_invoices[index].take().unwrap_or_else(|| {
                let invoices =
                    draft.list_open_invoices(creditor).into_iter().filter(|saved| !self.has_own_row(saved, item));
                invoices.map(|saved| ((saved.issue_date, saved.amount), saved.number)).collect()
            });
            let invoices = self.unlisted_invoices[index].insert(invoices);
            let mut amounts = item.total.into_iter().chain([item.amount]);
            if let Some(number) = amounts.find_map(|amount| invoices.get(&(item.issue_date, amount))) {
                let message = format!("a spreadsheet may have converted {number:?}; format the column as text");
                return Err(RowError::new("ambiguous_number", message));
            }
        }
        self.choose_candidate(item, &key, candidates)
    }

    /// Returns the spelling under which the creditor has the invoice that a credit note names as `number`.
    pub fn find_invoice_number(&mut self, draft: &mut AccountDraft, number: &str) -> Option<String> {
        self.load_numbers(draft, ItemKind::Invoice);
        self.kinds[&ItemKind::Invoice].by_key.get(&*get_number_key(number))?.last().map(ToString::to_string)
    }

    fn list_items(&self, key: &str) -> &[&'a ImportItem] {
        self.listed_items.as_ref().and_then(|items| items.get(key)).map_or(&[], Vec::as_slice)
    }

    /// Returns whether a file of the same format as that of `item` has `saved` too. An export and an e-invoice may spell
    /// one number differently.
    fn has_own_row(&self, saved: &SavedDocument, item: &ImportItem) -> bool {
        self.list_items(&get_number_key(&saved.number)).iter().any(|other| other.row.is_some() == item.row.is_some())
    }

    fn load_numbers(&mut self, draft: &AccountDraft, kind: ItemKind) {
        if self.kinds.contains_key(&kind) {
            return;
        }
        let items = || self.rows.iter().map(|row| row.item);
        let listed_items = self.listed_items.get_or_insert_with(|| {
            let mut listed_items = HashMap::<_, Vec<_>>::new();
            items().for_each(|item| listed_items.entry(get_number_key(&item.number)).or_default().push(item));
            listed_items
        });
        let reference_keys: Vec<_> =
            items().flat_map(ImportItem::list_references).map(|text| get_number_key(text)).collect();
        let last_parts: HashSet<_> = listed_items.keys().chain(&reference_keys).map(|key| get_last_part(key)).collect();
        let mut numbers = KindNumbers::default();
        for (number, _) in draft.list_numbers(self.creditor, kind.get_document_kind()) {
            if last_parts.contains(get_last_part(&get_number_key(&number))) {
                numbers.add_number(&number);
            }
        }
        self.kinds.insert(kind, numbers);
    }

    fn choose_candidate(
        &self,
        item: &ImportItem,
        key: &str,
        mut candidates: Vec<SavedDocument>,
    ) -> Result<DocumentMatch, RowError> {
        let other_years: Vec<_> =
            candidates.extract_if(.., |saved| saved.find_other_year_date(item).is_some()).collect();
        if candidates.iter().any(|saved| remove_year(&saved.number) == item.number) {
            candidates.retain(|saved| remove_year(&saved.number) == item.number);
        }
        if let [first, second, ..] = &candidates[..] {
            let message =
                format!("it may be {:?} or {:?}; export its exact number and its date", first.number, second.number);
            return Err(RowError::new("ambiguous_number", message));
        }
        if let Some(saved) = candidates.pop() {
            return Ok(DocumentMatch::Known(saved));
        }
        let Some(date) = item.issue_date.filter(|_| !other_years.is_empty()) else {
            return Ok(DocumentMatch::New(item.number.clone()));
        };
        let is_listed = |year| self.list_items(key).iter().any(|other| other.issue_date.map(Date::year) == Some(year));
        for saved in other_years {
            let saved_date = saved.find_other_year_date(item).unwrap_or(date);
            let is_near = (date - saved_date).get_days().abs() < MIN_REUSE_DAYS;
            if self.planner.options.yearly_numbers || is_listed(saved_date.year()) {
                continue;
            }
            // A statement gives the same balance either way.
            if self.planner.has_statement() && is_near {
                return Ok(DocumentMatch::Known(saved));
            }
            if !self.planner.has_statement() && (is_near || saved.has_amount_of(item)) {
                let message = format!(
                    "its number is saved with the date {saved_date} and the amount {}; \
                     if numbers restart each year and this is another document, set the option yearly-numbers",
                    saved.amount
                );
                return Err(RowError::new("ambiguous_number", message));
            }
        }
        Ok(DocumentMatch::New(append_year(&item.number, date.year())))
    }
}

impl KindNumbers {
    fn add_number(&mut self, number: &str) {
        let (key, number) = (get_number_key(number), Rc::<str>::from(number));
        let add_to = |lists: &mut HashMap<Box<str>, Numbers>, key: &str| {
            lists.entry(key.into()).or_insert_with(|| Vec::with_capacity(1)).push(number.clone());
        };
        list_endings(&key).for_each(|ending| add_to(&mut self.by_ending, ending));
        add_to(&mut self.by_key, &key);
    }
}

/// Returns whether `saved`, whose number differs from that of `item` by a prefix, has its date or else its amount.
fn is_prefix_variant(item: &ImportItem, saved: &SavedDocument) -> bool {
    match item.issue_date.zip(saved.issue_date) {
        Some((date, saved_date)) => {
            date == saved_date && (saved.has_amount_of(item) || item.total.is_none() || saved.is_listed)
        }
        None => saved.has_amount_of(item),
    }
}

fn list_endings(key: &str) -> impl Iterator<Item = &str> {
    key.match_indices(' ').map(|(index, _)| &key[index + 1..])
}

pub(super) fn get_last_part(key: &str) -> &str {
    key.rsplit(' ').next().unwrap_or(key)
}

/// Returns whether `number` may be what a spreadsheet has made of another: a date such as `Jan-27`, or a rounded integer.
fn may_be_converted(number: &str) -> bool {
    if number.bytes().all(|byte| byte.is_ascii_digit()) {
        return number.len() > SPREADSHEET_DIGIT_COUNT && number.trim_end_matches('0').len() <= SPREADSHEET_DIGIT_COUNT;
    }
    is_date(number) || VOCABULARY.find_month(number.trim_matches(char::is_numeric)).is_some()
}
