//! The amounts of a log that has imported books or bank files.
//!
//! Which invoice a credit or a set-off pays depends on windows, holds and posted days, which the checker does not model.
//! So it takes those choices from the ledger as claims, and verifies them: each amount must come from an entry, no
//! invoice may be paid beyond what is open, and its own sums and statements must give the ledger's balance.

use std::collections::{BTreeMap, HashMap};

use sinbrook_protocol::identity::LiftId;
use sinbrook_protocol::ledger::{
    Direction, Document, DocumentBody, DocumentKind, Entry, EntryRules, ItemEvent, ItemList, OmittedRows, Operation,
    Outcome, Position, Replay, Reserve, Side, Sides, Statement, StatementHeader, StatementRow, TrustlineState,
};
use sinbrook_protocol::{Amount, Date, TrustlineId};

/// Returns whether `entry` has a document that the model of typed documents lacks.
pub(super) fn is_import(entry: &Entry) -> bool {
    let Operation::Document(Document { body, .. }) = &entry.operation else { return false };
    body.get_ledger_version() >= 7
        && !matches!(
            body,
            DocumentBody::Finalize
                | DocumentBody::BankDetails(_)
                | DocumentBody::ConfirmDate { .. }
                | DocumentBody::Amend(_)
        )
}

/// What the ledger says that an entry has done.
#[derive(Clone, Copy, Debug)]
pub(super) enum Claim {
    /// Lifts of this creditor's claims became final.
    Finalized(Side, i128),
    /// The rest of that amount became credit.
    CreditAdded,
    /// An invoice of `creditor` was paid, or without one the credit that it has received.
    Paid { creditor: Side, invoice: Option<u64>, amount: i128, is_bilateral: bool },
}

#[derive(Clone, Copy)]
struct Invoice {
    issue_date: Date,
    total: i128,
    remainder: i128,
    /// Its amount less its set-offs.
    ceiling: i128,
    is_excluded: bool,
}

/// The invoices of one creditor, and the credits on them.
#[derive(Default)]
struct Account {
    /// By sequence number.
    invoices: BTreeMap<u64, Invoice>,
    sequences: HashMap<String, u64>,
    /// The sums of the invoices' remainders, and of what a set-off may take of them.
    open_amount: i128,
    max_set_off: i128,
    credit: i128,
    /// The sequence number of each set-off, the invoice that it has paid or else the credit, and the amount.
    set_offs: Vec<(u64, Option<u64>, i128)>,
    /// The rows of the creditor's last statement.
    rows: BTreeMap<Position, StatementRow>,
    /// What lifts have cancelled of this account, less what is final.
    provisional_amount: i128,
}

pub(super) struct ImportAudit {
    ledger: Replay,
    accounts: Sides<Account>,
    /// The upstream end of each open reservation.
    reservations: HashMap<LiftId, (Side, i128)>,
}

impl Invoice {
    fn get_max_set_off(&self) -> i128 {
        if self.is_excluded { 0 } else { self.remainder.min(self.ceiling).max(0) }
    }
}

impl Account {
    fn update_invoice(&mut self, sequence: u64, change: impl FnOnce(&mut Invoice)) {
        let Some(invoice) = self.invoices.get_mut(&sequence) else { return };
        let earlier = *invoice;
        change(invoice);
        self.open_amount += invoice.remainder - earlier.remainder;
        self.max_set_off += invoice.get_max_set_off() - earlier.get_max_set_off();
    }

    fn pay_invoice(&mut self, sequence: u64, amount: i128, is_set_off: bool) -> Result<(), String> {
        let get_limit = |invoice: &Invoice| if is_set_off { invoice.get_max_set_off() } else { invoice.remainder };
        if !(0..=self.invoices.get(&sequence).map_or(0, get_limit)).contains(&amount) {
            return Err(format!("pays {} of the invoice in entry {sequence}, which is not open", to_amount(amount)));
        }
        self.update_invoice(sequence, |invoice| {
            invoice.remainder -= amount;
            invoice.ceiling -= if is_set_off { amount } else { 0 };
        });
        Ok(())
    }

    fn apply_part(&mut self, part: &Statement) {
        let covered = self.rows.keys().copied().skip_while(|&position| position < part.get_first_position());
        for (index, position) in (0..).zip(Vec::from_iter(covered.take_while(|&position| part.covers(position)))) {
            if part.omitted.as_ref().is_none_or(|OmittedRows(indexes)| indexes.contains(&index)) {
                self.rows.remove(&position);
            }
        }
        self.rows.extend(part.rows.iter().map(|row| (Position::from_number(&row.invoice), row.clone())));
        if part.is_last_part() {
            self.apply_statement(part.header);
        }
    }

