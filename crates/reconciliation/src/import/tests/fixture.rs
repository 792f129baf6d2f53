//! The firm `Mill` with its customers `Nord` and `Deli`, whose logs follow the ledger's real rules in memory.

use std::cell::RefCell;
use std::collections::BTreeMap;

use jiff::ToSpan;
use jiff::civil::{Date, date};
use sinbrook_formats::calendar::to_protocol_date;
use sinbrook_formats::import::{FormatOptions, ImportError, parse_file};
use sinbrook_formats::test_support::{build_reserve, build_settle, build_terms, parse_query};
use sinbrook_protocol::ledger::*;
use sinbrook_protocol::{Amount, Identity, LinkId, Signer, Time, TrustlineId};
use sinbrook_reports::ReportError;

use crate::import::{ImportContext, ImportOptions, ImportPlan, plan_import};
use crate::memory_log::MemoryLog;
use crate::payments::{AccountLog, AccountView, FirmView, LogReader};

pub const PEER_NAMES: [&str; 2] = ["Nord", "Deli"];
pub const OWN_SIDE: Side = Side::Follower;
pub const PEER_SIDE: Side = Side::Sequencer;

/// Returns the date of `day`, which counts from 1 January 2027.
pub fn get_date(day: i32) -> Date {
    date(2027, 1, 1) + (day - 1).days()
}

#[derive(Clone)]
pub struct Log {
    id: TrustlineId,
    entries: MemoryLog,
    pub ledger_version: u16,
    pub account_code: Option<String>,
    /// The documents that wait while the peer is offline.
    pub outbox: Option<Vec<Document>>,
}

#[derive(Clone)]
pub struct Mill {
    pub logs: RefCell<Vec<Log>>,
    pub firm: FirmView,
    pub has_chosen_source: bool,
    pub has_collection_answer: bool,
    pub collects_all_customers: bool,
    pub booked_sequences: BTreeMap<TrustlineId, u64>,
    event_count: i64,
}

impl LogReader for Mill {
    fn read_account<T>(
        &self,
        link: LinkId,
        query: impl FnOnce(&TrustlineState, &mut dyn AccountLog) -> T,
    ) -> Result<T, ReportError> {
        Ok(self.logs.borrow_mut()[link.get_index()].entries.read_account(query))
    }
}

impl Mill {
    /// Starts on day 10, with the default source.
    pub fn new() -> Self {
        let [own_key, keys @ ..] = [0, 1, 2].map(|seed| Identity::from_seed([seed; 32]).get_public_key());
        let build_log = |key| {
            let id = TrustlineId::from_keys(own_key, key);
            Log { id, entries: MemoryLog::new(id), ledger_version: 11, account_code: None, outbox: None }
        };
        let (bank_from, bank_posted_through, booked_sequences) = Default::default();
        let firm = FirmView {
            source: Source::Typed,
            bank_from,
            bank_posted_through,
            currency: "EUR".into(),
            today: get_date(10),
        };
        let logs = Vec::from(keys.map(build_log)).into();
        let mut mill = Self {
            logs,
            firm,
            has_chosen_source: false,
            has_collection_answer: false,
            collects_all_customers: false,
            booked_sequences,
            event_count: 0,
        };
        for (index, peer_name) in PEER_NAMES.into_iter().enumerate() {
            for (side, name) in [(OWN_SIDE, "Mill"), (PEER_SIDE, peer_name)] {
                let profile = Profile { name: name.into(), currency: "EUR".into(), ..Profile::default() };
                mill.issue_document(index, side, "open", DocumentBody::build_opening(profile, build_terms(None)))
                    .unwrap();
            }
        }
        mill.set_payment_runs(true);
        mill
    }

    /// Makes all firms attest that they pay only by their nodes' payment runs, which suspends the clearing windows.
    pub fn set_payment_runs(&mut self, is_attested: bool) {
        for (index, side) in [(0, OWN_SIDE), (0, PEER_SIDE), (1, PEER_SIDE)] {
            let body = DocumentBody::Amend(vec![Setting::PaymentRun(is_attested)]);
            self.issue_document(index, side, &format!("payment run {is_attested}"), body).unwrap();
        }
    }

