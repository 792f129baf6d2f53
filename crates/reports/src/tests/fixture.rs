//! Firms with real books, to whose logs a test appends entries directly.

use serde::Serialize;
use serde_json::{Value, json};
pub use sinbrook_formats::test_support::*;
use sinbrook_protocol::identity::Authenticator;
use sinbrook_protocol::ledger::*;
use sinbrook_protocol::storage::{StoredEntry, TrustlineRecord};
use sinbrook_protocol::{Amount, Identity, LinkId, Signer, Time, TrustlineId};
use tempfile::TempDir;

use super::memory_ledger::MemoryLedger;
use crate::journal::write_journal;
use crate::lists::{Filter, InvoiceFilter, list_invoices};
use crate::notices::get_first_provisional_date;
use crate::period::{MICROSECONDS_PER_DAY, Period};
use crate::statement::{Evidence, Format, Statement, StatementKind, StatementScope};
use crate::{Cursor, Projection, ReportError, Snapshot};

pub struct Firm {
    pub identity: Identity,
    pub profile: Profile,
    pub directory: TempDir,
    pub projection: Projection,
}

/// A trustline between two firms, which are named by their index.
struct Log {
    firms: [usize; 2],
    replay: Replay,
    entries: Vec<StoredEntry>,
}

#[derive(Default)]
pub struct Network {
    pub firms: Vec<Firm>,
    logs: Vec<Log>,
    pub now: Time,
    /// The version whose rules the next entries have.
    pub ledger_version: u16,
    /// Since when peers are blocked or written off.
    pub departures: std::collections::BTreeMap<TrustlineId, Time>,
}

impl Network {
    /// Opens a trustline between the first firm and each other one.
    pub fn new(names: &[&str]) -> Self {
        Self::with_seeds(&Vec::from_iter(names.iter().copied().zip(1..)))
    }

    /// Does the same for firms with the given names and seeds of their keys.
    pub fn with_seeds(names: &[(&str, u8)]) -> Self {
        let create_firm = |&(name, seed): &(&str, u8)| {
            let (identity, directory) = (Identity::from_seed([seed; 32]), TempDir::new().unwrap());
            let projection = Projection::new(directory.path(), identity.get_public_key());
            let profile = Profile { name: name.into(), currency: "EUR".into(), ..Profile::default() };
            Firm { identity, profile, directory, projection }
        };
        let firms = names.iter().map(create_firm).collect();
        let now = Time(i64::from(FIRST_DATE) * MICROSECONDS_PER_DAY);
        let mut network = Self { firms, now, ledger_version: 2, ..Self::default() };
        for peer in 1..names.len() {
            let replay = Replay::new(network.get_trustline_id(peer));
            network.logs.push(Log { firms: [0, peer], replay, entries: Vec::new() });
            for (issuer, other) in [(0, peer), (peer, 0)] {
                let profile = network.firms[issuer].profile.clone();
                network.issue_document(issuer, other, "open", DocumentBody::build_opening(profile, build_terms(None)));
            }
        }
        network
    }

    pub fn get_trustline_id(&self, peer: usize) -> TrustlineId {
        TrustlineId::from_keys(self.firms[0].identity.get_public_key(), self.firms[peer].identity.get_public_key())
    }

    pub fn advance_days(&mut self, day_count: i64) {
        self.now = self.now.shift(day_count * MICROSECONDS_PER_DAY);
    }

    pub fn get_debt(&self, debtor: usize, creditor: usize) -> Amount {
        self.logs[debtor.max(creditor) - 1].replay.state.get_debt(self.get_side(debtor, creditor))
    }

    pub fn get_state(&self, peer: usize) -> &TrustlineState {
        &self.logs[peer - 1].replay.state
    }

    pub fn get_side(&self, firm: usize, peer: usize) -> Side {
        Side::from_keys(self.firms[firm].identity.get_public_key(), self.firms[peer].identity.get_public_key())
    }

    pub fn append_entry(&mut self, author: usize, peer: usize, operation: Operation) -> Result<(), Rejection> {
        let side = self.get_side(author, peer);
        let log = &mut self.logs[author.max(peer) - 1];
        let sequence = log.replay.state.head.entry_count + 1;
        let origin = match side {
            Side::Sequencer => Origin::Sequencer,
            Side::Follower => Origin::Follower { nonce: sequence, authenticator: Authenticator([0; 16]) },
        };
        self.now = self.now.shift(1);
        let entry = Entry {
            booked_at: self.now,
            origin,
            rules: match self.ledger_version {
                ..4 => EntryRules::Version3,
                4..7 => EntryRules::VERSION_4,
                10 => EntryRules::Version10,
                _ => EntryRules::LATEST,
            },
            operation,
        };
        let is_held = log.replay.apply(&entry)?.is_held;
        let stored =
            StoredEntry { sequence, hash: log.replay.state.head.hash, entry, is_held, sequencer_signature: None };
        log.entries.push(stored);
        Ok(())
    }

    pub fn issue_document(&mut self, issuer: usize, peer: usize, number: &str, body: DocumentBody) {
        self.append_entry(issuer, peer, Operation::Document(Document { number: number.into(), body })).unwrap();
    }

