//! The real parsers, planners and ledger in one process. It does the work of the service layer and of the replicas, and
//! draws the lifts of each edge at random.

use std::cell::RefCell;
use std::collections::BTreeMap;

use serde::de::DeserializeOwned;
use serde_json::{Value, json};
use sinbrook_formats::calendar::to_protocol_date;
use sinbrook_formats::import::{FormatOptions, RowError, bank, parse_file};
use sinbrook_protocol::ledger::*;
use sinbrook_protocol::{Amount, LinkId, Time, TrustlineId};
use sinbrook_reconciliation::import::{ImportContext, ImportOptions, plan_import};
use sinbrook_reconciliation::payments::{
    self, AccountLog, FirmView, LogReader, StatementOptions, Transfer, plan_statements,
};
use sinbrook_reports::ReportError;
use sinbrook_service::BankOptions;
use sinbrook_service::requests::DocumentRequest;

use crate::backend::{AccountView, Backend, InvoiceView, Request, Response};
use crate::world::{ACCOUNTS, Cents, Day, FIRM_NAMES, Random, SetOffs, UNIT, get_date, parse_number};

/// The documents and rows of one log, and the set-offs that its events have shown.
#[derive(Default)]
struct Store {
    documents: BTreeMap<DocumentKey, DocumentRecord>,
    rows: RowTable,
    /// By sequence number: the index of the invoice's event.
    invoices: BTreeMap<u64, usize>,
    set_offs: Sides<SetOffs>,
    /// What the entry that is being applied has finalized, and not allocated yet.
    finalized: Option<(Side, Amount)>,
}

impl History for Store {
    fn find_document(&mut self, key: &DocumentKey) -> Option<DocumentRecord> {
        self.documents.get(key).cloned()
    }

    fn read_rows(&self, queue: Queue, from: Position, limit: usize) -> Vec<(Position, Row)> {
        self.rows.read_rows(queue, from, limit)
    }

    fn record_event(&mut self, event: ItemEvent<'_>) {
        match event {
            ItemEvent::Finalized { creditor, amount } => self.finalized = Some((creditor, amount)),
            ItemEvent::Paid { source, item, amount } if source.is_none() || self.finalized.is_some() => {
                self.finalized.iter_mut().for_each(|(_, rest)| *rest -= amount);
                match item.id.is_credit() {
                    true => self.set_offs[item.creditor.get_opposite()].add_part(None, -amount.0),
                    false => {
                        self.set_offs[item.creditor].add_part(self.invoices.get(&item.id.sequence).copied(), amount.0)
                    }
                }
            }
            ItemEvent::Added(_) if let Some((creditor, rest)) = self.finalized.take() => {
                self.set_offs[creditor].add_part(None, rest.0)
            }
            _ => {}
        }
    }
}

impl AccountLog for Store {
    fn list_numbers(&self, issuer: Side, kind: DocumentKind, prefix: &str, limit: usize) -> Vec<(String, u64)> {
        let records = self.documents.range(DocumentKey { issuer, kind, number: prefix.into() }..);
        let records =
            records.take_while(|(key, _)| (key.issuer, key.kind) == (issuer, kind) && key.number.starts_with(prefix));
        records.take(limit).map(|(key, record)| (key.number.clone(), record.sequence)).collect()
    }
}

struct Link {
    /// The side of the creditor of the account with this link's index.
    side: Side,
    state: TrustlineState,
    store: RefCell<Store>,
    outboxes: Sides<Vec<Document>>,
    secrets: Vec<Secret>,
    lifted_amount: Cents,
    /// The views of the current state.
    views: Option<[AccountView; 2]>,
}

pub struct MemoryBackend {
    links: [Link; 3],
    firms: [FirmView; 3],
    /// By firm: the entry counts of all links at each export of set-offs.
    exports: [Vec<[u64; 3]>; 3],
    absent_firm: Option<usize>,
    now: Time,
    /// The number of documents after which the current request is killed.
    remaining_step_count: usize,
    random: Random,
    /// Lifts commit at once and stay, as when their share of paid invoices is measured.
    has_plain_lifts: bool,
}

struct FirmLogs<'a>(&'a MemoryBackend, usize);

