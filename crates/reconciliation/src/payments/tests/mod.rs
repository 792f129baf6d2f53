//! Runs scripts against the planners and the real ledger, without a node.

mod attribution;
mod bills;
mod scenarios;

use std::cell::RefCell;
use std::collections::BTreeMap;

use jiff::civil::{Date, date};
use serde_json::json;
use sinbrook_formats::calendar::to_protocol_date;
use sinbrook_formats::import::FormatOptions;
use sinbrook_formats::import::bank::parse_statement;
use sinbrook_formats::test_support::{build_reserve, build_settle, build_terms};
use sinbrook_protocol::ledger::*;
use sinbrook_protocol::{Amount, LinkId, Time, TrustlineId};
use sinbrook_reports::ReportError;

use super::*;
use crate::memory_log::MemoryLog;

const PEER_NAMES: [&str; 2] = ["Corner Bakery", "Bäckerei Müller"];
const OWN_SIDE: Side = Side::Sequencer;

/// Returns that day of January 2027. Invoices are dated the 2nd, and today is the 15th.
fn parse_day(text: &str) -> Date {
    date(2027, 1, text.parse().unwrap())
}

/// A firm with one trustline for each of [`PEER_NAMES`].
struct Mill {
    firm: FirmView,
    logs: RefCell<Vec<MemoryLog>>,
    /// The number of documents after which the next import is killed.
    document_limit: Option<usize>,
    /// The version for which the planners write. The log takes every document, as after the peer's upgrade.
    /// The rules of new entries.
    rules: EntryRules,
    unassigned_credits: BTreeMap<String, UnassignedCredit>,
    peer_names: [String; 2],
}

impl LogReader for Mill {
    fn read_account<T>(
        &self,
        link: LinkId,
        query: impl FnOnce(&TrustlineState, &mut dyn AccountLog) -> T,
    ) -> Result<T, ReportError> {
        Ok(self.logs.borrow_mut()[link.get_index()].read_account(query))
    }
}

impl Mill {
    fn new() -> Self {
        Self::with_rules(EntryRules::LATEST)
    }

    fn with_rules(rules: EntryRules) -> Self {
        Self::with_names(rules, PEER_NAMES.map(String::from))
    }

    fn with_names(rules: EntryRules, peer_names: [String; 2]) -> Self {
        let (source, bank_from, bank_posted_through, unassigned_credits) = Default::default();
        let firm = FirmView { source, bank_from, bank_posted_through, currency: "EUR".into(), today: parse_day("15") };
        let logs = [1, 2].map(|id| MemoryLog::new(TrustlineId([id; 16])));
        let logs = RefCell::new(logs.into());
        let mill = Self { firm, logs, document_limit: None, rules, unassigned_credits, peer_names };
        for (index, side) in [0, 1].into_iter().flat_map(|index| Side::ALL.map(|side| (index, side))) {
            let profile =
                Profile { name: mill.peer_names[index].clone(), currency: "EUR".into(), ..Profile::default() };
            let body = DocumentBody::build_opening(profile, build_terms(None));
            mill.issue_document(index, side, Document { number: "open".into(), body }).unwrap();
        }
        // These tests pay early, which would close the clearing windows and so hide a wrong amount. The step `no-runs` undoes it.
        for index in [0, 1].into_iter().filter(|_| rules >= EntryRules::Version11) {
            let body = DocumentBody::Amend(vec![Setting::PaymentRun(true)]);
            mill.issue_document(index, OWN_SIDE.get_opposite(), Document { number: "runs".into(), body }).unwrap();
        }
        mill
    }

    fn get_time(&self) -> Time {
        Time(i64::from(to_protocol_date(self.firm.today).0) * 86_400_000_000)
    }

    fn append_entry(&self, index: usize, author: Side, operation: Operation) -> Result<(), Rejection> {
        self.logs.borrow_mut()[index].append_entry(self.get_time(), self.rules, author, operation)
    }

