//! Writes the true accounts as the files of an accounting program and a bank.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use jiff::ToSpan;
use jiff::civil::{Date, date};

use crate::accounts::{Accounts, Event, EventKind, Invoice};
use crate::history::{BankFormat, Day, ExportOption, Id, Remittance};

pub const CREDITOR: &str = "Stone Mill";
pub const DEBTOR: &str = "Corner Bakery";
pub const FIRST_DATE: Date = date(2031, 3, 3);

/// A file, and what it says.
#[derive(Default)]
pub struct File {
    pub text: String,
    /// The invoices that it lists, each with the events that its amount is net of.
    pub invoices: BTreeMap<Id, BTreeSet<Id>>,
    /// The events that have a row of their own.
    pub events: BTreeSet<Id>,
}

pub fn format_date(day: Day) -> String {
    (FIRST_DATE + day.days()).to_string()
}

pub fn format_invoice_number(id: Id) -> String {
    format!("INV-{}", 1000 + id)
}

/// Returns the number of a credit note, or the reference of a payment.
pub fn format_event_number(event: &Event) -> String {
    format!("{}-{}", if event.is_payment() { "TX" } else { "CN" }, 7000 + event.id)
}

pub fn list_invoice_numbers(event: &Event) -> Vec<String> {
    event.allocations.keys().copied().map(format_invoice_number).collect()
}

/// Returns the text of the bank row of a payment or a return.
pub fn format_remittance(accounts: &Accounts, event: &Event) -> String {
    match event.kind {
        EventKind::Payment(Remittance::Invoices) => format!("Invoice {}", list_invoice_numbers(event).join(" ")),
        EventKind::Payment(Remittance::Announcement) => format_event_number(event),
        EventKind::Return(payment) => {
            format!("Returned payment {}", format_remittance(accounts, &accounts.events[&payment]))
        }
        _ => "Standing order".into(),
    }
}

pub fn write_export(accounts: &Accounts, options: &[ExportOption]) -> File {
    let (has_totals, has_closed) =
        (options.contains(&ExportOption::Totals), options.contains(&ExportOption::ClosedItems));
    let total_header = if has_totals { ",total" } else { "" };
    let mut file = File {
        text: format!("counterparty,kind,number,issue_date,status,open_amount{total_header}\n"),
        ..File::default()
    };
    let mut write_row = |kind: &str, number: String, day: Day, status: &str, open_amount: i64, total: i64| {
        let total = if has_totals { format!(",{total}.00") } else { String::new() };
        file.text += &format!("{DEBTOR},{kind},{number},{},{status},{open_amount}.00{total}\n", format_date(day));
    };
    for &Invoice { id, day, total } in accounts.invoices.values() {
        let (open_amount, events) = (accounts.get_open_amount(id), accounts.list_events_of(id));
        let is_void = events.iter().any(|event| accounts.events[event].kind == EventKind::Void);
        let status = if open_amount > 0 {
            "open"
        } else if is_void {
            "void"
        } else {
            "paid"
        };
        if open_amount > 0 || has_closed {
            write_row("invoice", format_invoice_number(id), day, status, open_amount, total);
            file.invoices.insert(id, events);
        }
    }
    for event in accounts.events.values() {
        if event.kind == EventKind::CreditNote && has_closed {
            write_row("credit note", format_event_number(event), event.day, "paid", 0, event.amount);
        } else if event.get_excess() > 0 && accounts.find_return(event.id).is_none() {
            write_row("payment", format_event_number(event), event.day, "open", event.get_excess(), event.amount);
        }
    }
    file
}

/// Writes the layout of Sage 50, which has neither voids nor returns.
pub fn write_day_book(accounts: &Accounts, days: RangeInclusive<Day>) -> File {
    let mut file =
        File { text: "Type,Account Reference,Date,Reference,Net Amount,Tax Amount\n".into(), ..File::default() };
    let mut write_row = |kind: &str, number: String, day: Day, amount: i64| {
        file.text += &format!("{kind},{DEBTOR},{},{number},{amount}.00,0.00\n", format_date(day));
    };
    for &Invoice { id, day, total } in accounts.invoices.values().filter(|invoice| days.contains(&invoice.day)) {
        write_row("SI", format_invoice_number(id), day, total);
        file.invoices.insert(id, BTreeSet::new());
    }
    for event in accounts.events.values().filter(|event| days.contains(&event.day)) {
        if event.is_payment() || event.kind == EventKind::CreditNote {
            write_row(
                if event.is_payment() { "SR" } else { "SC" },
                format_event_number(event),
                event.day,
                event.amount,
            );
            file.events.insert(event.id);
        }
    }
    file
}