impl LogReader for FirmLogs<'_> {
    fn read_account<T>(
        &self,
        link: LinkId,
        query: impl FnOnce(&TrustlineState, &mut dyn AccountLog) -> T,
    ) -> Result<T, ReportError> {
        let link = &self.0.links[list_links(self.1)[link.get_index()]];
        Ok(query(&link.state, &mut *link.store.borrow_mut()))
    }
}

fn list_links(firm: usize) -> [usize; 2] {
    [firm, (firm + 2) % 3]
}

fn get_id(link: usize) -> TrustlineId {
    TrustlineId([link as u8; 16])
}

fn parse_query<T: DeserializeOwned>(query: &str) -> T {
    serde_urlencoded::from_str(query).unwrap()
}

impl MemoryBackend {
    pub fn new(mut random: Random, has_plain_lifts: bool) -> Self {
        let links = [0, 1, 2].map(|link| {
            let (store, outboxes, secrets, lifted_amount, views) = Default::default();
            let (side, state) = (random.draw_item(&Side::ALL).unwrap(), TrustlineState::new(get_id(link)));
            Link { side, state, store, outboxes, secrets, lifted_amount, views }
        });
        let firm = FirmView {
            source: Source::Typed,
            bank_from: None,
            bank_posted_through: None,
            currency: "EUR".into(),
            today: get_date(0),
        };
        let (firms, (exports, absent_firm), now) = ([(); 3].map(|()| firm.clone()), Default::default(), Time(0));
        let mut backend =
            Self { links, firms, exports, absent_firm, now, remaining_step_count: usize::MAX, random, has_plain_lifts };
        backend.start_day(0);
        for (account, (firm, _)) in ACCOUNTS.into_iter().enumerate() {
            let profile = Profile { name: FIRM_NAMES[firm].into(), currency: "EUR".into(), ..Profile::default() };
            let terms = Terms {
                granted_limit: Amount(10_000 * UNIT),
                accepted_limit: Amount(10_000 * UNIT),
                daily_approval_limit: None,
            };
            backend.submit_body(firm, account % 3, DocumentBody::build_opening(profile, terms)).unwrap();
        }
        backend
    }

    fn get_side(&self, firm: usize, link: usize) -> Side {
        if firm == link { self.links[link].side } else { self.links[link].side.get_opposite() }
    }

    fn is_connected(&self, link: usize) -> bool {
        self.absent_firm.is_none_or(|firm| !list_links(firm).contains(&link))
    }

    fn list_views(&self, firm: usize) -> Vec<payments::AccountView> {
        let build_view = |(link, index): (usize, u32)| {
            let (side, Link { state, outboxes, .. }) = (self.get_side(firm, link), &self.links[link]);
            let (peer_name, queued_documents) =
                (state.parties[side.get_opposite()].profile.name.clone(), outboxes[side].clone());
            let (id, link, state, account_code) = (get_id(link), LinkId(index), state.clone(), None);
            payments::AccountView {
                link,
                id,
                side,
                peer_name,
                account_code,
                has_caught_up: true,
                ledger_version: 11,
                state,
                queued_documents,
            }
        };
        list_links(firm).into_iter().zip(0..).map(build_view).collect()
    }

    fn append_entry(&mut self, link: usize, author: Side, operation: Operation) -> Result<(), Rejection> {
        let Link { state, store, views, .. } = &mut self.links[link];
        let (store, sequence) = (store.get_mut(), state.head.entry_count + 1);
        let follower = Origin::Follower { nonce: sequence, authenticator: Authenticator([0; 16]) };
        let origin = if author == Side::Follower { follower } else { Origin::Sequencer };
        let entry = Entry { booked_at: self.now, origin, rules: EntryRules::LATEST, operation };
        let applied = state.apply(&entry, store)?;
        for (key, record) in entry.get_index_items(sequence, applied.is_held) {
            let event = parse_number(&key.number).filter(|_| key.kind == DocumentKind::Invoice);
            store.invoices.extend(event.map(|(_, index)| (sequence, index)));
            store.documents.insert(key, record);
        }
        store.rows.apply_changes(state.take_item_changes());
        *views = None;
        Ok(())
    }