    /// Appends `document`, unless it is a repeat or has no effect.
    fn issue_document(&self, index: usize, issuer: Side, document: Document) -> Result<(), String> {
        let earlier = self.logs.borrow_mut()[index].replay.split().1.find_document(&document.get_key(issuer));
        if earlier.is_some_and(|earlier| Submission::from(document.clone()).is_repeat_of(&earlier.document)) {
            return Ok(());
        }
        match self.append_entry(index, issuer, Operation::Document(document)) {
            Err(Rejection::Covered | Rejection::NoEffect) => Ok(()),
            result => result.map_err(|rejection| rejection.to_string()),
        }
    }

    fn list_views(&self) -> Vec<AccountView> {
        let build_view = |(log, index): (&MemoryLog, u8)| AccountView {
            link: LinkId(index.into()),
            id: TrustlineId([index + 1; 16]),
            side: OWN_SIDE,
            peer_name: self.peer_names[usize::from(index)].clone(),
            account_code: None,
            has_caught_up: true,
            ledger_version: 11,
            state: log.replay.state.clone(),
            queued_documents: Vec::new(),
        };
        self.logs.borrow().iter().zip(0..).map(build_view).collect()
    }

    /// Returns the transfers that need a decision, by trustline and then by number.
    fn list_transfers(&self) -> Vec<Transfer> {
        let mut transfers = Vec::new();
        for view in self.list_views() {
            view.read(self, |account| account.visit_transfers(|transfer| transfers.push(transfer))).unwrap();
        }
        transfers.retain(|transfer| transfer.needs_decision);
        transfers.sort_by_key(|transfer| (transfer.trustline_id, transfer.number.clone()));
        transfers
    }

    /// Imports `files`. One without a header has rows of a day, a name, an amount and a text, separated by `/`.
    fn import_files(&mut self, files: &str, days: &[&str]) -> Result<(), String> {
        let parse_file = |text: &str| {
            let rows = text.split(" / ").map(|row| format!("2027-01-0{row}\n"));
            let has_header = text.contains('\n') || text.starts_with('<');
            let text =
                if has_header { text.into() } else { format!("Date,Name,Amount,Text\n{}", String::from_iter(rows)) };
            parse_statement(text.as_bytes(), &FormatOptions::default()).unwrap()
        };
        let [posted_through, first_day] = [0, 1].map(|index| days.get(index).map(|day| parse_day(day)));
        let options = StatementOptions { posted_through, first_day, ..StatementOptions::default() };
        let statements = files.split(" + ").map(parse_file).collect();
        let plan = plan_statements(&self.firm, self.list_views(), self, statements, &options);
        let StatementPlan { documents, attestations, unassigned_credits, .. } =
            plan.map_err(|error| error.to_string())?;
        self.unassigned_credits.extend(unassigned_credits);
        let documents = documents.into_iter().map(|planned| (planned.link, planned.document)).chain(attestations);
        let mut documents = documents.take(self.document_limit.take().unwrap_or(usize::MAX));
        documents.try_for_each(|(link, document)| self.issue_document(link.get_index(), OWN_SIDE, document))
    }

    fn type_payment(&self, index: usize, mut request: serde_json::Value) -> Result<(), String> {
        let views = self.list_views();
        request["trustline_id"] = json!(views[index].id);
        let request: PaymentRequest = serde_json::from_value(request).unwrap();
        let found = request.transfer.as_ref().map(|id| Transfer::find(&views, self, id));
        let leading_index = found.iter().flatten().next().map_or(index, |(view, _)| view.link.get_index());
        let transfer = found.map(|found| Ok(found?.1));
        let plan = views[index].read(self, |account| account.plan_payment(&self.firm, &request, transfer)).unwrap();
        let TypedPlan { leading, document } = plan.map_err(|error| error.to_string())?;
        leading.into_iter().try_for_each(|document| self.issue_document(leading_index, OWN_SIDE, document))?;
        self.issue_document(index, OWN_SIDE, document)
    }

