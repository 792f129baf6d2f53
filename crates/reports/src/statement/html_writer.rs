//! The printable form of a statement. Its parts are in `templates/`, and are rendered one at a time.

use std::borrow::Cow;
use std::io::Write;

use askama::Template;
use sinbrook_protocol::{Amount, PublicKey};

use super::{Header, Record, Statement, StatementKind};
use crate::ReportError;
use crate::database::MovementKind;
use crate::firms::Firm;
use crate::movement::{IssuerRole, Movement};
use crate::notices::Notice;

/// The number of digits of a lift's id that are shown.
const SHORT_LIFT_ID_LENGTH: usize = 12;

#[derive(Template)]
#[template(path = "header.html")]
struct HeaderTemplate<'a> {
    header: &'a Header,
    title: &'a str,
    firms: String,
}

#[derive(Template)]
#[template(path = "movement.html")]
struct MovementTemplate<'a> {
    movement: &'a Movement,
    creditor: &'a str,
    debtor: &'a str,
}

#[derive(Template)]
#[template(path = "notice.html")]
struct NoticeTemplate<'a> {
    header: &'a Header,
    notice: &'a Notice,
}

#[derive(Template)]
#[template(path = "footer.html")]
struct FooterTemplate<'a> {
    header: &'a Header,
    totals: Vec<(&'a str, Amount)>,
}

pub(super) fn write_html(statement: &Statement, output: &mut dyn Write) -> Result<(), ReportError> {
    let header @ Header { party, counterparty, .. } = &statement.header;
    let firms = match counterparty {
        Some(other) => format!("{} and {}", label_firm(party, other), label_firm(other, party)),
        None => party.name.clone(),
    };
    HeaderTemplate { header, title: header.statement.get_title(), firms }.write_into(output)?;
    let totals = statement.visit_records(|record| {
        match record {
            Record::Movement(movement) => {
                let creditor = &label_name(&movement.creditor, movement.creditor_key, &movement.debtor);
                let debtor = &label_name(&movement.debtor, movement.debtor_key, &movement.creditor);
                MovementTemplate { movement, creditor, debtor }.write_into(output)?;
            }
            Record::Notice(notice) => NoticeTemplate { header, notice }.write_into(output)?,
        }
        Ok(writeln!(output)?)
    })?;
    Ok(FooterTemplate { header, totals }.write_into(output)?)
}

/// Returns `name`, with the start of `key` if the other firm has the same name.
fn label_name<'a>(name: &'a str, key: PublicKey, other_name: &str) -> Cow<'a, str> {
    if name == other_name { format!("{name} (key {:.8})", key.to_string()).into() } else { name.into() }
}

fn label_firm<'a>(firm: &'a Firm, other: &Firm) -> Cow<'a, str> {
    label_name(&firm.name, firm.public_key, &other.name)
}

fn describe_document(kind: &MovementKind, number: &str) -> String {
    match kind {
        MovementKind::Invoice => format!("Invoice {number}"),
        MovementKind::CreditNote => format!("Credit note {number}"),
        MovementKind::Payment => format!("Payment {number}"),
        MovementKind::SetOff => format!("Set-off {}", shorten_reference(number)),
        MovementKind::ProvisionalSetOff => format!("Provisional set-off {}", shorten_reference(number)),
        MovementKind::Restore => format!("Correction of provisional set-offs {}", shorten_reference(number)),
        MovementKind::Adjustment => format!("Adjustment of {number}"),
        MovementKind::OverLimit => "Deferred or admitted by the limit".into(),
        MovementKind::PendingCredit => format!("Reported credit {number}"),
        MovementKind::PendingCreditEnded => format!("End of the reported credit {number}"),
        MovementKind::BilateralSetOff => "Bilateral set-off".into(),
        MovementKind::CarriedCredit => format!("Credit carried forward from {number}"),
    }
}

/// Returns the start of a lift's id, or the number of a notice.
fn shorten_reference(reference: &str) -> &str {
    if reference.contains('-') { reference } else { reference.get(..SHORT_LIFT_ID_LENGTH).unwrap_or(reference) }
}

fn get_total_label(name: &str) -> &str {
    match name {
        "receivables" => "Receivables set off",
        "payables" => "Payables set off",
        "bilateral" => "Set off bilaterally, in each direction",
        "opening" => "Opening balance",
        "invoices" => "+ Invoices",
        "credit_notes" => "− Credit notes",
        "payments" => "− Payments",
        "set_offs" => "− Set-offs",
        "adjustments" => "+ Adjustments by statements of open amounts",
        "closing" => "= Closing balance",
        "provisional" => "Provisional set-offs, which the closing balance has deducted",
        other => other,
    }
}