    /// Saves `document`. If it is blocked, the open lifts end first.
    fn save_document(&mut self, link: usize, issuer: Side, document: Document) -> Result<DocumentState, Rejection> {
        let Link { state, store, .. } = &mut self.links[link];
        let earlier = store.get_mut().find_document(&document.get_key(issuer));
        if earlier.is_some_and(|earlier| Submission::from(document.clone()).is_repeat_of(&earlier.document)) {
            return Ok(DocumentState::AlreadySaved);
        }
        let mut logged = state.compress_statement(issuer, &document, store.get_mut());
        state.drop_ended_announcement(issuer, &mut logged, store.get_mut());
        match self.append_entry(link, issuer, Operation::Document(logged)) {
            Err(Rejection::Blocked) => {
                assert!(!self.links[link].secrets.is_empty(), "{document:?} is blocked without a reservation");
                self.settle_lift(link);
                self.save_document(link, issuer, document)
            }
            Err(Rejection::Covered | Rejection::NoEffect) => Ok(DocumentState::AlreadySaved),
            result => result.map(|()| DocumentState::Saved),
        }
    }

    fn submit_document(&mut self, firm: usize, link: usize, document: Document) -> Result<DocumentState, RowError> {
        self.remaining_step_count = self.remaining_step_count.checked_sub(1).ok_or(RowError::new("killed", ""))?;
        let side = self.get_side(firm, link);
        if self.is_connected(link) {
            let get_code =
                |error: &Rejection| if matches!(error, Rejection::OverLimit { .. }) { "over_limit" } else { "invalid" };
            return self
                .save_document(link, side, document)
                .map_err(|error| RowError::new(get_code(&error), error.to_string()));
        }
        self.links[link].outboxes[side].push(document);
        Ok(DocumentState::Queued)
    }

    fn submit_all(&mut self, firm: usize, link: usize, documents: impl IntoIterator<Item = Document>) -> Response {
        let results = Vec::from_iter(documents.into_iter().map(|document| self.submit_document(firm, link, document)));
        let state = results.into_iter().next_back().unwrap().map_err(|error| error.message)?;
        Ok(json!({"state": if state == DocumentState::Queued { "queued" } else { "saved" }}))
    }

    fn submit_body(&mut self, firm: usize, link: usize, body: DocumentBody) -> Response {
        self.now.0 += 1;
        let prefix = if matches!(body, DocumentBody::Source { .. }) { "source " } else { "" };
        self.submit_all(firm, link, [Document { number: format!("{prefix}{}", self.now.0), body }])
    }

    fn import_file(&mut self, firm: usize, query: &str, file: &str) -> Result<Value, Box<dyn std::error::Error>> {
        let options: ImportOptions = parse_query(query);
        let export_number = options.set_offs_through.as_ref().and_then(|text| text.parse::<usize>().ok());
        let sequences = export_number.map_or([0; 3], |number| self.exports[firm][number - 1]);
        let context = ImportContext {
            firm: self.firms[firm].clone(),
            accounts: self.list_views(firm),
            names: vec![FIRM_NAMES[firm].into()],
            now: self.now,
            has_chosen_source: true,
            has_collection_answer: true,
            booked_export: None,
            booked_sequences: (0..3).map(get_id).zip(sequences).collect(),
        };
        let file = parse_file(file.as_bytes(), &parse_query(query))?;
        let mut plan = plan_import(&context, &FirmLogs(self, firm), vec![file], &options)?;
        plan.check_confirmed(&options)?;
        let documents = std::mem::take(&mut plan.documents);
        let results = Vec::from_iter(
            documents.map(|(link, document)| self.submit_document(firm, list_links(firm)[link.get_index()], document)),
        );
        // No owner reads the rows of a complete export.
        Ok(if options.complete { Value::Null } else { json!(plan.into_reports(&results)[0]) })
    }

