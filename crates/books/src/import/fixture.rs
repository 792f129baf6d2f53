//! A mill with real books, into which a test imports files.

use std::collections::BTreeMap;

use sinbrook_protocol::ledger::{Document, DocumentBody, LEDGER_VERSIONS};

use sinbrook_protocol::{Amount, LinkId, Time, TrustlineId};

use super::*;
use crate::report::receivables::Receivables;
use crate::report::tests::fixture::{Network, parse_query};
pub use crate::report::tests::fixture::{build_credit_note, build_hold, build_invoice, build_payment};
use crate::report::{ReportError, Trustline};

/// The firm `Mill`, whose customers are `Bakery` and `Deli`.
#[derive(Default)]
pub struct Mill {
    pub network: Network,
    pub view: NodeView,
    pub account_codes: BTreeMap<TrustlineId, String>,
    /// The messages and warnings of the last import.
    pub messages: String,
    /// The documents that it posted.
    pub documents: Vec<Document>,
    /// What its differences suggest.
    pub settlements: Vec<SettlementKind>,
    /// Its differences.
    pub differences: Vec<Difference>,
    /// The invoices and the units for which it suggests a document.
    pub commands: Vec<(String, i64)>,
    pub credits: BankCredits,
    lift_count: u8,
}

/// What statements have shown of the credits of every customer.
#[derive(Default)]
pub struct BankCredits {
    pub open_units: Vec<i64>,
    /// By the number of the payment.
    pub texts: BTreeMap<String, String>,
}

impl bank::StoredCredits for BankCredits {
    fn list_open_amounts(&self, _: TrustlineId) -> Result<Vec<Amount>, ReportError> {
        Ok(self.open_units.iter().map(|units| Amount(units * 100)).collect())
    }

    fn list_texts(&self, _: TrustlineId, number: &str) -> Result<Vec<String>, ReportError> {
        Ok(Vec::from_iter(self.texts.get(number).cloned()))
    }

    fn is_restored(&self, _: TrustlineId) -> Result<bool, ReportError> {
        Ok(false)
    }
}

impl Mill {
    pub fn new() -> Self {
        let today = jiff::civil::date(2027, 1, 1);
        let view = NodeView { names: vec!["Mill".into()], currency: "EUR".into(), today, ..NodeView::default() };
        let mut network = Network::new(&["Mill", "Bakery", "Deli"]);
        network.ledger_version = *LEDGER_VERSIONS.end();
        Self { network, view, ..Self::default() }
    }

    /// Returns a mill that has imported `rows` of counterparty, number and amount.
    pub fn with_invoices(rows: &str) -> Self {
        let mut mill = Self::new();
        mill.import_file(&format!("counterparty,number,amount\n{rows}"), "");
        mill
    }

    /// Issues a document to the bakery.
    pub fn issue_document(&mut self, number: &str, body: DocumentBody) {
        self.network.issue_document(0, 1, number, body);
        self.reconcile_holds();
    }

    /// Does what a node does after each saved credit.
    pub fn reconcile_holds(&mut self) {
        let ((ledger, snapshot), mut submissions) = (self.network.read_books(0), Vec::new());
        let firm = Firm::new(&self.view, Receivables { snapshot: &snapshot, ledger: &ledger });
        firm.load_account(LinkId(0)).unwrap().reconcile_import_holds(&mut submissions).unwrap();
        for Document { number, body } in submissions.into_iter().map(|submission| submission.document.unwrap()) {
            self.network.issue_document(0, 1, &number, body);
        }
    }

    /// Sets off `units` of the bakery's debt.
    pub fn append_lift(&mut self, units: i64) {
        self.lift_count += 1;
        self.network.append_lift(0, 1, self.lift_count, units);
    }

    /// Records that the bakery's set-offs from `first_time` to `last_time` are the exported ones.
    pub fn set_exported_times(&mut self, first_time: Time, last_time: Time) {
        self.view
            .export_times
            .insert(self.network.get_trustline_id(1), ExportedTimes::from_period(first_time, last_time));
    }

    /// Returns the units that the bakery owes, and those of them that can be set off.
    pub fn get_debts(&self) -> (i64, i64) {
        let Trustline { side, record, .. } = self.network.read_books(0).1.trustlines.remove(0);
        let (state, debtor) = (record.state, side.get_opposite());
        (state.get_debt(debtor).0 / 100, state.get_liftable_amount(debtor).0 / 100)
    }

    pub fn import_file(&mut self, text: &str, query: &str) -> Vec<String> {
        self.import_files(&[text], query)
    }

    /// Returns `NUMBER RESULT` for each item, followed by its difference if it has one. It fails if the ledger refuses a
    /// document that the plan expects to be saved.
    pub fn import_files(&mut self, texts: &[&str], query: &str) -> Vec<String> {
        let (submissions, results) = self.plan_files(texts, query);
        self.documents.clear();
        for Submission { link, document } in submissions {
            let Ok(document) = document else { continue };
            self.network.issue_document(0, link.get_index() + 1, &document.number, document.body.clone());
            self.documents.push(document);
        }
        self.reconcile_holds();
        results
    }

    /// Returns the submissions of an import and the results of [`Self::import_files`], and posts nothing.
    pub fn plan_files(&mut self, texts: &[&str], query: &str) -> (Vec<Submission>, Vec<String>) {
        let format = FormatOptions { default_currency: Some(self.view.currency.clone()), ..parse_query(query) };
        let files = texts.iter().map(|text| parse_file(text.as_bytes(), &format).unwrap()).collect();
        let (ledger, mut snapshot) = self.network.read_books(0);
        Trustline::set_account_codes(&mut snapshot.trustlines, &self.account_codes);
        let firm = Firm::new(&self.view, Receivables { snapshot: &snapshot, ledger: &ledger });
        let plan = compare_files(&firm, &self.credits, files, &parse_query(query)).unwrap();
        self.settlements = plan.report[0].items.iter().filter_map(|row| row.difference?.kind).collect();
        self.differences = plan.report[0].items.iter().filter_map(|row| row.difference).collect();
        let find_command = |row: &ImportedItem| {
            let difference = row.difference.filter(|difference| difference.remedy != compare::Remedy::Release)?;
            Some((row.item.number.clone(), difference.amount.0 / 100))
        };
        self.commands = plan.report.iter().flat_map(|report| &report.items).filter_map(find_command).collect();
        self.messages = plan.report.iter().flat_map(|report| report.warnings.clone()).collect();
        let describe_row = |row: &ImportedItem| {
            let difference = row.difference.map(|difference| format!(" {}", difference.amount)).unwrap_or_default();
            let number = row.saved_number.as_ref().unwrap_or(&row.item.number);
            format!("{number} {}{difference}", self.record_outcome(&row.outcome, &plan.submissions))
        };
        let results = plan.report.iter().flat_map(|report| &report.items).map(describe_row).collect();
        (plan.submissions, results)
    }

    /// Keeps the messages of `outcome`, and returns its error code or else its state.
    fn record_outcome(&mut self, outcome: &RowOutcome, submissions: &[Submission]) -> String {
        self.messages
            .extend(outcome.message.clone().into_iter().chain(outcome.error.clone().map(|error| error.message)));
        match &outcome.error {
            Some(error) => error.code.clone(),
            None if outcome.submission_index.is_some_and(|index| submissions[index].document.is_err()) => {
                "rejected".into()
            }
            None => serde_json::to_value(outcome.state).unwrap().as_str().unwrap().into(),
        }
    }
}