    pub fn rename_firm(&mut self, firm: usize, peer: usize, name: &str) {
        let profile = Profile { name: name.into(), ..self.firms[firm].profile.clone() };
        self.issue_document(firm, peer, name, DocumentBody::Amend(profile.into_settings().into()));
    }

    pub fn append_lift(&mut self, creditor: usize, debtor: usize, lift_index: u8, units: i64) {
        self.append_entry(creditor, debtor, build_reserve(lift_index, units)).unwrap();
        self.append_entry(creditor, debtor, build_settle(lift_index, true)).unwrap();
    }

    /// Returns the current logs of `firm`.
    pub fn build_ledger(&self, firm: usize) -> MemoryLedger {
        let mut ledger = MemoryLedger::default();
        for log in self.logs.iter().filter(|log| log.firms.contains(&firm)) {
            let (peer, head) = (&self.firms[log.firms[0] + log.firms[1] - firm].identity, log.replay.state.head);
            let signature = peer.sign(&head.get_signed_message(self.get_trustline_id(log.firms[1])));
            let (peer_key, peer_head) = (peer.get_public_key(), Some(SignedHead { head, signature }));
            let record = TrustlineRecord {
                peer_head,
                ledger_version: self.ledger_version,
                ..TrustlineRecord::new(peer_key, log.replay.state.clone())
            };
            ledger.logs.push((record, log.entries.clone()));
        }
        ledger
    }

    pub fn read_books(&self, firm: usize) -> (MemoryLedger, Snapshot) {
        let ledger = self.build_ledger(firm);
        let snapshot = self.firms[firm].projection.catch_up(&ledger, &self.departures).unwrap();
        (ledger, snapshot)
    }

    /// Returns `number remainder held_amount status` for each invoice, oldest first.
    pub fn describe_invoices(&self, firm: usize) -> Vec<String> {
        let page = list_invoices(&self.read_books(firm).1, &Filter::default(), &InvoiceFilter::default(), None, 1_000);
        let items = serde_json::to_value(page.unwrap().items).unwrap();
        let describe = |item| join_fields(item, &["number", "remainder", "held_amount", "status"]);
        items.as_array().unwrap().iter().rev().map(describe).collect()
    }

    /// Returns the journal of the first firm.
    pub fn write_journal(&self, period: Period) -> String {
        let ((ledger, snapshot), mut output) = (self.read_books(0), Vec::new());
        write_journal(&snapshot, &ledger, period, &mut output).unwrap();
        String::from_utf8(output).unwrap()
    }

    /// Returns the JSON statement of the first firm.
    pub fn read_statement(&self, scope: Scope, period: Period) -> Value {
        serde_json::from_str(&self.write_statement(0, scope, period, Format::Json)).unwrap()
    }

    /// Returns the statement that `firm` makes of its first trustline, or of all.
    pub fn write_statement(&self, firm: usize, scope: Scope, period: Period, format: Format) -> String {
        let ((ledger, snapshot), firm) = (self.read_books(firm), &self.firms[firm]);
        let provisional_from = Some(get_first_provisional_date(self.now));
        let scope = StatementScope { kind: scope.0, link: scope.1, period, provisional_from };
        let statement = Statement::read(&snapshot, &ledger, &firm.profile, scope).unwrap();
        let evidence = Evidence::collect(&statement, &ledger, &firm.identity).unwrap();
        let mut output = Vec::new();
        statement.write(format, Some(&evidence), &mut output).unwrap();
        String::from_utf8(output).unwrap()
    }
}

pub type Scope = (StatementKind, Option<LinkId>);
pub const COUNTERPARTY: Scope = (StatementKind::Counterparty, Some(LinkId(0)));
pub const TRUSTLINE_SET_OFFS: Scope = (StatementKind::SetOffs, Some(LinkId(0)));
pub const TRUSTLINE_NOTICES: Scope = (StatementKind::Notices, Some(LinkId(0)));
pub const ALL_NOTICES: Scope = (StatementKind::Notices, None);
pub const ALL_SET_OFFS: Scope = (StatementKind::SetOffs, None);

/// Reads every page of a list, and returns `fields` of each item.
pub fn read_all<T: Serialize>(fields: &[&str], list: impl Fn(Option<Cursor>) -> Result<T, ReportError>) -> Vec<String> {
    let (mut items, mut cursor) = (Vec::new(), None);
    loop {
        let page = json!(list(cursor).unwrap());
        items.extend(page["items"].as_array().unwrap().iter().map(|item| join_fields(item, fields)));
        cursor = page["next_cursor"].as_str().map(|cursor| cursor.parse().unwrap());
        if cursor.is_none() {
            return items;
        }
    }
}

pub fn join_fields(object: &Value, names: &[&str]) -> String {
    names
        .iter()
        .map(|name| object[name].as_str().map_or_else(|| object[name].to_string(), Into::into))
        .collect::<Vec<_>>()
        .join(" ")
}

/// Returns the days from `first_day` to `last_day` of January 2027.
pub fn build_period(first_day: i8, last_day: i8) -> Period {
    let [from, to] = [first_day, last_day].map(|day| Some(jiff::civil::date(2027, 1, day)));
    Period { from, to }
}
