//! Xero, by version 21 of its OpenAPI specification. It has never run against the live service.
//!
//! Each line of a notice becomes one record on a clearing account, with the line's reference: a payment of its invoice,
//! a refund of a credit, or else an overpayment. A request may create only some of its records, so a later one adds the rest.
//!
//! A record is created only if a recent reading lacks it. An idempotency key covers the requests which that reading may
//! have missed, so an expired key does no harm.

mod authorization;
mod bank;
mod ledger;
mod records;
mod session;

use std::collections::{BTreeMap, HashSet};
use std::time::Duration;

use jiff::civil::Date;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use sinbrook_formats::numbers::get_number_key;
use sinbrook_platform::clock::read_uptime;
use sinbrook_protocol::Amount;
use sinbrook_reports::Direction;
use sinbrook_reports::exports::{Booking, BookingLine, sum_lines};
use utoipa::ToSchema;

use self::authorization::Grant;
pub use self::authorization::XeroAuthorization;
use self::bank::{BankAccount, BankEntries};
use self::ledger::{AUTHORISED_FILTER, Allocation, Ledger, format_date_filter};
use self::records::{AccountLink, Contact, Document, Organisation, encode_amount};
use self::session::Session;
use crate::matches::Matches;
use crate::posted_day::{BankEvidence, EVIDENCE_DAYS};
use crate::{
    Books, CLOSED_INVOICE_DAYS, Connector, ConnectorError, Matcher, OpenItems, OutboundPolicy, ReadRequest, Result,
    describe_unapplied_line, read_until_stable, subtract_days,
};

/// A write starts at most this long after its reading has started. Xero keeps a key for 6 minutes, so an earlier request
/// whose key has expired has had 3 minutes to become visible in that reading.
const MAX_READING_AGE: Duration = Duration::from_mins(3);
/// An older reading is repeated. The rest of [`MAX_READING_AGE`] covers a `Retry-After` of one minute.
const REREAD_AGE: Duration = Duration::from_secs(100);

/// How to reach a Xero organisation. It has no `Debug`, so that no log can have a token.
#[derive(Clone, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct XeroSettings {
    /// That of your Xero app.
    pub client_id: String,
    /// That of the authorization. It is not stored.
    pub code_verifier: String,
    /// The address at which the browser has ended the authorization. It is not stored.
    pub redirect_url: String,
    /// The name or the id of the organisation, if the app is connected to several.
    pub organisation: Option<String>,
    /// The code of the clearing account, of the type Bank.
    pub clearing_account: String,
    #[schema(ignore)]
    grant: Option<Grant>,
}

impl XeroSettings {
    pub(crate) fn format_label(&self) -> String {
        format!("Xero, {}", self.grant.as_ref().map(|grant| grant.tenant.format_label()).unwrap_or_default())
    }
}

pub(crate) struct Xero {
    session: Session,
    currency: String,
    /// The last day on which nothing may be booked.
    lock_date: Option<Date>,
    clearing_account_id: String,
    bank_accounts: Vec<BankAccount>,
    /// The entries of the last [`EVIDENCE_DAYS`], which [`Connector::read_books`] has read.
    bank_entries: BankEntries,
    /// The arguments of [`Ledger::read`], which [`Connector::read_books`] sets.
    first_dates: (Option<Date>, Date),
    /// What that call has read.
    ledger: Option<Ledger>,
    /// The ids of its records of set-offs.
    known_ids: HashSet<String>,
}