    fn import_statement(&mut self, firm: usize, query: &str, file: &str) -> Result<Value, Box<dyn std::error::Error>> {
        let BankOptions { posted_through, from, .. } = parse_query(query);
        let statements = vec![bank::parse_statement(file.as_bytes(), &FormatOptions::default())?];
        let options = StatementOptions { posted_through, first_day: from, ..StatementOptions::default() };
        let plan =
            plan_statements(&self.firms[firm], self.list_views(firm), &FirmLogs(self, firm), statements, &options)?;
        for (link, document) in
            plan.documents.into_iter().map(|planned| (planned.link, planned.document)).chain(plan.attestations)
        {
            self.submit_all(firm, list_links(firm)[link.get_index()], [document])?;
        }
        Ok(Value::Null)
    }

    fn issue_document(&mut self, firm: usize, link: usize, mut body: Value) -> Response {
        body["trustline_id"] = json!(get_id(link));
        let (views, logs, settings) = (self.list_views(firm), FirmLogs(self, firm), &self.firms[firm]);
        let build_hold = |hold: sinbrook_service::requests::HoldRequest, reason| Document {
            number: hold.number,
            body: DocumentBody::Hold { amount: hold.amount.unwrap(), reason, invoices: hold.invoices },
        };
        let transfer = body["transfer"].as_str().map(|id| Transfer::find(&views, &logs, id).map(|found| found.1));
        let plan =
            views[usize::from(link != firm)].read(&logs, |account| match serde_json::from_value(body).unwrap() {
                DocumentRequest::Invoice(invoice) => Ok(Document::from(invoice).into()),
                DocumentRequest::CreditNote(note) => account.plan_credit_note(settings, &note).map(Into::into),
                DocumentRequest::Payment(payment) => account.plan_payment(settings, &payment, transfer),
                DocumentRequest::Announcement(hold) => Ok(build_hold(hold, HoldReason::Payment).into()),
                DocumentRequest::Dispute(hold) => Ok(build_hold(hold, HoldReason::Dispute).into()),
                DocumentRequest::Release(hold) => {
                    Ok(Document { number: hold.number, body: DocumentBody::Release(ReleaseTarget::Hold) }.into())
                }
                DocumentRequest::Approval(invoice) => Ok(account.plan_approval(&invoice.number, invoice.amount)),
            });
        let plan = plan.unwrap().map_err(|error| error.to_string())?;
        self.submit_all(firm, link, plan.leading.into_iter().chain([plan.document]))
    }

    fn resolve_transfer(&mut self, firm: usize, id: &str, resolution: &str) -> Response {
        let transfer =
            Transfer::find(&self.list_views(firm), &FirmLogs(self, firm), id).map_err(|error| error.to_string())?.1;
        let link = usize::from(transfer.trustline_id.0[0]);
        match resolution {
            "record" => self.issue_document(
                firm,
                link,
                json!({"kind": "payment", "number": transfer.number, "transfer": id, "decision": "record"}),
            ),
            "returned" => self.submit_all(firm, link, transfer.build_return(None).map_err(|error| error.to_string())?),
            _ => self.submit_all(firm, link, [transfer.build_dismissal()]),
        }
    }

    /// Appends the set-off entries that are due.
    fn append_set_offs(&mut self) {
        for link in 0..3 {
            while self.is_connected(link)
                && self.links[link].state.get_set_off_time().is_some_and(|time| time <= self.now)
            {
                let through_sequence = self.links[link].state.head.entry_count;
                self.append_entry(link, Side::Follower, Operation::SetOff { through_sequence }).unwrap();
            }
        }
    }

    fn reserve_lift(&mut self, link: usize, upstream: Side, direction: Direction) {
        let capacity = self.links[link].state.get_lift_capacity(upstream, self.now);
        let capacity = if direction == Direction::Cancel { capacity.cancel } else { capacity.restore };
        let amount = capacity.min(Amount(UNIT * self.random.draw_item(&[1, 1, 2, 5, 1000]).unwrap()));
        if amount > Amount::ZERO {
            let mut secret = Secret([0; 32]);
            secret.0[..8].copy_from_slice(&self.links[link].state.head.entry_count.to_le_bytes());
            let reserve = Reserve { direction, ..Reserve::new(secret.get_lift_id(), amount, 0, 3) };
            self.append_entry(link, upstream, Operation::Reserve(reserve)).unwrap();
            self.links[link].secrets.push(secret);
        }
    }

