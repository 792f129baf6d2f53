//! Tryton 8, with the module `account_invoice`.
//!
//! A notice becomes one move between the firm's accounts and a clearing account. Each step is one transaction, and follows
//! from the books: create a draft, post it, add its lines to their invoices, and reconcile the invoices that are settled.

mod bank;
mod ledger;
mod session;

use std::collections::{BTreeMap, BTreeSet, HashSet};

use jiff::civil::Date;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use sinbrook_protocol::Amount;
use sinbrook_reports::Direction;
use sinbrook_reports::exports::{Booking, BookingLine, sum_lines};
use utoipa::ToSchema;

use self::ledger::{Currency, Invoice, Ledger, Line, Party, list_payment_fields, sum_balances};
use self::session::{Session, encode_date};
use crate::matches::Matches;
use crate::{
    Books, CLOSED_INVOICE_DAYS, Connector, ConnectorError, Matcher, OpenItems, OutboundPolicy, ReadRequest, Result,
    describe_unapplied_line, read_until_stable, subtract_days,
};

/// How to reach a Tryton server. It has no `Debug`, so that no log can have the password.
#[derive(Clone, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct TrytonSettings {
    /// The server and the database, such as `https://books.example/bakery`.
    pub url: String,
    /// A user of only one company, in the group Accounting.
    pub user: String,
    /// Its password. No response, log or backup has it.
    pub password: String,
    /// The code of the clearing account.
    pub clearing_account: String,
    /// The code of the journal for set-offs, of the type General.
    pub journal: String,
}

#[derive(Deserialize)]
struct Company {
    currency: Currency,
}

pub(crate) struct Tryton {
    session: Session,
    /// The condition for the records of the user's company.
    company: Value,
    currency: String,
    clearing_account: u64,
    journal: u64,
    /// The result of [`list_payment_fields`].
    payment_fields: String,
    /// The arguments of [`Ledger::read`], which [`Connector::read_books`] sets.
    first_dates: (Option<Date>, Date),
    /// What that call has read.
    ledger: Option<Ledger>,
}

impl Tryton {
    pub fn connect(settings: &TrytonSettings, policy: &OutboundPolicy) -> Result<Self> {
        let session = Session::log_in(settings, policy)?;
        let domain = json!([[
            "id",
            "in",
            session.call_model::<Value>("res.user", "get_preferences", &[false.into()])?["companies"]
        ]]);
        let companies: Vec<Company> = session.list_records("company.company", domain, "currency.code")?;
        let ([Company { currency }], true) = (&companies[..], session.context["company"].is_u64()) else {
            return Err(ConnectorError(format!("the user {:?} must have exactly one company", settings.user)));
        };
        let company = json!(["company", "=", session.context["company"]]);
        let find_id = |model, code: &str, conditions: Value, name| {
            let id = session.find_value(model, json!([["code", "=", code], conditions]), ["id", "ASC"])?;
            id.ok_or_else(|| ConnectorError(format!("Tryton has no {name} with the code {code:?}")))
        };
        let conditions = json!([company, ["type.receivable", "=", false], ["type.payable", "=", false]]);
        Ok(Self {
            clearing_account: find_id(
                "account.account",
                &settings.clearing_account,
                conditions,
                "account without parties",
            )?,
            journal: find_id("account.journal", &settings.journal, json!(["type", "=", "general"]), "general journal")?,
            currency: currency.code.clone(),
            payment_fields: list_payment_fields(&session)?,
            first_dates: (None, Date::MAX),
            ledger: None,
            company,
            session,
        })
    }

    fn read_ledger(&self) -> Result<Ledger> {
        Ledger::read(&self.session, &self.payment_fields, self.first_dates.0, self.first_dates.1)
    }

    /// Returns the account and the party for what no open invoice takes of `line`: those of its invoice, or else the
    /// default account of the peer's party.
    fn find_target(
        &self,
        ledger: &Ledger,
        parties: &Matches<u64>,
        booking: &Booking,
        line: &BookingLine,
    ) -> Result<[u64; 2]> {
        if let Some(invoice) = ledger.find_invoices(line).next().map(|index| &ledger.invoices[index]) {
            return Ok([invoice.account, invoice.party.id]);
        }
        let party = ledger.matches.find_parties(parties, booking, line.direction)?[0];
        let field = if line.direction == Direction::Receivable { "account_receivable" } else { "account_payable" };
        let read_account = |model, id: u64, field: &str| -> Result<Option<u64>> {
            Ok(self.session.call_model::<Value>(model, "read", &[json!([id]), json!([field])])?[0][field].as_u64())
        };
        let default_account = read_account("account.configuration", 1, &format!("default_{field}"))?;
        let account = read_account("party.party", party, field)?.or(default_account);
        Ok([account.ok_or_else(|| ConnectorError(format!("{:?} has no {field} in Tryton", booking.peer_name)))?, party])
    }

