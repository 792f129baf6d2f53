//! Identifies the receipts of a list of transactions, and finds those that the node lacks.

use std::collections::{HashMap, HashSet};

use jiff::ToSpan;
use sinbrook_protocol::Amount;
use sinbrook_protocol::ledger::DocumentKind;

use super::comparison::{Comparison, KnownInvoice};
use super::credits::sum_capped;
use super::receipts::{Receipt, ReceiptIdentity, get_whole_amount};
use super::report::{ImportedItem, Remedy};
use super::trustline::TrustlineRows;
use crate::import::item::{ImportItem, SettlementKind};
use crate::import::notes::{DoubtfulCredit, Note, build_receipt_id};
use crate::import::preview::is_near_date;
use crate::import::receipts::{MAX_RIVAL_DISTANCE_DAYS, TRANSACTION_SEPARATOR, may_record, may_record_receipt};
use crate::numbers::{get_number_key, hash_text};
use crate::report::ReportError;
use crate::report::receivables::Receivable;

/// The most candidate payments that the row of an invoice names.
const MAX_QUOTED_CANDIDATE_COUNT: usize = 5;

/// What the node has of the receipts of the files. A payment of a file with open amounts is not among them.
#[derive(Default)]
pub(super) struct MatchedReceipts {
    /// Those that no payment records. The amount of an allocated one is zero.
    missing: Vec<Receipt>,
    /// The hashes of the numbers of the payments that record unapplied ones.
    recording_payments: HashSet<String>,
    /// What is allocated of those receipts.
    allocated_amount: Amount,
    /// The hashes of the numbers of the payments that record any receipt. It is empty unless the files have an unapplied
    /// one that no earlier note has matched.
    used_payments: HashSet<String>,
    /// The note and the text of each question whether a payment records a receipt.
    questions: Vec<(Note, String)>,
}