    /// Commits or aborts the oldest open lift.
    fn settle_lift(&mut self, link: usize) {
        let (secret, is_committed) =
            (self.links[link].secrets.remove(0), self.has_plain_lifts || self.random.draw_chance(80));
        let (lift_id, outcome) =
            (secret.get_lift_id(), if is_committed { Outcome::Committed(secret) } else { Outcome::Aborted });
        let Link { side, state, lifted_amount, .. } = &mut self.links[link];
        let reservation = state.find_reservation(lift_id).unwrap();
        *lifted_amount += i64::from(is_committed)
            * reservation.reserve.amount.0
            * if reservation.get_upstream() == *side { 1 } else { -1 };
        let settle = Settle { lift_id, outcome, follower_verdict: Verdict::Abort, consent: Authenticator([0; 16]) };
        self.append_entry(link, Side::Sequencer, Operation::Settle(settle)).unwrap();
    }

    fn build_view(&self, link: usize, creditor: Side) -> AccountView {
        let (Link { state, store, .. }, debtor) = (&self.links[link], creditor.get_opposite());
        let store = store.borrow();
        let numbers = store.list_numbers(creditor, DocumentKind::Invoice, "", usize::MAX).into_iter();
        let mut invoices = BTreeMap::from_iter(
            numbers.filter_map(|(_, sequence)| Some((*store.invoices.get(&sequence)?, InvoiceView::default()))),
        );
        let mut other_open_amount = 0;
        for item in state.list_items(creditor, &|queue, from, limit| store.read_rows(queue, from, limit)) {
            let has_cause = |cause| item.list_causes().any(|part| part.0 == cause);
            let [is_held, is_excluded, is_raised] = [Cause::Held, Cause::Excluded, Cause::Increase].map(has_cause);
            let invoice = InvoiceView {
                remainder: item.remainder.0,
                clearable: item.get_clearable_amount().0,
                is_held,
                is_excluded,
                is_raised,
            };
            match store.invoices.get(&item.id.sequence) {
                Some(index) => drop(invoices.insert(*index, invoice)),
                None => other_open_amount += if item.id.is_credit() { 0 } else { invoice.remainder },
            }
        }
        let locked = state.reservations.iter().filter(|open| open.get_upstream() == creditor && !open.is_unlocked);
        AccountView {
            balance: state.get_debt(debtor).0,
            over_limit: state.get_over_limit_amount(debtor).0,
            clearable: state
                .get_clearable_amount(debtor, self.now)
                .max(state.get_lift_capacity(creditor, self.now).cancel)
                .0,
            provisional: state.get_provisional_amount(debtor).0,
            reserved: locked.map(|open| open.reserve.amount.0 - open.restored.get_amount().0).sum(),
            has_reservation: !state.reservations.is_empty(),
            unlocked: state.reservations.iter().filter(|open| open.is_unlocked).map(|open| open.reserve.amount.0).sum(),
            invoices,
            other_open_amount,
            set_offs: store.set_offs[creditor].clone(),
        }
    }
}

impl Backend for MemoryBackend {
    fn send_request(&mut self, firm: usize, request: &Request) -> Response {
        self.now.0 += 1;
        let mut amend_terms = |link, settings| self.submit_body(firm, link, DocumentBody::Amend(settings));
        let response = match *request {
            Request::Limit(link, limit) => {
                amend_terms(link, vec![Setting::GrantedLimit(Amount(limit)), Setting::AcceptedLimit(Amount(limit))])
            }
            Request::Corrections(link, is_allowed) => amend_terms(link, vec![Setting::Corrections(is_allowed)]),
            Request::PaymentRun(link) => amend_terms(link, vec![Setting::PaymentRun(true)]),
            Request::Import(ref query, ref file) => {
                self.import_file(firm, query, file).map_err(|error| error.to_string())
            }
            Request::BankStatement(ref query, ref file) => {
                self.import_statement(firm, query, file).map_err(|error| error.to_string())
            }
            Request::Document(link, ref body) => self.issue_document(firm, link, body.clone()),
            Request::Resolution(ref id, resolution) => self.resolve_transfer(firm, id, resolution),
            Request::ReleaseExclusion(link, ref invoice) => {
                self.submit_body(firm, link, DocumentBody::Exclude { invoice: invoice.clone(), exclusion: None })
            }
            Request::Finalize(link) => self.submit_body(firm, link, DocumentBody::Finalize),
            Request::Source(source, _) if json!(self.firms[firm].source) == source => Ok(Value::Null),
            Request::Source(source, first_day) => {
                let settings = &mut self.firms[firm];
                (settings.source, settings.bank_from) =
                    (serde_json::from_value(json!(source)).unwrap(), first_day.map(get_date));
                let body = settings.build_source().body;
                list_links(firm).into_iter().try_fold(Value::Null, |_, link| self.submit_body(firm, link, body.clone()))
            }
            Request::PostedThrough(day) => self.list_views(firm).into_iter().try_fold(Value::Null, |_, view| {
                let questions =
                    view.read(&FirmLogs(self, firm), |account| account.plan_unbooked_credits(get_date(day)));
                let documents =
                    questions.unwrap().into_iter().chain([payments::build_posted_through(get_date(day), None)]);
                self.submit_all(firm, list_links(firm)[view.link.get_index()], documents)
            }),
        };
        self.append_set_offs();
        response
    }