    /// Creates the draft of `booking`, on its day or else on the first later day whose period is open. It lowers
    /// `open_items`, the party and the open balance of each invoice, because Tryton links no line that overpays one.
    fn create_draft(
        &self,
        ledger: &Ledger,
        parties: &Matches<u64>,
        open_items: &mut [(u64, Amount)],
        booking: &Booking,
    ) -> Result<Value> {
        let build_line = |account: u64, party: Option<u64>, balance: Amount, description: &str| {
            let [debit, credit] =
                [balance, -balance].map(|amount| json!({"__class__": "Decimal", "decimal": amount.max(Amount::ZERO)}));
            json!({"account": account, "party": party, "debit": debit, "credit": credit, "description": description})
        };
        let (mut lines, reference) = (Vec::new(), &booking.lines[0].reference);
        for line in &booking.lines {
            let (description, mut rest) = (format!("{reference} {}", line.document_number), line.amount);
            for index in ledger.find_invoices(line) {
                let (party, balance) = &mut open_items[index];
                let part = rest.clamp(Amount::ZERO.min(*balance), Amount::ZERO.max(*balance));
                (*balance, rest) = (*balance - part, rest - part);
                let account = ledger.invoices[index].account;
                lines.extend(
                    (part != Amount::ZERO).then(|| build_line(account, Some(*party), -part, description.trim_end())),
                );
            }
            if rest != Amount::ZERO {
                let [account, party] = self.find_target(ledger, parties, booking, line)?;
                lines.push(build_line(account, Some(party), -rest, description.trim_end()));
            }
        }
        let total = booking.lines.iter().map(|line| line.amount).sum();
        lines.extend((total != Amount::ZERO).then(|| build_line(self.clearing_account, None, total, reference)));
        let domain = json!([
            self.company,
            ["state", "=", "open"],
            ["type", "=", "standard"],
            ["end_date", ">=", encode_date(booking.date)]
        ]);
        let periods: Vec<Value> = self.session.list_records("account.period", domain, "start_date")?;
        let period = periods.iter().min_by_key(|period| period["start_date"].as_str());
        let period =
            period.ok_or_else(|| ConnectorError(format!("Tryton has no open period from {} on", booking.date)))?;
        let date = booking.date.max(serde_json::from_value(period["start_date"].clone())?);
        let entry = json!({
            "journal": self.journal, "period": period["id"], "date": encode_date(date),
            "description": format!("Set-off {reference}"), "lines": [["create", lines]]
        });
        self.session.call_model("account.move", "create", &[json!([entry])])
    }

    /// Posts the only draft of each of `bookings`, and deletes this user's other drafts of set-offs.
    ///
    /// Tryton has no idempotency key. But of two drafts, at most one was seen without the other, so at most one is posted,
    /// also if a call that has timed out arrives late, or a copy of the node runs.
    fn post_drafts(&self, ledger: &Ledger, bookings: &[&Booking]) -> Result<()> {
        let lines_by_reference = group_set_off_lines(ledger);
        let is_own_draft = |line: &&&Line| !line.is_posted() && line.entry.create_uid == Some(self.session.user_id);
        let mut draft_ids =
            BTreeSet::from_iter(lines_by_reference.values().flatten().filter(is_own_draft).map(|line| line.entry.id));
        let mut correct_ids = Vec::new();
        for booking in bookings {
            let Some(lines) = lines_by_reference.get(booking.lines[0].reference.as_str()) else { continue };
            let (id, found) =
                (lines[0].entry.id, Vec::from_iter(lines.iter().filter_map(|line| ledger.convert_line(line))));
            if lines.iter().all(|line| line.entry.id == id) && sum_lines(&found) == sum_lines(&booking.lines) {
                correct_ids.extend(draft_ids.take(&id));
            }
        }
        for (method, ids) in [("delete", Vec::from_iter(draft_ids)), ("post", correct_ids)] {
            if !ids.is_empty() {
                self.session.call_model::<Value>("account.move", method, &[ids.into()])?;
            }
        }
        Ok(())
    }