/// A ledger from which set-offs are booked. Its open amounts follow the requests.
struct Reading {
    ledger: Ledger,
    /// The uptime at which it has started.
    started_at: Duration,
    /// The numbers of the notices that have gained a record since the bookings were planned.
    changed_notices: HashSet<String>,
    /// Each reference with the resources that have its records.
    booked_resources: HashSet<(String, &'static str)>,
    /// The contact, the amount and the date of each record that could be a set-off whose reference is lost.
    unmarked_records: Vec<(String, Amount, Option<Date>)>,
}

/// A notice that grows gets another reference, but keeps this number.
fn get_notice_number(line: &BookingLine) -> &str {
    line.reference.split('/').next().unwrap_or_default()
}

impl Xero {
    pub fn connect(settings: &XeroSettings, policy: &OutboundPolicy) -> Result<Self> {
        let Grant { tokens, tenant } = settings.get_grant()?;
        let session = Session::new(policy, Some(tokens), Some(tenant));
        let organisation = Organisation::deserialize(&session.get_resource("Organisation", &[])?["Organisations"][0])?;
        let (code, currency) = (&settings.clearing_account, organisation.base_currency);
        let accounts = session.get_resource("Accounts", &[("where", r#"Type=="BANK""#)])?;
        let bank_accounts = Vec::<BankAccount>::deserialize(&accounts["Accounts"])?;
        let mut accounts = bank_accounts.iter().filter(|account| account.status == "ACTIVE");
        let account =
            accounts.find(|item| item.code.as_ref() == Some(code) && item.currency_code.as_ref() == Some(&currency));
        let Some(clearing_account_id) = account.map(|account| account.id.clone()) else {
            return Err(ConnectorError(format!(
                "Xero has no active bank account in {currency} with the code {code:?}"
            )));
        };
        let lock_date = organisation.period_lock_date.max(organisation.end_of_year_lock_date);
        Ok(Self {
            session,
            currency,
            lock_date,
            clearing_account_id,
            bank_accounts,
            bank_entries: BankEntries::default(),
            first_dates: (None, Date::MAX),
            ledger: None,
            known_ids: HashSet::new(),
        })
    }

    /// Returns a list that needs no second reading, because an omission only delays the run or weakens a safeguard.
    fn list_records<T: DeserializeOwned>(&self, resource: &str, filters: &[(&str, &str)]) -> Result<Vec<T>> {
        let records = self.session.list_records(resource, filters)?;
        records.ok_or_else(|| ConnectorError(format!("Xero's {resource} have changed during the reading")))
    }

    fn read_bank_entries(&self, first_date: Date) -> Result<BankEntries> {
        let filter = format!("{AUTHORISED_FILTER} AND {}", format_date_filter(first_date));
        Ok(BankEntries {
            payments: self.list_records("Payments", &[("where", &filter)])?,
            transactions: self.list_records("BankTransactions", &[("where", &filter)])?,
        })
    }

    fn is_clearing_account(&self, account: &AccountLink) -> bool {
        account.id.as_ref() == Some(&self.clearing_account_id)
    }

    /// Reads the ledger until two readings are equal. Returns it with the uptime at which the second has started.
    fn read_stable_ledger(&self, matcher: &Matcher) -> Result<(Ledger, Duration)> {
        let mut started_at = Duration::ZERO;
        let mut ledger = read_until_stable(|| {
            started_at = read_uptime();
            Ledger::read(&self.session, self.first_dates.0, self.first_dates.1)
        })?;
        self.bank_entries.remove_quoted_references(&mut ledger, &self.clearing_account_id);
        ledger.match_documents(matcher)?;
        Ok((ledger, started_at))
    }

    /// Reads what the bookings from `first_date` on depend on.
    fn start_reading(&self, first_date: Date, matcher: &Matcher) -> Result<Reading> {
        let BankEntries { payments, transactions } = self.read_bank_entries(first_date)?;
        let (payments, transactions) = (payments.into_iter(), transactions.into_iter());
        let (ledger, started_at) = self.read_stable_ledger(matcher)?;
        let marked_ids = HashSet::<&String>::from_iter(ledger.list_booked_lines().map(|(id, _)| id));
        let is_unmarked = |id: &String, link: &AccountLink| self.is_clearing_account(link) && !marked_ids.contains(id);
        let payments = payments.filter(|item| is_unmarked(&item.id, &item.account));
        let payments = payments.map(|item| (item.invoice.contact.id, item.amount, item.date));
        let overpayments =
            transactions.filter(|item| item.overpayment_id.iter().any(|id| is_unmarked(id, &item.bank_account)));
        let overpayments = overpayments.map(|item| (item.contact.id, item.total, item.date));
        let new_lines = ledger.list_booked_lines().filter(|(id, _)| !self.known_ids.contains(*id));
        Ok(Reading {
            unmarked_records: payments.chain(overpayments).collect(),
            changed_notices: new_lines.map(|(_, line)| get_notice_number(&line).into()).collect(),
            booked_resources: ledger.list_booked_resources().collect(),
            started_at,
            ledger,
        })
    }

    /// Returns the latest of `dates`, or the day after the lock date if that is later.
    fn select_date(&self, dates: [Option<Date>; 2]) -> Option<Date> {
        dates[0].max(dates[1]).max(self.lock_date.and_then(|day| day.tomorrow().ok()))
    }

    /// Returns the resource and the record that lower the debt of document `number` by `payment`.
    fn build_record(
        &self,
        reading: &mut Reading,
        (booking, contacts): (&Booking, &Matches<String>),
        (direction, number): (Direction, &str),
        payment: Amount,
    ) -> Result<(&'static str, Value)> {
        let (description, amount) = (format!("{} {number}", booking.lines[0].reference), payment.abs());
        let description = description.trim_end();
        let fail = |cause: String| Err(ConnectorError(format!("the set-off {description:?} is not booked: {cause}")));
        let contact_ids = reading.ledger.matches.find_parties(contacts, booking, direction)?.to_vec();
        let invoice_index =
            reading.ledger.find_invoices(&booking.lines[0].reference, direction, number).first().copied();
        let is_similar = |record: &(String, Amount, Option<Date>)| {
            contact_ids.contains(&record.0) && record.1 == amount && record.2 >= Some(booking.date)
        };
        if reading.unmarked_records.iter().any(is_similar) {
            return fail(format!(
                "the clearing account has a payment or an overpayment of {amount} that may be it; give it that reference, or remove it"
            ));
        }
        let account = json!({"AccountID": self.clearing_account_id});
        let pay_document = |kind: &str, document: &mut Document| {
            document.open_amount -= amount;
            let record = json!({
                kind: {format!("{kind}ID"): document.id}, "Account": account, "Amount": encode_amount(amount),
                "Date": self.select_date([Some(booking.date), document.date]), "Reference": description
            });
            Ok(("Payments", record))
        };
        let Ledger { invoices, credit_notes, prepayments, overpayments, .. } = &mut reading.ledger;
        if payment < Amount::ZERO {
            let lists = [("CreditNote", credit_notes), ("Overpayment", overpayments), ("Prepayment", prepayments)];
            let credits = lists.into_iter().flat_map(|(kind, list)| list.iter_mut().map(move |credit| (kind, credit)));
            let credits = credits.filter(|(_, credit)| {
                let is_same_account = contact_ids.contains(&credit.contact.id) && credit.get_direction() == direction;
                is_same_account
                    && credit.is_open()
                    && credit.currency_code == self.currency
                    && credit.open_amount >= amount
            });
            // The named credit comes first, and then what an earlier notice has put on account.
            let rank_credit = |(_, credit): &(_, &mut Document)| {
                let is_named = get_number_key(&credit.number) == get_number_key(number);
                (!is_named, credit.convert_to_line().is_none(), credit.open_amount)
            };
            return match credits.min_by_key(rank_credit) {
                Some((kind, credit)) => pay_document(kind, credit),
                None => fail(format!(
                    "no single credit of {:?} covers {amount}; enter refunds of that sum with that reference",
                    booking.peer_name
                )),
            };
        }
        match invoice_index.map(|index| &mut invoices[index]) {
            Some(invoice) if invoice.is_open() && invoice.currency_code != self.currency => {
                fail(format!("Xero has that invoice in {}", invoice.currency_code))
            }
            Some(invoice) if invoice.is_open() && invoice.open_amount >= amount => pay_document("Invoice", invoice),
            invoice => {
                let contact_id = invoice.map_or(&contact_ids[0], |invoice| &invoice.contact.id);
                let kind = if direction == Direction::Receivable { "RECEIVE-OVERPAYMENT" } else { "SPEND-OVERPAYMENT" };
                let record = json!({
                    "Type": kind, "Contact": {"ContactID": contact_id}, "BankAccount": account, "LineAmountTypes": "NoTax",
                    "Date": self.select_date([Some(booking.date), None]),
                    "LineItems": [{"Description": description, "LineAmount": encode_amount(amount)}]
                });
                Ok(("BankTransactions", record))
            }
        }
    }

    /// Creates the records of `booking`. It sends nothing unless it can build all of them.
    fn create_records(&self, reading: &mut Reading, contacts: &Matches<String>, booking: &Booking) -> Result<()> {
        let (key, mut requests) = (get_notice_number(&booking.lines[0]), BTreeMap::<_, Vec<_>>::new());
        if reading.changed_notices.contains(key) {
            return Err(ConnectorError(format!(
                "the set-off {key} was booked during this run; the next run continues"
            )));
        }
        for ((direction, number), amount) in sum_lines(&booking.lines) {
            let is_receivable = direction == Direction::Receivable as u8;
            let (direction, payment) =
                if is_receivable { (Direction::Receivable, amount) } else { (Direction::Payable, -amount) };
            let (resource, record) = self.build_record(reading, (booking, contacts), (direction, number), payment)?;
            requests.entry(resource).or_default().push(record);
        }
        let deadline = reading.started_at + MAX_READING_AGE;
        // A line can change its resource between two runs, so the first request of a reference has one key for both.
        for (resource, records) in requests {
            let reference = &booking.lines[0].reference;
            let other_resource = if resource == "Payments" { "BankTransactions" } else { "Payments" };
            let is_second = reading.booked_resources.contains(&(reference.clone(), other_resource));
            self.session.create_records(resource, &records, &format!("{key} {is_second}"), deadline)?;
            reading.booked_resources.insert((reference.clone(), resource));
        }
        Ok(())
    }

    /// Creates `allocation`. That settles the overpayment or the invoice, so Xero refuses a repeat.
    fn create_allocation(&self, ledger: &Ledger, allocation: &Allocation) -> Result<()> {
        let overpayment = &ledger.overpayments[allocation.overpayment_index];
        let invoice = &ledger.invoices[allocation.invoice_index];
        let record = json!({
            "Invoice": {"InvoiceID": invoice.id}, "Amount": encode_amount(allocation.amount),
            "Date": self.select_date([overpayment.date, invoice.date])
        });
        let path = format!("Overpayments/{}/Allocations", overpayment.id);
        self.session.create_records(&path, &[record], &format!("{path} {}", invoice.id), Duration::MAX)
    }
}

impl Connector for Xero {
    fn read_books(&mut self, request: &ReadRequest) -> Result<Books> {
        request.check_currency(&self.currency)?;
        // The evidence precedes the ledger, which therefore has all that it proves.
        self.bank_entries = self.read_bank_entries(subtract_days(request.today, EVIDENCE_DAYS))?;
        let evidence = BankEvidence {
            last_entries: self.bank_entries.find_last_entries(
                &self.bank_accounts,
                &self.clearing_account_id,
                request.today,
            ),
            closed_day: self.lock_date.filter(|day| *day <= request.today),
        };
        let (posted_through, warning) = evidence.select_posted_day(request);
        self.first_dates = (request.first_booking_date, subtract_days(posted_through, CLOSED_INVOICE_DAYS));
        let (ledger, _) = self.read_stable_ledger(&request.matcher)?;
        let warnings = warning
            .into_iter()
            .chain(ledger.list_unapplied_lines().map(|line| describe_unapplied_line(&line)))
            .collect();
        let open_items = OpenItems::Complete { files: ledger.build_statement(), posted_through, warnings };
        let books = Books { open_items, booked_lines: ledger.list_booked_lines().map(|(_, line)| line).collect() };
        self.known_ids = ledger.list_booked_lines().map(|(id, _)| id.clone()).collect();
        self.ledger = Some(ledger);
        Ok(books)
    }

    fn book_set_offs(&mut self, bookings: &[Booking], _: &str, matcher: &Matcher) -> Result<bool> {
        let mut first_error = None;
        if let Some(ledger) = self.ledger.take() {
            for allocation in ledger.list_allocations() {
                first_error = first_error.or(self.create_allocation(&ledger, &allocation).err());
            }
        }
        if let Some(first_date) = bookings.iter().map(|booking| booking.date).min() {
            let mut contacts: Vec<Contact> = self.list_records("Contacts", &[("includeArchived", "true")])?;
            // A job, such as `Bakery:Shop`, follows its customer.
            contacts.sort_by_key(|item| (item.contact_status.as_deref() == Some("ARCHIVED"), item.name.clone()));
            let contacts =
                contacts.iter().map(|item| (item.id.clone(), item.name.as_ref(), item.contact_number.as_ref()));
            let contacts = Matches::from_parties(matcher, &Vec::from_iter(contacts))?;
            let (mut reading, mut failed_trustlines) = (self.start_reading(first_date, matcher)?, HashSet::new());
            // Each log's notices are booked in order, so that a statement can name the last one.
            for booking in bookings {
                if failed_trustlines.contains(&booking.trustline_id) {
                    continue;
                }
                if read_uptime() > reading.started_at + REREAD_AGE {
                    reading = self.start_reading(first_date, matcher)?;
                }
                if let Err(error) = self.create_records(&mut reading, &contacts, booking) {
                    failed_trustlines.insert(booking.trustline_id);
                    first_error.get_or_insert(error);
                }
            }
        }
        first_error.map_or(Ok(!bookings.is_empty()), Err)
    }
}