    /// Overwrites the open amounts and the credit, less the set-offs that the statement lacks.
    fn apply_statement(&mut self, header: StatementHeader) {
        let covered = self.invoices.iter().filter(|(_, invoice)| invoice.issue_date <= header.posted_through);
        let mut open_amounts = BTreeMap::from_iter(covered.map(|(&sequence, _)| (sequence, 0)));
        let find_row = |row: &StatementRow| Some((*self.sequences.get(&row.invoice)?, i128::from(row.open.0)));
        open_amounts.extend(self.rows.values().filter_map(find_row));
        self.credit = header.credit.0.into();
        for &(_, invoice, amount) in self.set_offs.iter().filter(|(sequence, ..)| *sequence > header.set_offs_through) {
            match invoice {
                Some(sequence) => drop(open_amounts.entry(sequence).and_modify(|open| *open -= amount)),
                None => self.credit += amount,
            }
        }
        for (sequence, open) in open_amounts {
            self.credit -= open.min(0);
            self.update_invoice(sequence, |invoice| invoice.remainder = open.max(0));
        }
    }

    fn get_debt(&self) -> i128 {
        self.open_amount - self.credit - self.provisional_amount
    }
}

fn to_amount(amount: i128) -> Amount {
    Amount(amount as i64)
}

impl ImportAudit {
    pub fn new(trustline: TrustlineId) -> Self {
        Self { ledger: Replay::new(trustline), accounts: Sides::default(), reservations: HashMap::new() }
    }

    /// Returns the ledger's state, whose amounts every entry so far has verified.
    pub fn get_state(&self) -> &TrustlineState {
        &self.ledger.state
    }

    /// Applies the next `entry`. An error says what is wrong with its amounts.
    pub fn apply_entry(&mut self, entry: &Entry) -> Result<(), String> {
        let claims = self.collect_claims(entry)?;
        self.verify_entry(entry, claims)
    }

