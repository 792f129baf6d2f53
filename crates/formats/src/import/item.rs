//! The content of a file of invoices, whatever its format.

use std::collections::{BTreeSet, HashSet};
use std::fmt;

use jiff::civil::Date;
use serde::{Deserialize, Serialize};
use sinbrook_protocol::Amount;
use sinbrook_protocol::ledger::{DocumentKind, Exclusion, ItemList};
use thin_vec::ThinVec;
use utoipa::ToSchema;

use super::error::ImportError;
use super::field::Layout;
use super::layout::ColumnLayout;
use crate::numbers::get_number_key;

/// The direction in which a document moves the counterparty's debt.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
#[schema(as = ImportItemKind)]
pub enum ItemKind {
    /// Raises it.
    #[default]
    Invoice,
    /// Lowers it.
    CreditNote,
}

/// Which of this firm's two accounts with each counterparty a file lists.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum FileSide {
    /// What customers owe to this firm.
    #[default]
    Receivables,
    /// What this firm owes to its suppliers.
    Payables,
}

/// Whether a file shows a document as owed.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub enum ItemStatus {
    /// Nothing in the file closes it.
    #[default]
    Open,
    /// Nothing is owed, for this reason.
    Closed(Closure, String),
    /// The file does not prove what is owed, for this reason.
    Unclear(String),
}

/// What has closed a document.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Closure {
    /// Payments or credits.
    Paid,
    /// It is a draft, void, written off, or paid at a cash register, so no source has a payment for it.
    Void,
    /// A corrected invoice, which may replace it or add to it.
    Corrected,
}

/// Why the money of a document may move without a transfer by the customer.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ItemExclusion {
    /// `assigned`, `collected` or `other`.
    #[schema(value_type = String)]
    pub cause: Exclusion,
    /// The field that shows it, for people.
    pub reason: String,
}

impl ItemExclusion {
    pub(super) fn new(cause: Exclusion, reason: String) -> Box<Self> {
        Box::new(Self { cause, reason })
    }
}

/// A document as a file states it.
// An import holds up to 200,000 of them, so a list that is mostly empty takes only a pointer.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ImportItem {
    /// The line of a CSV file on which it starts.
    pub row: Option<u64>,
    /// A negative invoice is a credit note.
    pub kind: ItemKind,
    /// The issuer's number.
    pub number: String,
    /// The amount that is still to be paid or credited. It is never negative.
    pub amount: Amount,
    /// The ISO 4217 code, or else the symbol beside the amount, if the file has one.
    pub currency: Option<String>,
    /// The customer's name or account code.
    pub counterparty: String,
    /// The customer's other names and identifiers.
    #[serde(default, skip_serializing_if = "ThinVec::is_empty")]
    #[schema(value_type = Vec<String>)]
    pub counterparty_aliases: ThinVec<String>,
    /// The names and identifiers of the seller, if the file has any.
    #[serde(default, skip_serializing_if = "ThinVec::is_empty")]
    #[schema(value_type = Vec<String>)]
    pub seller: ThinVec<String>,
    /// Those of the firm that is to be paid, if it is not the seller.
    #[serde(default, skip_serializing_if = "ThinVec::is_empty")]
    #[schema(value_type = Vec<String>)]
    pub payee: ThinVec<String>,
    /// The date on the document.
    pub issue_date: Option<Date>,
    /// The date by which it is to be paid.
    pub due_date: Option<Date>,
    /// The number of the invoice that a credit note corrects.
    pub invoice: Option<String>,
    /// Why its money may move without a transfer by the customer. That keeps an invoice out of clearing.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub exclusion: Option<Box<ItemExclusion>>,
    /// The numbers of the invoices that a credit note corrects, if it has several. The share of each is unknown.
    #[serde(skip)]
    pub shared_invoices: ThinVec<String>,
    /// The amount before payments and credits, if the file has it.
    #[serde(skip)]
    pub total: Option<Amount>,
    /// The day of its last payment, if the file has it.
    #[serde(skip)]
    pub paid_date: Option<Date>,
    /// Its status says that its rest is credited or written off, so a part may be paid.
    #[serde(skip)]
    pub is_written_off: bool,
    /// The file keeps `amount` up to date with payments and credits.
    #[serde(skip)]
    pub has_open_amount: bool,
    /// The file has a column of paid amounts.
    #[serde(skip)]
    pub has_paid_amount: bool,
    /// By its type or its prepaid amount, an earlier invoice may have a part of its total.
    #[serde(skip)]
    pub may_overlap: bool,
    /// It is an invoice whose `amount` is the customer's credit.
    #[serde(skip)]
    pub is_overpaid: bool,
    /// It is no invoice, and its `amount` raises the customer's debt.
    #[serde(skip)]
    pub is_debit: bool,
    /// It has free text, which may say that it is factored or collected.
    #[serde(skip)]
    pub has_note: bool,
    /// What the file says about its payment.
    #[serde(skip)]
    pub status: ItemStatus,
}

