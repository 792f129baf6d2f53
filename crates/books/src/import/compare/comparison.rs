//! The state that the steps of one trustline's comparison share.

use std::collections::{BTreeMap, HashMap, HashSet};

use sinbrook_protocol::ledger::Document;
use sinbrook_protocol::{Amount, Date, LinkId};

use super::credit_notes::CreditNoteEvidence;
use super::identity::{ListedNumbers, QueuedDocuments};
use super::open_amounts::StatedInvoice;
use super::recorded_receipts::MatchedReceipts;
use super::report::{CompareOptions, ImportedItem};
use super::settlements::UnappliedMoney;
use crate::import::bank::StoredCredits;
use crate::import::firm::Firm;
use crate::import::item::{ImportItem, ItemKind, ItemStatus};
use crate::import::notes::SkippedInvoice;
use crate::import::outcome::Submission;
use crate::import::preview::Account;
use crate::report::ReportError;
use crate::report::receivables::{Receivable, Reduction};

pub(super) struct Comparison<'a> {
    pub firm: &'a Firm<'a>,
    pub credits: &'a dyn StoredCredits,
    pub options: &'a CompareOptions,
    /// One of the files is no e-invoice. Only those then show what is unpaid.
    pub has_tables: bool,
    pub listed_numbers: &'a ListedNumbers,
    pub queued: &'a QueuedDocuments,
    pub account: Account<'a>,
    pub findings: &'a mut Findings,
    /// By the saved number of an invoice: the number of its correction, under which a row has less of it open.
    pub renumbered_invoices: HashMap<String, String>,
}

/// The results that belong to no row of a file.
#[derive(Default)]
pub(super) struct Findings {
    pub submissions: Vec<Submission>,
    pub warnings: Vec<String>,
    /// That of the trustline that is being compared.
    pub unapplied_money: UnappliedMoney,
    /// The held invoices that no file lists.
    pub unlisted_rows: Vec<ImportedItem>,
    /// The invoices that a file gives to another customer, by the trustline that has them.
    pub readdressed_rows: BTreeMap<LinkId, Vec<ImportedItem>>,
}

/// The rows of a trustline, by what the node knows of them.
#[derive(Default)]
pub(super) struct IdentifiedRows<'r> {
    pub known_invoices: Vec<&'r mut ImportedItem>,
    /// Also the paid ones, which a saved credit note may have paid.
    pub new_invoices: Vec<&'r mut ImportedItem>,
    /// Also the unclear ones.
    pub new_credit_notes: Vec<&'r mut ImportedItem>,
    /// The saved credit notes that name no invoice, each with the amount that the files show as unapplied.
    pub known_credit_notes: Vec<(Receivable, Amount)>,
    /// The numbers of the other saved credit notes that the files show as unapplied.
    pub unapplied_credit_notes: HashSet<String>,
    /// The unlisted invoices that a row may stand for, each with what that shows as open.
    pub ambiguous_invoices: HashMap<String, Amount>,
    /// The new invoices that are closed or unclear. Other steps may still post those of `new_invoices`.
    pub skipped_invoices: Vec<SkippedInvoice>,
    /// What the files show as open of the new invoices.
    pub stated_invoices: Vec<StatedInvoice>,
    /// The sum of `new_credit_notes`.
    pub new_credit_amount: Amount,
    /// The first day whose set-offs the files show as unapplied.
    pub first_unapplied_set_off: Option<Date>,
    /// The files have unapplied payments of this customer.
    pub has_receipts: bool,
    pub receipts: MatchedReceipts,
    pub evidence: CreditNoteEvidence,
}

/// An invoice that the node has, beside its row.
pub(super) struct KnownInvoice<'r> {
    pub row: &'r mut ImportedItem,
    /// Its remainder includes that of `restored_parts`.
    pub saved: Receivable,
    /// What other invoices restore of it after returned payments.
    pub restored_parts: Vec<Receivable>,
    /// The files say how much of it is open.
    pub is_stated: bool,
    pub reductions: Vec<Reduction>,
    /// What the file has deducted and the node has not, up to the remainder.
    pub difference: Amount,
    /// What the file has deducted, and no sum of its credits and booked set-offs explains. It may exceed the remainder.
    pub unbooked_amount: Amount,
    /// What the file has deducted of it, and the node of another invoice or of none.
    pub explained_amount: Amount,
    /// The credits and exported set-offs that the node has applied to it and the file has not.
    pub surplus: Amount,
    /// What the file has deducted beyond `difference`. Set-offs or other credit have taken its place on the node.
    pub overtaken_amount: Amount,
    /// The cause of `difference`, if the row alone does not show it.
    pub cause: Option<String>,
    /// `difference` equals what the node has on another invoice, and the files lack there.
    pub may_be_reallocated: bool,
}

impl KnownInvoice<'_> {
    /// Takes credit that the node has elsewhere as the cause of `amount` of the difference.
    pub fn explain_amount(&mut self, amount: Amount) {
        (self.difference, self.explained_amount) = (self.difference - amount, self.explained_amount + amount);
    }
}

impl IdentifiedRows<'_> {
    /// Records that `item`, which is refused, may be one of the invoices with `numbers`.
    pub fn add_ambiguous_invoices(&mut self, item: &ImportItem, numbers: impl IntoIterator<Item = String>) {
        let open_amount = match item.status {
            ItemStatus::Open if item.total.map_or(!item.has_open_amount, |total| total <= item.amount) => return,
            ItemStatus::Open => item.amount,
            _ => Amount::ZERO,
        };
        for number in numbers.into_iter().filter(|_| item.kind == ItemKind::Invoice) {
            let least_amount = self.ambiguous_invoices.entry(number).or_insert(open_amount);
            *least_amount = open_amount.min(*least_amount);
        }
    }
}

impl Comparison<'_> {
    pub fn plan_document(&mut self, row: &mut ImportedItem, document: Document) -> Result<(), ReportError> {
        row.outcome.submission_index = Some(self.account.plan_document(document, &mut self.findings.submissions)?);
        Ok(())
    }

    /// Returns whether `row` may end earlier imports' holds on its invoice.
    pub fn may_release(&self, row: &ImportedItem) -> bool {
        self.options.release && !row.is_refused() && !(row.is_e_invoice && self.has_tables)
    }

    /// Returns a row for an `invoice` that no file lists. It is open unless there is a `closing_reason`.
    pub fn build_row(&self, invoice: Receivable, closing_reason: Option<&str>) -> ImportedItem {
        let Receivable { link, number, remainder, issue_date, .. } = invoice;
        let (amount, status) = closing_reason
            .map_or((remainder, ItemStatus::Open), |reason| (Amount::ZERO, ItemStatus::Closed(reason.into())));
        let counterparty = self.firm.get_trustline(link).get_peer_name().into();
        let item = ImportItem { number, amount, counterparty, issue_date, status, ..ImportItem::default() };
        ImportedItem::new(item, self.account.build_outcome())
    }
}