    /// Adds the set-offs among its open `lines` to `invoice`, and reconciles it if they settle it.
    fn apply_lines(&self, ledger: &Ledger, invoice: &Invoice, lines: &[&Line]) -> Result<()> {
        let set_off_ids =
            Vec::from_iter(lines.iter().filter(|line| line.split_description().is_some()).map(|line| line.id));
        let new_ids = Vec::from_iter(set_off_ids.iter().filter(|id| !invoice.payment_lines.contains(id)));
        if !new_ids.is_empty() {
            // Tryton would count a reversed line against the invoice's amount.
            let is_reversed = |id: &&u64| ledger.lines.get(id).is_some_and(|line| line.reconciliation.is_some());
            let reversed_ids = Vec::from_iter(invoice.payment_lines.iter().filter(is_reversed));
            let parameters =
                [json!([invoice.id]), json!({"payment_lines": [["remove", reversed_ids], ["add", new_ids]]})];
            self.session.call_model::<Value>("account.invoice", "write", &parameters)?;
        }
        let is_reconcilable = |line: &&Line| line.is_posted() && line.party.id == lines[0].party.id;
        if !set_off_ids.is_empty() && sum_balances(lines) == Amount::ZERO && lines.iter().all(is_reconcilable) {
            let mut context = self.session.context.clone();
            (context["active_model"], context["active_id"]) = ("account.move.line".into(), lines[0].id.into());
            context["active_ids"] = lines.iter().map(|line| line.id).collect();
            let call_wizard = |method, parameters| {
                self.session.call::<Value>(&format!("wizard.account.move.reconcile_lines.{method}"), parameters)
            };
            let wizard = call_wizard("create", json!([context]))?;
            call_wizard("execute", json!([wizard[0], {}, wizard[1], context]))?;
            call_wizard("delete", json!([wizard[0], context]))?;
        }
        Ok(())
    }
}

fn group_set_off_lines(ledger: &Ledger) -> BTreeMap<&str, Vec<&Line>> {
    let mut groups = BTreeMap::<_, Vec<_>>::new();
    for line in ledger.lines.values() {
        line.split_description().into_iter().for_each(|(reference, _)| groups.entry(reference).or_default().push(line));
    }
    groups
}

impl Connector for Tryton {
    fn read_books(&mut self, request: &ReadRequest) -> Result<Books> {
        request.check_currency(&self.currency)?;
        // The evidence precedes the ledger, which therefore has all that it proves.
        let (posted_through, warning) = self.read_bank_evidence(request.today)?.select_posted_day(request);
        self.first_dates = (request.first_booking_date, subtract_days(posted_through, CLOSED_INVOICE_DAYS));
        let ledger = read_until_stable(|| self.read_ledger().map(Some))?;
        let ledger = self.ledger.insert(ledger.match_documents(&request.matcher)?);
        let booked_lines =
            ledger.lines.values().filter(|line| line.is_posted()).filter_map(|line| ledger.convert_line(line));
        let warnings =
            warning.into_iter().chain(ledger.list_unapplied_lines().iter().map(describe_unapplied_line)).collect();
        let open_items = OpenItems::Complete { files: ledger.build_statement(), posted_through, warnings };
        Ok(Books { open_items, booked_lines: booked_lines.collect() })
    }

    fn book_set_offs(&mut self, bookings: &[Booking], _: &str, matcher: &Matcher) -> Result<bool> {
        let (mut ledger, mut first_error) = (self.ledger.take().expect("read_books precedes each booking"), None);
        // An earlier call's draft may have been edited.
        self.post_drafts(&ledger, &[])?;
        if !bookings.is_empty() {
            let parties: Vec<Party> = self.session.list_records("party.party", json!([]), "name code")?;
            let parties =
                Vec::from_iter(parties.iter().map(|party| (party.id, party.name.as_ref(), Some(&party.code))));
            let parties = Matches::from_parties(matcher, &parties)?;
            let groups = ledger.invoices.iter().zip(ledger.group_open_lines().0);
            let mut open_items = Vec::from_iter(
                groups.map(|(invoice, lines)| (invoice.get_open_party(&lines).id, sum_balances(&lines))),
            );
            let (mut drafted, mut failed_trustlines) = (Vec::new(), HashSet::new());
            for booking in bookings {
                // Each log's notices are booked in order, so that a statement can name the last one.
                if !failed_trustlines.contains(&booking.trustline_id) {
                    match self.create_draft(&ledger, &parties, &mut open_items, booking) {
                        Ok(_) => drafted.push(booking),
                        Err(error) => {
                            failed_trustlines.insert(booking.trustline_id);
                            first_error.get_or_insert(error);
                        }
                    }
                }
            }
            self.post_drafts(&self.read_ledger()?, &drafted)?;
            ledger = self.read_ledger()?.match_documents(matcher)?;
        }
        for (invoice, lines) in ledger.invoices.iter().zip(ledger.group_open_lines().0) {
            first_error = first_error.or(self.apply_lines(&ledger, invoice, &lines).err());
        }
        first_error.map_or(Ok(!bookings.is_empty()), Err)
    }
}