impl Comparison<'_> {
    /// Assigns payments to the receipts of `rows`, notes the result, and removes those that are allocated in full.
    pub(super) fn match_receipts(&mut self, rows: &mut TrustlineRows) -> Result<MatchedReceipts, ReportError> {
        let listed = self.identify_receipts(rows)?;
        if self.options.release {
            self.release_corrected_receipts(&listed)?;
        }
        let is_noted = |id: &String| self.account.notes.recorded_receipts.contains(id);
        let unnoted: Vec<_> = listed.iter().filter(|(_, identity)| !is_noted(&identity.id)).collect();
        let has_unapplied = unnoted.iter().any(|(item, _)| item.amount > Amount::ZERO);
        let mut held = self.account.list_unrecorded_receipts();
        unnoted.iter().for_each(|(_, identity)| _ = held.remove(&identity.id));
        let describe_receipt = |(item, identity): &(ImportItem, ReceiptIdentity)| {
            (identity.id.clone(), (item.issue_date, get_whole_amount(item)))
        };
        let requested: Vec<_> = held.clone().into_iter().chain(unnoted.into_iter().map(describe_receipt)).collect();
        held.extend(listed.iter().filter(|(item, _)| item.amount > Amount::ZERO).map(describe_receipt));
        let (mut assignment, mut matched) =
            (self.account.assign_payments(requested, false)?, MatchedReceipts::default());
        for (id, (payment, payment_date)) in assignment.candidates {
            let Some((date, amount)) = held.get(&id) else { continue };
            let note = Note::Candidate(id.clone(), hash_text(&payment.number));
            if self.options.release && self.account.has_note(&note)? {
                self.account.plan_recorded_receipt(
                    &id,
                    std::slice::from_ref(&payment),
                    &mut self.findings.submissions,
                )?;
                assignment.matches.insert(id, vec![payment]);
            } else {
                let (date, number) = (date.unwrap_or(self.firm.view.today), payment.number);
                let text = format!("the receipt of {amount} on {date} may be payment {number:?} of {payment_date}");
                matched.questions.push((note, text));
            }
        }
        for (item, identity) in listed {
            let (payments, submissions) = (assignment.matches.get(&identity.id), &mut self.findings.submissions);
            // That of an allocated receipt stays open to a nearer receipt, because no hold depends on it.
            if let Some(payments) = payments.filter(|_| item.amount > Amount::ZERO) {
                self.account.plan_recorded_receipt(&identity.id, payments, submissions)?;
            }
            let notes = &self.account.notes;
            let mut hashes = notes.recording_payments.get(&identity.id).cloned().unwrap_or_default();
            if hashes.is_empty() && !notes.listed_receipt_ids.contains(&identity.id) {
                let date = item.issue_date.unwrap_or(self.firm.view.today);
                let note = Note::ListedReceipt(identity.id.clone(), date, get_whole_amount(&item));
                self.account.plan_note(&note, submissions)?;
            }
            hashes.extend(payments.into_iter().flatten().map(|payment| hash_text(&payment.number)));
            if hashes.is_empty() {
                matched.missing.push(Receipt { item, identity: Some(identity) });
            } else if item.amount > Amount::ZERO {
                matched.recording_payments.extend(hashes);
                matched.allocated_amount =
                    sum_capped([matched.allocated_amount, get_whole_amount(&item) - item.amount]);
            }
        }
        if has_unapplied {
            let assigned = assignment.matches.values().flatten().map(|payment| hash_text(&payment.number));
            matched.used_payments = assigned.chain(self.account.notes.claimed_payments.iter().cloned()).collect();
        }
        Ok(matched)
    }

    /// Returns the receipts that the node lacks: those of `matched`, and the `payments` of files with open amounts. Such
    /// a file must also show that the node's payment has not lowered its invoices. Also returns the numbers of the
    /// payments that record the others.
    pub(super) fn list_missing_receipts(
        &self,
        payments: &[ImportItem],
        matched: &MatchedReceipts,
        invoices: &[KnownInvoice],
    ) -> Result<(Vec<Receipt>, HashSet<String>), ReportError> {
        let dated_amounts: Vec<_> = payments.iter().map(|payment| (payment.issue_date, payment.amount)).collect();
        let recorded = self.account.list_receipt_payments(&dated_amounts, false)?;
        let unreduced = invoices.iter().filter(|invoice| invoice.is_stated && invoice.surplus > Amount::ZERO);
        let unapplied_numbers: HashSet<_> = unreduced.flat_map(list_payment_parts).map(|(number, _)| number).collect();
        let (mut unapplied, mut used_numbers) = (HashMap::<_, Vec<_>>::new(), HashSet::new());
        for (payment, date) in &recorded {
            if payment.remainder > Amount::ZERO || unapplied_numbers.contains(&payment.number) {
                unapplied.entry(payment.amount).or_default().push((payment, *date));
            }
            if matched.used_payments.contains(&hash_text(&payment.number)) {
                used_numbers.insert(payment.number.clone());
            }
        }
        let mut missing = Vec::new();
        for item in payments.iter().filter(|item| item.has_open_amount) {
            let is_missing = ![get_whole_amount(item), item.amount].into_iter().any(|amount| {
                let equal = unapplied.entry(amount).or_default();
                let index = (equal.iter()).position(|(payment, date)| {
                    may_record_receipt(payment, *date, item.issue_date, self.firm.view.today)
                });
                index.map(|index| used_numbers.insert(equal.swap_remove(index).0.number.clone())).is_some()
            });
            missing.extend(is_missing.then(|| Receipt { item: item.clone(), identity: None }));
        }
        // A payment that records an unapplied receipt does not also explain what an allocated one has paid.
        let sum_explained = |invoice: &KnownInvoice| {
            let is_recording = |number| matched.recording_payments.contains(&hash_text(number));
            let parts = list_payment_parts(invoice).filter(|(number, _)| is_recording(number));
            sum_capped(parts.map(|(_, amount)| amount)) - invoice.surplus
        };
        let paid = invoices.iter().filter(|invoice| invoice.is_stated && invoice.row.item.settlement.is_some());
        let mut rest = (sum_capped(paid.map(sum_explained)) - matched.allocated_amount).max(Amount::ZERO);
        let mut receipts = matched.missing.clone();
        let mut allocated: Vec<_> = receipts.iter_mut().filter(|receipt| receipt.item.amount == Amount::ZERO).collect();
        allocated.sort_by_key(|receipt| get_whole_amount(&receipt.item) != rest);
        for Receipt { item, .. } in allocated {
            item.amount = rest.min(get_whole_amount(item));
            rest -= item.amount;
        }
        missing.extend(receipts.into_iter().filter(|receipt| receipt.item.amount > Amount::ZERO));
        Ok((missing, used_numbers))
    }

    /// Returns those of `payments` whose value dates or amounts show that they record none of the `missing` receipts. A list
    /// of transactions lacks the receipts of other periods, so the sum of the node's credit proves nothing.
    pub(super) fn list_unrelated_payments<'p>(
        &self,
        payments: impl Iterator<Item = &'p String>,
        missing: &[Receipt],
    ) -> Result<HashSet<&'p String>, ReportError> {
        let mut numbers = HashSet::new();
        if missing.is_empty() || missing.iter().any(|receipt| receipt.identity.is_none()) {
            return Ok(numbers);
        }
        let mut sums = HashMap::new();
        for Receipt { item, .. } in missing {
            let sum = sums.entry(item.issue_date).or_default();
            *sum = sum_capped([*sum, get_whole_amount(item)]);
        }
        for number in payments {
            let payment = self.account.find_exact(DocumentKind::Payment, number)?;
            let Some(Receivable { issue_date: Some(value_date), amount, .. }) = payment else { continue };
            let near_sums = sums.iter().filter(|(date, _)| may_record(value_date, **date, self.firm.view.today));
            // A receipt may be net of a charge of up to a tenth.
            numbers.extend((sum_capped(near_sums.map(|(_, sum)| *sum)).0 < amount.0 - amount.0 / 10).then_some(number));
        }
        Ok(numbers)
    }

    /// Adds the questions of `matched` to those of `rows` and of the unlisted rows that a receipt may have stopped. They get
    /// no command, which would book the money again.
    pub(super) fn ask_about_candidates(
        &mut self,
        matched: MatchedReceipts,
        rows: Vec<&mut ImportedItem>,
    ) -> Result<(), ReportError> {
        let (notes, texts): (Vec<_>, Vec<_>) = matched.questions.into_iter().take(MAX_QUOTED_CANDIDATE_COUNT).unzip();
        if notes.is_empty() {
            return Ok(());
        }
        let question = format!(
            "; {}. If it is the same money, book nothing, and import this file again with --release. \
             Otherwise import the bank statement that has it",
            texts.join(", and ")
        );
        let unlisted = self.findings.unlisted_rows.iter_mut();
        let mut is_asked = false;
        for row in unlisted.filter(|row| row.outcome.trustline_id == Some(self.account.id)).chain(rows) {
            let text = match (&mut row.difference, &mut row.outcome.error) {
                (Some(difference), _)
                    if difference
                        .kind
                        .is_none_or(|kind| kind == SettlementKind::Payment && row.item.settlement.is_none()) =>
                {
                    difference.remedy = Remedy::Release;
                    row.outcome.message.get_or_insert_default()
                }
                (None, Some(error)) if error.code == "unapplied_payment" => &mut error.message,
                _ => continue,
            };
            text.push_str(&question);
            is_asked = true;
        }
        // The receipt may be from an earlier file, so that no row has its hold.
        if !is_asked {
            let open_receipts = self.account.list_open_receipts()?;
            is_asked =
                notes.iter().any(|note| matches!(note, Note::Candidate(id, _) if open_receipts.contains_key(id)));
            let warning = format!("debt of {:?} is held for a receipt{question}", self.account.get_peer_name());
            self.findings.warnings.extend(is_asked.then_some(warning));
        }
        for note in notes.iter().filter(|_| is_asked) {
            self.account.plan_note(note, &mut self.findings.submissions)?;
        }
        Ok(())
    }

    /// Returns the receipts of the lists of transactions among `rows`, and removes those that are allocated in full. These go
    /// first, and the ones that are too old for any payment to record are left out.
    fn identify_receipts(
        &mut self,
        rows: &mut TrustlineRows,
    ) -> Result<Vec<(ImportItem, ReceiptIdentity)>, ReportError> {
        let mut items: Vec<_> = rows.payments.extract_if(.., |item| item.amount == Amount::ZERO).collect();
        let dated_amounts: Vec<_> = items.iter().map(|item| (item.issue_date, item.amount)).collect();
        let payments = self.account.list_receipt_payments(&dated_amounts, false)?;
        let first_date = payments.iter().map(|(_, date)| *date).fold(self.firm.view.today, Ord::min);
        let first_date = first_date.saturating_sub(MAX_RIVAL_DISTANCE_DAYS.days());
        items.retain(|item| {
            item.issue_date.is_none_or(|date| date >= first_date) && get_whole_amount(item) > Amount::ZERO
        });
        items.extend(rows.payments.iter().filter(|item| !item.has_open_amount).cloned());
        let (mut listed, mut counts) = (Vec::new(), HashMap::new());
        for item in items {
            let identity = self.identify_receipt(&item, &mut counts)?;
            listed.push((item, identity));
        }
        self.restore_corrected_ids(listed.iter_mut().map(|(_, identity)| identity).collect());
        Ok(listed)
    }

    /// Ends the holds of the receipts whose transactions are among `listed` only with another amount.
    fn release_corrected_receipts(&mut self, listed: &[(ImportItem, ReceiptIdentity)]) -> Result<(), ReportError> {
        let dates: HashMap<_, _> = listed
            .iter()
            .filter_map(|(item, identity)| identity.transaction_hash.as_ref().zip(item.issue_date))
            .collect();
        let mut ids = HashSet::new();
        for ((hash, _), receipts) in &self.account.notes.transaction_receipts {
            let is_near = |date| dates.get(hash).is_some_and(|other| is_near_date(date, *other));
            ids.extend(receipts.iter().filter(|(_, date)| is_near(*date)).map(|(id, _)| id.clone()));
        }
        listed.iter().for_each(|(_, identity)| _ = ids.remove(&identity.id));
        if ids.is_empty() {
            return Ok(());
        }
        let is_corrected = |part: &DoubtfulCredit, _: &_| part.find_receipt_id().is_some_and(|id| ids.contains(id));
        self.account.end_doubtful_credits(is_corrected, &mut self.findings.submissions)
    }

    /// Gives each new one of `identities` the id under which its transaction is recorded or held, unless another row has that.
    fn restore_corrected_ids(&self, identities: Vec<&mut ReceiptIdentity>) {
        let notes = &self.account.notes;
        let held_ids: HashSet<_> =
            notes.doubtful_credits.values().filter_map(DoubtfulCredit::find_receipt_id).collect();
        let is_known = |id: &String| notes.recorded_receipts.contains(id) || held_ids.contains(id.as_str());
        let mut used_ids: HashSet<_> = identities.iter().map(|identity| identity.id.clone()).collect();
        for identity in identities.into_iter().filter(|identity| !is_known(&identity.id)) {
            if let Some(id) = identity.earlier_ids.iter().find(|id| is_known(id) && !used_ids.contains(*id)) {
                used_ids.insert(id.clone());
                (identity.id, identity.note) = (id.clone(), None);
            }
        }
    }

    /// Returns the identity of the receipt `item`. `counts` has the number of earlier equal rows.
    ///
    /// Equal receipts differ by their ordinals, also if only some reports have the numbers of their transactions.
    fn identify_receipt(
        &mut self,
        item: &ImportItem,
        counts: &mut HashMap<(String, String), usize>,
    ) -> Result<ReceiptIdentity, ReportError> {
        let (number, transaction) = item.number.rsplit_once(TRANSACTION_SEPARATOR).unwrap_or((&item.number, ""));
        let amount = get_whole_amount(item);
        // A note has too little room for every number.
        let hash_number = |number| hash_text(&get_number_key(number));
        let key = hash_text(&format!(
            "{:?} {} {}",
            item.issue_date.map(|date| date.to_string()),
            amount,
            hash_number(number)
        ));
        let count = counts.entry((key.clone(), transaction.into())).or_default();
        *count += 1;
        let (mut ordinal, mut earlier_ids, mut transaction_hash) = (*count, Vec::new(), None);
        // An earlier version had the transaction's number in the note.
        let earlier_note = Note::Receipt(item.issue_date, amount, hash_number(&item.number), ordinal);
        if !transaction.is_empty() {
            let hash = hash_text(&format!("{} {ordinal}", get_number_key(transaction)));
            let earlier = self.account.notes.transaction_receipts.get(&(hash.clone(), amount)).into_iter().flatten();
            // A program may number its transactions anew.
            let near = earlier.filter(|(_, date)| item.issue_date.is_some_and(|other| is_near_date(*date, other)));
            earlier_ids.extend(near.map(|(id, _)| id.clone()));
            let note = Note::Transaction(key.clone(), hash.clone(), item.issue_date.map(|date| (date, amount)));
            self.account.plan_note(&note, &mut self.findings.submissions)?;
            let hashes = self.account.notes.transactions.get(&key).into_iter().flatten();
            ordinal = hashes.take_while(|other| **other != hash).count() + 1;
            transaction_hash = Some(hash);
        }
        let note = Note::Receipt(item.issue_date, amount, hash_number(number), ordinal);
        let note = Some(if self.account.has_note(&earlier_note)? { earlier_note } else { note });
        Ok(ReceiptIdentity { id: build_receipt_id(&key, ordinal), note, earlier_ids, transaction_hash })
    }
}

/// Returns the number of each payment that has paid `invoice`, and by how much.
fn list_payment_parts<'a>(invoice: &'a KnownInvoice) -> impl Iterator<Item = (&'a String, Amount)> + use<'a> {
    invoice.reductions.iter().filter_map(|reduction| match &reduction.source {
        Some((DocumentKind::Payment, number)) => Some((number, reduction.amount)),
        _ => None,
    })
}