    fn advance_clock(&mut self) -> Time {
        self.event_count += 1;
        Time(i64::from(to_protocol_date(self.firm.today).0) * 86_400_000_000 + self.event_count)
    }

    fn append_entry(&mut self, index: usize, author: Side, operation: Operation) -> Result<(), Rejection> {
        let booked_at = self.advance_clock();
        self.logs.get_mut()[index].entries.append_entry(booked_at, EntryRules::LATEST, author, operation)
    }

    pub fn issue_document(
        &mut self,
        index: usize,
        issuer: Side,
        number: &str,
        body: DocumentBody,
    ) -> Result<(), Rejection> {
        self.append_entry(index, issuer, Operation::Document(Document { number: number.into(), body }))
    }

    /// Cancels `units` of the debt of `Nord` by a lift, and makes that final.
    pub fn set_off(&mut self, units: i64) {
        let lift_index = self.event_count as u8;
        self.append_entry(0, OWN_SIDE, build_reserve(lift_index, units)).unwrap();
        self.append_entry(0, OWN_SIDE, build_settle(lift_index, true)).unwrap();
        self.issue_document(0, OWN_SIDE, &format!("finalize {lift_index}"), DocumentBody::Finalize).unwrap();
    }

    /// Makes later imports attest all set-offs so far.
    pub fn book_set_offs(&mut self) {
        self.booked_sequences =
            self.logs.get_mut().iter().map(|log| (log.id, log.entries.replay.state.head.entry_count)).collect();
    }

    /// Returns what the peer `index` owes, and what may be set off of the debt of `debtor`.
    pub fn read_amounts(&mut self, index: usize, debtor: Side) -> [Amount; 2] {
        let now = self.advance_clock();
        let state = &self.logs.get_mut()[index].entries.replay.state;
        [state.get_debt(debtor), state.get_clearable_amount(debtor, now)]
    }

    /// Plans the import of `files` with the parameters of `query`.
    pub fn plan_files(&mut self, files: &[String], query: &str) -> Result<ImportPlan, ImportError> {
        let now = self.advance_clock();
        let build_view = |(log, link): (&Log, u32)| AccountView {
            link: LinkId(link),
            id: log.id,
            side: OWN_SIDE,
            peer_name: log.entries.replay.state.parties[PEER_SIDE].profile.name.clone(),
            account_code: log.account_code.clone(),
            has_caught_up: true,
            ledger_version: log.ledger_version,
            state: log.entries.replay.state.clone(),
            queued_documents: log.outbox.iter().flatten().cloned().collect(),
        };
        let context = ImportContext {
            firm: self.firm.clone(),
            accounts: self.logs.get_mut().iter().zip(0..).map(build_view).collect(),
            names: vec!["Mill".into()],
            now,
            has_chosen_source: self.has_chosen_source,
            has_collection_answer: self.has_collection_answer,
            booked_export: None,
            booked_sequences: self.booked_sequences.clone(),
        };
        let (format, options): (FormatOptions, ImportOptions) = (parse_query(query), parse_query(query));
        let options = ImportOptions { has_collected_all: self.collects_all_customers, ..options };
        let files = files.iter().map(|text| parse_file(text.as_bytes(), &format)).collect::<Result<_, _>>()?;
        let plan = plan_import(&context, self, files, &options)?;
        plan.check_confirmed(&options).map(|()| plan)
    }

    /// Queues or saves the planned `document`, which the ledger must accept.
    pub fn submit_document(&mut self, link: LinkId, document: Document) {
        let log = &mut self.logs.get_mut()[link.get_index()];
        assert!(document.body.get_ledger_version() <= log.ledger_version, "the peer cannot read {document:?}");
        match &mut log.outbox {
            Some(outbox) => outbox.push(document),
            None => self.issue_document(link.get_index(), OWN_SIDE, &document.number, document.body).unwrap(),
        }
    }
}