/// Returns the UBL file of the invoice or credit note `id`. An invoice is net of the payments in `accounts`.
pub fn write_e_invoice(accounts: &Accounts, id: Id) -> Option<File> {
    let mut file = File::default();
    let (number, day, code, total, prepaid_amount, reference) = if let Some(invoice) = accounts.invoices.get(&id) {
        let mut payments = accounts.list_events_of(id);
        payments.retain(|event| accounts.events[event].is_payment() && accounts.find_return(*event).is_none());
        let prepaid_amount = accounts.sum_allocations(id, &payments);
        file.invoices.insert(id, payments);
        (format_invoice_number(id), invoice.day, 380, invoice.total, prepaid_amount, String::new())
    } else {
        let note = accounts.events.get(&id).filter(|event| event.kind == EventKind::CreditNote)?;
        let reference = format!(
            "<a:BillingReference><a:InvoiceDocumentReference><b:ID>{}</b:ID></a:InvoiceDocumentReference>
             </a:BillingReference>",
            list_invoice_numbers(note)[0]
        );
        file.events.insert(id);
        (format_event_number(note), note.day, 381, note.amount, 0, reference)
    };
    let (date, payable_amount, schema) =
        (format_date(day), total - prepaid_amount, "urn:oasis:names:specification:ubl:schema:xsd");
    let write_party = |role: &str, name: &str| {
        format!("<a:{role}><a:Party><a:PartyName><b:Name>{name}</b:Name></a:PartyName></a:Party></a:{role}>")
    };
    let parties = write_party("AccountingSupplierParty", CREDITOR) + &write_party("AccountingCustomerParty", DEBTOR);
    file.text = format!(
        "<Invoice xmlns='{schema}:Invoice-2' xmlns:a='{schema}:CommonAggregateComponents-2'
         xmlns:b='{schema}:CommonBasicComponents-2'><b:ID>{number}</b:ID><b:IssueDate>{date}</b:IssueDate>
         <b:InvoiceTypeCode>{code}</b:InvoiceTypeCode><b:DocumentCurrencyCode>EUR</b:DocumentCurrencyCode>
         {reference}{parties}<a:LegalMonetaryTotal>
         <b:TaxInclusiveAmount currencyID='EUR'>{total}.00</b:TaxInclusiveAmount>
         <b:PrepaidAmount currencyID='EUR'>{prepaid_amount}.00</b:PrepaidAmount>
         <b:PayableAmount currencyID='EUR'>{payable_amount}.00</b:PayableAmount></a:LegalMonetaryTotal></Invoice>"
    );
    Some(file)
}

pub fn write_statement(accounts: &Accounts, format: BankFormat, days: RangeInclusive<Day>) -> File {
    let (mut rows, mut events, mut balance) = (String::new(), BTreeSet::new(), 20_000);
    for event in accounts.events.values().filter(|event| event.is_payment() || event.amount < 0) {
        balance += event.amount;
        if !days.contains(&event.day) {
            continue;
        }
        let (amount, text, reference) = (event.amount, format_remittance(accounts, event), 880_000 + event.id);
        let (value_date, booking_date) = (format_date(event.day), format_date(event.day + 1));
        events.insert(event.id);
        rows += &match format {
            BankFormat::Csv => format!("{booking_date},{DEBTOR},{amount}.00,{text}\n"),
            BankFormat::DetailedCsv => format!("{value_date},{DEBTOR},{amount}.00,{text},B{reference},{balance}.00\n"),
            BankFormat::Camt => format!(
                "<Ntry><Amt Ccy='EUR'>{}.00</Amt><CdtDbtInd>{}</CdtDbtInd><RvslInd>{}</RvslInd><Sts>BOOK</Sts>
                 <BookgDt><Dt>{booking_date}</Dt></BookgDt><ValDt><Dt>{value_date}</Dt></ValDt>
                 <AcctSvcrRef>B{reference}</AcctSvcrRef><NtryDtls><TxDtls><RltdPties><Dbtr><Nm>{DEBTOR}</Nm></Dbtr>
                 </RltdPties><RmtInf><Ustrd>{text}</Ustrd></RmtInf></TxDtls></NtryDtls></Ntry>",
                amount.abs(),
                if amount > 0 { "CRDT" } else { "DBIT" },
                amount < 0
            ),
        };
    }
    let text = match format {
        BankFormat::Csv => format!("Date,Name,Amount,Details\n{rows}"),
        BankFormat::DetailedCsv => format!("value_date,counterparty,amount,reference,bank_reference,balance\n{rows}"),
        BankFormat::Camt => format!(
            "<Document><BkToCstmrStmt><Stmt><Acct><Id><IBAN>DE02120300000000202051</IBAN></Id></Acct>{rows}</Stmt>
             </BkToCstmrStmt></Document>"
        ),
    };
    File { text, events, ..File::default() }
}