/// A row or document that is not posted.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct SkippedItem {
    /// The line of a CSV file on which it starts.
    pub row: Option<u64>,
    /// Its number, which may be empty.
    pub number: String,
    /// The other firm, which may be empty.
    pub counterparty: String,
    /// Its amount before payments, if it has one.
    pub amount: Option<Amount>,
    /// Why it is not posted.
    pub reason: String,
}

/// The content of a file.
#[derive(Clone, Debug, Default)]
pub struct ParsedFile {
    /// The layout that the file has.
    pub layout: Layout,
    /// Whether it lists receivables or payables.
    pub side: SideDecision,
    /// Invoices and credit notes of every status, in the order of the file.
    pub items: Vec<ImportItem>,
    /// Customers' payments that no open amount in the file accounts for.
    pub payments: Vec<ImportItem>,
    /// The payments that are applied to invoices in full. Only their totals are not zero.
    pub allocated_payments: Vec<ImportItem>,
    /// Open refunds and journal entries, which only a statement counts.
    pub debits: Vec<ImportItem>,
    /// The rows that are no items.
    pub skipped: Vec<SkippedItem>,
    /// How its columns were read.
    pub column_layout: ColumnLayout,
}

/// What a file says by itself, without a node.
#[derive(Clone, Debug, Serialize)]
pub struct FileListing {
    /// The recognized format.
    pub layout: Layout,
    /// The side that it most likely lists. A warning says if that needs confirmation.
    pub side: FileSide,
    /// The open documents.
    pub items: Vec<ImportItem>,
    /// The documents whose debt the file does not prove.
    pub refused: Vec<SkippedItem>,
    /// Drafts, paid invoices, totals and the like.
    pub skipped: Vec<SkippedItem>,
    /// How its columns were read.
    #[serde(flatten)]
    pub column_layout: ColumnLayout,
    /// Why a node may not post all of `items`.
    pub warnings: Vec<String>,
}

impl FileSide {
    pub(super) fn parse_name(name: &str) -> Option<Self> {
        [Self::Receivables, Self::Payables].into_iter().find(|side| side.to_string() == name)
    }
}

impl fmt::Display for FileSide {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        self.serialize(formatter)
    }
}

impl ImportItem {
    /// Turns a document with a negative amount into one of the other kind, and closes one without an amount.
    pub(super) fn normalize_sign(mut self) -> Self {
        if self.total.filter(|total| *total != Amount::ZERO).unwrap_or(self.amount) < Amount::ZERO {
            self.kind = if self.kind == ItemKind::Invoice { ItemKind::CreditNote } else { ItemKind::Invoice };
        }
        if self.amount == Amount::ZERO && self.status == ItemStatus::Open {
            self.status = ItemStatus::Closed(Closure::Paid, "nothing is left to pay".into());
        }
        self.is_overpaid &= !matches!(self.status, ItemStatus::Closed(Closure::Void, _));
        if matches!(self.status, ItemStatus::Closed(..)) && !self.is_overpaid {
            // An open amount of zero says nothing about the total.
            let amount = std::mem::take(&mut self.amount);
            self.total = self.total.or((amount != Amount::ZERO || !self.has_open_amount).then_some(amount));
        }
        if self.kind == ItemKind::Invoice {
            self.set_references([]);
        }
        Self { amount: self.amount.abs(), total: self.total.map(Amount::abs), ..self }
    }

    /// Sets the invoices that it corrects to the distinct ones of `numbers`.
    pub(super) fn set_references(&mut self, numbers: impl IntoIterator<Item = String>) {
        let mut keys = HashSet::new();
        self.shared_invoices = numbers.into_iter().filter(|number| keys.insert(get_number_key(number))).collect();
        self.invoice = if keys.len() == 1 { self.shared_invoices.pop() } else { None };
    }

    /// Returns the numbers of the invoices that it corrects.
    pub fn list_references(&self) -> impl Iterator<Item = &String> {
        self.invoice.iter().chain(&self.shared_invoices)
    }

    /// Returns the amount before payments and credits, or else the open one.
    pub fn get_total(&self) -> Amount {
        self.total.unwrap_or_default().max(self.amount)
    }

    /// Returns whether payments or credits have closed it.
    pub fn is_paid(&self) -> bool {
        matches!(self.status, ItemStatus::Closed(Closure::Paid, _))
    }

    /// Returns whether it is an open invoice whose file would not show a part payment.
    pub(super) fn may_hide_payment(&self) -> bool {
        (self.kind, &self.status) == (ItemKind::Invoice, &ItemStatus::Open)
            && !(self.has_open_amount || self.has_paid_amount)
    }