    /// Issues `document`, which posts `day`, as the service does.
    fn post_day(&self, index: usize, day: Option<Date>, document: Document) -> Result<(), String> {
        let list_questions = |account: &mut Account| day.map(|day| account.plan_unbooked_credits(day));
        let questions = self.list_views()[index].read(self, list_questions).unwrap().unwrap_or_default();
        questions.into_iter().chain([document]).try_for_each(|document| self.issue_document(index, OWN_SIDE, document))
    }

    /// Runs one step. A final `@2` selects the second trustline, and a `!` after the command confirms it.
    fn run_step(&mut self, step: &str) -> Result<(), String> {
        let (step, files) = step.split_once(": ").unwrap_or((step, ""));
        let (step, index) = step.strip_suffix(" @2").map_or((step, 0), |step| (step, 1));
        let mut words = Vec::from_iter(step.split(' '));
        let decision = words[0].ends_with('!').then_some("record");
        words[0] = words[0].trim_end_matches('!');
        let list_numbers = |numbers: &[&str]| Vec::from_iter(numbers.iter().map(|number| number.to_string()));
        let parse_amount = |text: &str| text.parse::<Amount>().unwrap();
        let (issuer, number, body) = match words[..] {
            ["source", source, ref days @ ..] => {
                let erased_day = self.list_views()[index].read(self, |account| account.find_erased_credit_day());
                if let Some(day) = erased_day.unwrap().filter(|_| source != "books") {
                    return Err(format!("no export has {day}"));
                }
                self.firm.source = serde_json::from_value(json!(source)).unwrap();
                self.firm.bank_from = days.first().map(|day| parse_day(day));
                let day = self.firm.bank_from.and_then(|day| day.yesterday().ok());
                return (0..2).try_for_each(|index| self.post_day(index, day, self.firm.build_source()));
            }
            ["empty-export", day] => {
                let (list, posted_through, credit) =
                    (ItemList::Receivables, to_protocol_date(parse_day(day)), Amount::ZERO);
                let header =
                    StatementHeader { list, posted_through, set_offs_through: 0, credit, next_payment_run: None };
                return self.issue_document(
                    index,
                    OWN_SIDE,
                    Statement::build_documents(day, header, Vec::new()).unwrap().remove(0),
                );
            }
            ["name"] => {
                *self = Self::with_names(self.rules, [files, PEER_NAMES[1]].map(String::from));
                return Ok(());
            }
            ["holder"] => {
                let details = BankDetails {
                    holder: files.into(),
                    iban: Some("DE89370400440532013000".into()),
                    ..BankDetails::default()
                };
                (OWN_SIDE.get_opposite(), "bank details 1", DocumentBody::BankDetails(details.into()))
            }
            ["rename"] => {
                self.peer_names[index] = files.into();
                return Ok(());
            }
            ["today", day] => {
                self.firm.today = parse_day(day);
                return Ok(());
            }
            // The dismissal of the transfer has not followed yet.
            ["move", amount] => {
                let transfer = self.list_transfers().into_iter().max_by_key(|transfer| transfer.amount).unwrap();
                return self.type_payment(index, json!({"number": "R", "transfer": transfer.id, "amount": amount}));
            }
            ["dismiss-largest"] => {
                let transfer = self.list_transfers().into_iter().max_by_key(|transfer| transfer.amount).unwrap();
                return self.issue_document(index, OWN_SIDE, transfer.build_dismissal());
            }
            ["peer-confirm", number, amount] => {
                let (amount, announcement) = (parse_amount(amount), Some(number.into()));
                let body = DocumentBody::Transfer { amount, invoices: Vec::new(), announcement, value_date: None };
                (OWN_SIDE.get_opposite(), number, body)
            }
            ["open", invoice, amount] => {
                let find_invoice = |account: &mut Account| account.state.find_invoice(OWN_SIDE, invoice, account.log);
                let item = self.list_views()[index].read(self, find_invoice).unwrap();
                let remainder = item.map(|item| item.remainder).unwrap_or_default();
                return if remainder == parse_amount(amount) { Ok(()) } else { Err(format!("{remainder} is open")) };
            }
            ["kill-after", count] => {
                self.document_limit = count.parse().ok();
                return Ok(());
            }
            ["convert-returns"] => {
                let documents = self.list_views()[index].read(self, |account| account.exclude_old_returns()).unwrap();
                return documents.into_iter().try_for_each(|document| self.issue_document(index, OWN_SIDE, document));
            }
            ["import", ref days @ ..] => return self.import_files(files, days),
            ["posted-through", day] => {
                return self.post_day(index, Some(parse_day(day)), build_posted_through(parse_day(day), None));
            }
            ["cap", invoice, open, ref days @ ..] => {
                let day = days.first().map(|day| parse_day(day)).or(self.list_views()[index].get_source().1).unwrap();
                let (list, invoice, open) = (ItemList::Receivables, invoice.into(), parse_amount(open));
                (
                    OWN_SIDE,
                    &*format!("cap {invoice} {day}"),
                    DocumentBody::Cap { list, invoice, open, day: to_protocol_date(day) },
                )
            }
            ["no-runs"] => {
                let body = DocumentBody::Amend(vec![Setting::PaymentRun(false)]);
                return self.issue_document(
                    index,
                    OWN_SIDE.get_opposite(),
                    Document { number: "no runs".into(), body },
                );
            }
            ["skipped-note", number] => {
                return self.issue_document(index, OWN_SIDE, build_skipped_note(number).unwrap());
            }
            ["release-return"] => {
                let list_returns =
                    |account: &mut Account| account.list_own_numbers(DocumentKind::Invoice, "return ", 1);
                let invoice = self.list_views()[index].read(self, list_returns).unwrap().remove(0);
                (OWN_SIDE, "release", DocumentBody::Exclude { invoice, exclusion: None })
            }
            ["pay", number, amount, ref invoices @ ..] => {
                return self.type_payment(
                    index,
                    json!({"number": number, "amount": amount, "invoices": invoices, "decision": decision}),
                );
            }
            [command @ ("confirm" | "duplicate"), number, ref amounts @ ..] => {
                let decision = decision.or((command == "duplicate").then_some(command));
                return self.type_payment(
                    index,
                    json!({"number": number, "announcement": number, "amount": amounts.first(), "decision": decision}),
                );
            }
            [command @ ("record" | "returned" | "dismiss"), ref amounts @ ..] => {
                let is_selected = |transfer: &Transfer| {
                    usize::from(transfer.trustline_id.0[0]) == index + 1
                        && (command != "returned" || transfer.amount < Amount::ZERO)
                };
                let transfer = self.list_transfers().into_iter().find(is_selected).ok_or("no transfer is open")?;
                let documents = match command {
                    "record" => return self.type_payment(index, json!({"number": "R", "transfer": transfer.id, "amount": amounts.first(), "decision": decision})),
                    "returned" => {
                        let dismissal = self.list_views()[index].read(self, |account| account.dismiss_own_debit(&transfer)).unwrap();
                        let documents = transfer.build_return(amounts.first().map(|amount| parse_amount(amount))).unwrap();
                        documents.into_iter().chain(dismissal).collect()
                    }
                    _ => vec![transfer.build_dismissal()],
                };
                return documents.into_iter().try_for_each(|document| self.issue_document(index, OWN_SIDE, document));
            }
            ["credit-note", number, amount, ref invoices @ ..] => {
                let view = self.list_views().remove(index);
                let request = json!({"trustline_id": view.id, "number": number, "amount": amount, "invoice": invoices.first(), "decision": decision});
                let request = serde_json::from_value(request).unwrap();
                let document = view.read(self, |account| account.plan_credit_note(&self.firm, &request)).unwrap();
                return self.issue_document(index, OWN_SIDE, document.map_err(|error| error.to_string())?);
            }
            [command @ ("set-off" | "peer-set-off"), units] => {
                let creditor = if command == "set-off" { OWN_SIDE } else { OWN_SIDE.get_opposite() };
                self.append_entry(index, creditor, build_reserve(1, units.parse().unwrap()))
                    .map_err(|error| error.to_string())?;
                self.append_entry(index, OWN_SIDE, build_settle(1, true)).unwrap();
                (OWN_SIDE, "finalize", DocumentBody::Finalize)
            }
            [command @ ("invoice" | "bill"), number, amount] => {
                let issue_date = Some(to_protocol_date(parse_day("2")));
                let body = DocumentBody::Invoice { amount: parse_amount(amount), issue_date, due_date: None };
                (if command == "invoice" { OWN_SIDE } else { OWN_SIDE.get_opposite() }, number, body)
            }
            [
                command @ ("announce" | "own-announce" | "dispute" | "derived-hold"),
                number,
                amount,
                ref invoices @ ..,
            ] => {
                let (issuer, reason) = match command {
                    "announce" => (OWN_SIDE.get_opposite(), HoldReason::Payment),
                    "dispute" => (OWN_SIDE.get_opposite(), HoldReason::Dispute),
                    "own-announce" => (OWN_SIDE, HoldReason::Payment),
                    _ => (OWN_SIDE, HoldReason::Unreconciled),
                };
                (
                    issuer,
                    number,
                    DocumentBody::Hold { amount: parse_amount(amount), reason, invoices: list_numbers(invoices) },
                )
            }
            _ => panic!("unknown step {step:?}"),
        };
        let document = Document { number: number.replace('_', " "), body };
        let has_document = |kind, number: &str| {
            self.logs.borrow()[index].numbers.contains_key(&DocumentKey { issuer, kind, number: number.into() })
        };
        let (account, today) = ((self.list_views()[index].id, self.firm.source), self.get_time().get_date());
        let credits = WaitingCredits::new(self.unassigned_credits.clone());
        let questions = credits.list_questions(account, &document, today, has_document);
        questions.into_iter().chain([document]).try_for_each(|document| self.issue_document(index, issuer, document))
    }