    pub fn collect_claims(&mut self, entry: &Entry) -> Result<Vec<Claim>, String> {
        let mut claims = Vec::new();
        let mut observe = |event: ItemEvent<'_>| {
            claims.push(match event {
                ItemEvent::Finalized { creditor, amount } => Claim::Finalized(creditor, amount.0.into()),
                ItemEvent::Added(item) if item.id.is_credit() => Claim::CreditAdded,
                ItemEvent::Paid { source, item, amount } => Claim::Paid {
                    creditor: item.creditor,
                    invoice: (!item.id.is_credit()).then_some(item.id.sequence),
                    amount: amount.0.into(),
                    is_bilateral: source.is_none(),
                },
                _ => return,
            })
        };
        self.ledger.apply_observed(entry, &mut observe).map_err(|rejection| format!("is invalid: {rejection}"))?;
        Ok(claims)
    }

    pub fn verify_entry(&mut self, entry: &Entry, mut claims: Vec<Claim>) -> Result<(), String> {
        let author = entry.get_author();
        match &entry.operation {
            Operation::Document(document) => self.apply_document(entry, document),
            Operation::Reserve(reserve) => self.apply_reserve(author, reserve)?,
            Operation::ReserveV1(reserve) => self.apply_reserve(author, &Reserve::from(*reserve))?,
            Operation::Settle(settle) => {
                let reservation = self.reservations.remove(&settle.lift_id);
                if let Some((upstream, amount)) = reservation.filter(|_| settle.outcome != Outcome::Aborted) {
                    self.accounts[upstream].provisional_amount += amount;
                    if entry.rules < EntryRules::Version7 {
                        claims.insert(0, Claim::Finalized(upstream, amount));
                    }
                }
            }
            _ => {}
        }
        self.apply_claims(claims)?;
        self.compare_amounts()
    }

    fn apply_document(&mut self, entry: &Entry, document: &Document) {
        let (sequence, account) = (self.ledger.state.head.entry_count, &mut self.accounts[entry.get_author()]);
        let amount = i128::from(document.get_amount().unwrap_or_default().0);
        match &document.body {
            DocumentBody::Statement(part) if part.header.list == ItemList::Receivables => account.apply_part(part),
            DocumentBody::Exclude { invoice, exclusion } => {
                let sequence = account.sequences.get(invoice).copied().unwrap_or_default();
                // A closed invoice keeps no exclusion.
                account.update_invoice(sequence, |invoice| {
                    invoice.is_excluded = exclusion.is_some() && invoice.remainder > 0
                });
            }
            DocumentBody::Correction { invoice, total, issue_date, .. } => {
                let sequence = account.sequences.get(invoice).copied().unwrap_or_default();
                account.update_invoice(sequence, |invoice| {
                    let increase = (i128::from(total.0) - invoice.total).max(0);
                    (invoice.total, invoice.ceiling) = (invoice.total + increase, invoice.ceiling + increase);
                    invoice.issue_date = *issue_date;
                });
            }
            body if let Some(fields) = document.get_invoice() => {
                let is_excluded = matches!(body, DocumentBody::ImportedInvoice { exclusion: Some(_), .. });
                let issue_date = fields.issue_date.unwrap_or(entry.booked_at.get_date());
                account.sequences.insert(document.number.clone(), sequence);
                account.invoices.insert(
                    sequence,
                    Invoice { issue_date, total: amount, remainder: 0, ceiling: amount, is_excluded },
                );
                account.update_invoice(sequence, |invoice| invoice.remainder = amount);
            }
            _ if matches!(document.get_kind(), DocumentKind::Payment | DocumentKind::CreditNote) => {
                account.credit += amount
            }
            _ => {}
        }
    }

    fn apply_reserve(&mut self, upstream: Side, reserve: &Reserve) -> Result<(), String> {
        let (amount, own, other) =
            (i128::from(reserve.amount.0), &self.accounts[upstream], &self.accounts[upstream.get_opposite()]);
        let restorable_amount = i128::from(self.ledger.state.get_provisional_amount(upstream).0);
        let max_amount = match reserve.direction {
            Direction::Cancel => {
                (own.max_set_off + other.credit + restorable_amount).min(own.get_debt() - other.get_debt())
            }
            Direction::Restore => restorable_amount,
        };
        self.reservations.insert(reserve.lift_id, (upstream, amount));
        (amount <= max_amount)
            .then_some(())
            .ok_or_else(|| format!("reserves {}, above {}", reserve.amount, to_amount(max_amount)))
    }

    fn apply_claims(&mut self, claims: Vec<Claim>) -> Result<(), String> {
        let sequence = self.ledger.state.head.entry_count;
        // The creditor of the lifts that became final with the amount that has paid nothing yet, and the bilateral sums.
        let (mut lift, mut bilateral_amounts) = (None, Sides([0; 2]));
        for claim in claims {
            match claim {
                Claim::Finalized(creditor, amount) => {
                    self.accounts[creditor].provisional_amount -= amount;
                    self.accounts[creditor].credit += amount;
                    lift = Some((creditor, amount));
                }
                Claim::CreditAdded => {
                    lift.take()
                        .into_iter()
                        .for_each(|(creditor, rest)| self.accounts[creditor].set_offs.push((sequence, None, rest)));
                }
                Claim::Paid { creditor, invoice, amount, is_bilateral } => {
                    lift.take_if(|(_, rest)| *rest == 0);
                    let is_set_off = is_bilateral || lift.is_some();
                    if is_bilateral {
                        bilateral_amounts[creditor] += amount;
                    } else {
                        self.accounts[creditor].credit -= amount;
                        lift.iter_mut().for_each(|(_, rest)| *rest -= amount);
                    }
                    let account =
                        &mut self.accounts[if invoice.is_some() { creditor } else { creditor.get_opposite() }];
                    match invoice {
                        Some(invoice) => account.pay_invoice(invoice, amount, is_set_off)?,
                        None => account.credit -= amount,
                    }
                    let part = (sequence, invoice, if invoice.is_some() { amount } else { -amount });
                    account.set_offs.extend(is_set_off.then_some(part));
                }
            }
        }
        let [first, second] = bilateral_amounts.0.map(to_amount);
        (first == second).then_some(()).ok_or_else(|| format!("sets {first} off against {second}"))
    }

    fn compare_amounts(&self) -> Result<(), String> {
        let (state, debtor, creditor) = (&self.ledger.state, Side::Follower, Side::Sequencer);
        let (own, other) = (&self.accounts[creditor], &self.accounts[debtor]);
        let provisional_amount = state.get_provisional_amount(debtor) - state.get_provisional_amount(creditor);
        let amounts = [
            ("a debt", state.get_debt(debtor) + state.get_over_limit_amount(debtor), own.get_debt() - other.get_debt()),
            ("a provisional amount", provisional_amount, own.provisional_amount - other.provisional_amount),
            ("claims of the sequencer", state.get_claims(creditor), own.open_amount + other.credit),
            ("claims of the follower", state.get_claims(debtor), other.open_amount + own.credit),
        ];
        match amounts.into_iter().find(|&(_, amount, expected)| i128::from(amount.0) != expected) {
            Some((name, amount, expected)) => Err(format!("leaves {name} of {amount}, not {}", to_amount(expected))),
            None if own.credit.min(other.credit) < 0 => Err("uses more credit than there is".into()),
            None => Ok(()),
        }
    }
}