    /// Returns this item as a row that is skipped for `reason`.
    pub fn to_skipped(&self, reason: &str) -> SkippedItem {
        let (number, counterparty) = (self.number.clone(), self.counterparty.clone());
        SkippedItem {
            row: self.row,
            number,
            counterparty,
            amount: self.total.or(Some(self.amount)),
            reason: reason.into(),
        }
    }
}

impl ParsedFile {
    /// Returns the number of documents, with the skipped ones.
    pub fn count_documents(&self) -> usize {
        self.items.len() + self.skipped.len()
    }

    /// Returns whether it has e-invoices, which show no payment that followed their issue.
    pub fn is_e_invoice(&self) -> bool {
        matches!(self.layout, Layout::Ubl | Layout::Cii | Layout::Ksef | Layout::Fatturapa)
    }

    /// Returns the side that it lists, or most likely lists while that needs confirmation.
    pub fn get_side(&self) -> FileSide {
        self.side.side
    }

    /// Fails if one of its columns or its side needs confirmation.
    pub fn check_confirmed(&self) -> Result<(), ImportError> {
        self.column_layout.check_confirmed().and_then(|()| self.check_side_confirmed())
    }

    /// Fails if its side needs confirmation.
    pub fn check_side_confirmed(&self) -> Result<(), ImportError> {
        self.side.question.clone().map_or(Ok(()), |cause| Err(ImportError::UnconfirmedSide(cause)))
    }

    /// Returns the entries to add to the node's [`ConfirmedLayouts`](super::ConfirmedLayouts).
    pub fn list_confirmations(&self) -> impl Iterator<Item = (String, String)> {
        self.column_layout.confirmation.clone().into_iter().chain(self.side.confirmation.clone())
    }

    /// Returns a message for each counterparty with an allocated receipt and an invoice that would not show it.
    pub fn list_hidden_payments(&self) -> impl Iterator<Item = (&ImportItem, String)> {
        let flagged_items =
            self.items.iter().filter(|item| !self.allocated_payments.is_empty() && item.may_hide_payment());
        let flagged_names: HashSet<_> = flagged_items.map(|item| &item.counterparty).collect();
        let mut listed_names = BTreeSet::new();
        let payments = (self.allocated_payments.iter())
            .filter(move |item| flagged_names.contains(&item.counterparty) && listed_names.insert(&item.counterparty));
        payments.map(|item| {
            let name = &item.counterparty;
            (
                item,
                format!(
                    "an allocated receipt of {name:?} may have paid a part of an open invoice; export the paid amounts"
                ),
            )
        })
    }

    /// Sorts the documents by their status.
    pub fn into_listing(self) -> FileListing {
        let describe_payment = |ImportItem { counterparty, amount, .. }: &ImportItem| {
            format!("{counterparty:?} has {amount} of unapplied payments or credits, and owes that much less")
        };
        let mut warnings = Vec::from_iter(self.check_side_confirmed().err().map(|error| error.to_string()));
        warnings.extend(self.payments.iter().map(describe_payment));
        warnings.extend(self.list_hidden_payments().map(|(_, message)| message));
        let Self { layout, mut skipped, column_layout, .. } = self;
        let (mut items, mut refused) = (Vec::new(), Vec::new());
        for item in self.items {
            warnings
                .extend(item.payee.first().map(|payee| format!("{:?} is owed to the payee {payee:?}", item.number)));
            match &item.status {
                ItemStatus::Open => items.push(item),
                ItemStatus::Closed(_, reason) => skipped.push(item.to_skipped(reason)),
                ItemStatus::Unclear(reason) => refused.push(item.to_skipped(reason)),
            }
        }
        skipped.sort_by_key(|item| item.row);
        FileListing { layout, side: self.side.side, items, refused, skipped, column_layout, warnings }
    }
}

impl ItemKind {
    /// Returns the kind of the document that posts such an item.
    pub fn get_document_kind(self) -> DocumentKind {
        if self == Self::Invoice { DocumentKind::Invoice } else { DocumentKind::CreditNote }
    }
}

impl FileSide {
    /// Returns the list that a complete export of this side states.
    pub fn get_list(self) -> ItemList {
        if self == Self::Receivables { ItemList::Receivables } else { ItemList::Payables }
    }
}

/// The side of a file, and what its owner still has to confirm or has confirmed.
#[derive(Clone, Debug, Default)]
pub struct SideDecision {
    /// The side that it lists, or most likely lists.
    pub side: FileSide,
    /// Why the side needs confirmation.
    pub question: Option<String>,
    /// The entry to add to the node's confirmed layouts.
    pub confirmation: Option<(String, String)>,
}