    /// Returns `balance/clearable` of each used trustline, signed as a balance, and then the amounts that need a decision.
    fn describe_state(&self) -> String {
        let describe_view = |view: AccountView| {
            let [payable, receivable] =
                [OWN_SIDE, OWN_SIDE.get_opposite()].map(|side| view.state.get_clearable_amount(side, self.get_time()));
            format!("{}/{}", view.state.get_debt(OWN_SIDE.get_opposite()).0 / 100, (receivable - payable).0 / 100)
        };
        let mut parts = Vec::from_iter(self.list_views().into_iter().map(describe_view));
        parts.pop_if(|part| part == "0/0");
        parts.extend(self.list_transfers().iter().map(|transfer| format!("?{}", transfer.amount.0 / 100)));
        parts.join(" ")
    }
}

/// Runs each script after `setup`, and compares the final state. A step that ends with `fails TEXT` must fail with that text.
#[track_caller]
fn assert_scenarios(setup: &str, scenarios: &[(&str, &str, &str)]) {
    let mut failures = Vec::new();
    for (name, script, expected) in scenarios {
        let mut mill = Mill::new();
        for step in setup.split("; ").chain(script.split("; ")).filter(|step| !step.is_empty()) {
            let (step, error) = step.split_once(" fails ").map_or((step, None), |(step, error)| (step, Some(error)));
            match (mill.run_step(step), error) {
                (Ok(()), None) => {}
                (Err(message), Some(error)) if message.contains(error) => {}
                (result, _) => failures.push(format!("{name}: step {step:?} returned {result:?}")),
            }
        }
        let state = mill.describe_state();
        failures.extend((state != *expected).then(|| format!("{name}: expected {expected}, got {state}")));
    }
    assert!(failures.is_empty(), "{}", failures.join("\n"));
}