    fn interrupt_request(&mut self, firm: usize, request: &Request, step_count: usize) {
        self.remaining_step_count = step_count;
        self.send_request(firm, request).ok();
        self.remaining_step_count = usize::MAX;
    }

    fn list_transfers(&mut self, firm: usize) -> Vec<Value> {
        let mut transfers = Vec::new();
        for view in self.list_views(firm).into_iter().filter(payments::AccountView::may_have_transfers) {
            let add_transfer = |transfer: Transfer| transfers.extend(transfer.needs_decision.then(|| json!(transfer)));
            view.read(&FirmLogs(self, firm), |account| account.visit_transfers(add_transfer)).unwrap();
        }
        transfers
    }

    fn export_set_offs(&mut self, firm: usize) -> (u64, [SetOffs; 6]) {
        self.exports[firm].push(self.links.each_ref().map(|link| link.state.head.entry_count));
        let read_account = |account: usize| {
            self.links[account % 3].store.borrow().set_offs[self.get_side(ACCOUNTS[account].0, account % 3)].clone()
        };
        (self.exports[firm].len() as u64, std::array::from_fn(read_account))
    }

    fn read_link(&mut self, link: usize) -> [AccountView; 2] {
        let (side, views) = (self.links[link].side, self.links[link].views.take());
        let views =
            views.unwrap_or_else(|| [side, side.get_opposite()].map(|creditor| self.build_view(link, creditor)));
        self.links[link].views.insert(views).clone()
    }

    fn sum_lifts(&mut self, link: usize) -> Cents {
        self.links[link].lifted_amount
    }

    fn start_day(&mut self, day: Day) {
        self.now = self.now.max(to_protocol_date(get_date(day)).get_start());
        self.firms.iter_mut().for_each(|firm| firm.today = get_date(day));
        self.links.iter_mut().for_each(|link| link.views = None);
        self.append_set_offs();
    }

    fn run_lifts(&mut self) {
        for link in (0..3).filter(|link| self.is_connected(*link)).collect::<Vec<_>>() {
            for upstream in Side::ALL {
                if self.random.draw_chance(10) {
                    self.reserve_lift(link, upstream, Direction::Cancel);
                }
                if !self.has_plain_lifts && self.random.draw_chance(20) {
                    self.reserve_lift(link, upstream, Direction::Restore);
                }
            }
            while !self.links[link].secrets.is_empty() && (self.has_plain_lifts || self.random.draw_chance(60)) {
                self.settle_lift(link);
            }
            if let Some(secret) = self.links[link].secrets.first().filter(|_| self.random.draw_chance(5)) {
                self.append_entry(link, Side::Sequencer, Operation::Unlock(secret.get_lift_id())).ok();
            }
        }
        self.append_set_offs();
    }

    fn set_online(&mut self, firm: usize, is_online: bool) {
        self.absent_firm = (!is_online).then_some(firm);
        for link in list_links(firm) {
            for side in Side::ALL {
                for document in std::mem::take(&mut self.links[link].outboxes[side]) {
                    self.save_document(link, side, document).ok();
                }
            }
        }
        self.append_set_offs();
    }
}
