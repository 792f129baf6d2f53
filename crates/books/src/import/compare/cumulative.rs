//! Stops a construction invoice that may include another one of its trustline, or be included in one.

use std::collections::{HashMap, HashSet};

use jiff::civil::Date;
use sinbrook_protocol::Amount;
use sinbrook_protocol::ledger::DocumentKind;

use super::comparison::Comparison;
use super::report::ImportedItem;
use crate::import::item::{ItemKind, ItemStatus};
use crate::import::notes::{ConstructionInvoice, Note};
use crate::numbers::{get_number_key, hash_text};
use crate::report::ReportError;

/// The credit notes that name an invoice, by the hash of its number key.
#[derive(Default)]
struct NamedCredits {
    /// The sum of the saved ones, also by the date of the invoice.
    saved_amounts: HashMap<(String, Option<Date>), Amount>,
    /// The hash and the amount of each open one in the files.
    listed_amounts: HashSet<(String, Amount)>,
}

impl NamedCredits {
    /// Returns what `invoice` asks for after its credit notes. A listed one may be saved too, so only one that cancels
    /// the whole invoice counts.
    fn get_claimed_amount(&self, invoice: &ConstructionInvoice) -> Amount {
        let (hash, payable) = (&invoice.number_hash, invoice.total - invoice.prepaid);
        if self.listed_amounts.contains(&(hash.clone(), payable)) {
            return Amount::ZERO;
        }
        payable - self.saved_amounts.get(&(hash.clone(), invoice.date)).copied().unwrap_or_default().min(payable)
    }
}

impl Comparison<'_> {
    /// Returns the credit notes of the trustline and of `rows` that name an invoice. One that names none may be for
    /// other debt, whichever invoice the ledger has applied it to.
    fn load_named_credits(&self, rows: &[&mut ImportedItem]) -> Result<NamedCredits, ReportError> {
        let mut credits = NamedCredits::default();
        for record in self.firm.receivables.list_own_documents(self.account.link, DocumentKind::CreditNote)? {
            if let [number] = record.document.get_named_invoices()
                && let Some(invoice) = self.account.find_exact(DocumentKind::Invoice, number)?
            {
                let sum = credits.saved_amounts.entry((hash_number(number), invoice.issue_date)).or_default();
                *sum = Amount::sum_capped([*sum, record.document.get_amount().unwrap_or_default()]);
            }
        }
        let items = rows.iter().map(|row| &row.item);
        credits.listed_amounts = items
            .filter(|item| item.kind == ItemKind::CreditNote && item.status == ItemStatus::Open)
            .filter_map(|item| Some((hash_number(item.invoice.as_ref()?), item.amount)))
            .collect();
        Ok(credits)
    }

    /// Marks those of the new construction invoices in `rows` as unclear, and notes the others for later imports.
    pub(super) fn check_cumulative_invoices(&mut self, rows: &mut [&mut ImportedItem]) -> Result<(), ReportError> {
        if !rows.iter().any(|row| row.item.is_advance) {
            return Ok(());
        }
        // An export says how much of an invoice is open.
        let exported_keys: HashSet<_> = rows
            .iter()
            .filter(|row| !row.is_e_invoice && row.item.has_open_amount)
            .map(|row| get_number_key(&row.item.number))
            .collect();
        let (credits, mut items) = (self.load_named_credits(rows)?, Vec::new());
        for item in rows.iter_mut().filter(|row| row.item.is_advance).map(|row| &mut row.item) {
            let saved = self.account.find_similar_documents(DocumentKind::Invoice, &item.number)?;
            items.push((
                saved.iter().all(|saved| saved.issue_date.is_some_and(|date| Some(date) != item.issue_date)),
                item,
            ));
        }
        items.sort_by_key(|(is_new, item)| (*is_new, item.issue_date, item.amount));
        let is_stale = self.firm.view.stale_links.contains(&self.account.link);
        for (is_new, item) in items {
            let invoice = ConstructionInvoice {
                number_hash: hash_number(&item.number),
                date: item.issue_date,
                total: item.total.unwrap_or(item.amount),
                prepaid: item.total.unwrap_or(item.amount) - item.amount,
                is_cumulative: item.may_be_cumulative,
            };
            let is_doubtful = is_new && !item.is_separate && !exported_keys.contains(&get_number_key(&item.number));
            let others = &self.account.notes.construction_invoices;
            if !is_new && others.iter().any(|other| is_same_invoice(other, &invoice)) {
                continue;
            }
            match is_doubtful.then(|| find_overlapping_invoice(&invoice, others, &credits)).flatten() {
                _ if is_new && item.status != ItemStatus::Open => {}
                Some(other) => {
                    let reason = format!(
                        "it may include the construction invoice of {} to this customer, or be included in it; \
                         issue the amount that it adds by hand, or set --columns kind= if each has only its own work",
                        other.total
                    );
                    (item.status, item.settlement) = (ItemStatus::Unclear(reason), None);
                }
                None if is_doubtful && item.may_be_cumulative && is_stale => {
                    let reason = "it may include a construction invoice that only the customer's node has; \
                                  import it again when that has connected";
                    (item.status, item.settlement) = (ItemStatus::Unclear(reason.into()), None);
                }
                _ => drop(self.account.plan_note(&Note::Construction(invoice), &mut self.findings.submissions)?),
            }
        }
        Ok(())
    }
}

fn hash_number(number: &str) -> String {
    hash_text(&get_number_key(number))
}

/// Returns one of `others` that may include `invoice` or be included in it, if the including one deducts less than the
/// invoices that it may include have asked for. A prepaid amount is often only what has been paid of those.
fn find_overlapping_invoice<'a>(
    invoice: &ConstructionInvoice,
    others: &'a [ConstructionInvoice],
    credits: &NamedCredits,
) -> Option<&'a ConstructionInvoice> {
    let others: Vec<_> = others.iter().filter(|other| credits.get_claimed_amount(other) > Amount::ZERO).collect();
    let deducts_too_little = |later: &ConstructionInvoice| {
        let included = others.iter().copied().chain([invoice]).filter(|earlier| may_include(later, earlier));
        included.map(|earlier| i128::from(credits.get_claimed_amount(earlier).0)).sum::<i128>() > later.prepaid.0.into()
    };
    let earlier = others.iter().rfind(|other| may_include(invoice, other)).filter(|_| deducts_too_little(invoice));
    earlier.or_else(|| others.iter().find(|other| may_include(other, invoice) && deducts_too_little(other))).copied()
}

/// Returns whether the total of `later` may contain that of `earlier`.
fn may_include(later: &ConstructionInvoice, earlier: &ConstructionInvoice) -> bool {
    later.is_cumulative
        && later.total >= earlier.total
        && later.date.zip(earlier.date).is_none_or(|(later, earlier)| later >= earlier)
        && !is_same_invoice(later, earlier)
}

fn is_same_invoice(first: &ConstructionInvoice, second: &ConstructionInvoice) -> bool {
    (&first.number_hash, first.date) == (&second.number_hash, second.date)
}
