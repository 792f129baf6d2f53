//! Writes a statement as JSON, CSV or HTML, one movement at a time.

use std::borrow::Cow;
use std::io::Write;

use quick_xml::escape::escape;
use serde::Deserialize;
use sinbrook_protocol::Amount;
use utoipa::ToSchema;

use super::movement::{Movement, MovementKind};
use super::{Agreement, Evidence, Statement, StatementKind};
use crate::report::ReportError;

const CSV_COLUMNS: [&str; 14] = [
    "row",
    "date",
    "trustline_id",
    "sequence",
    "kind",
    "reference",
    "creditor",
    "debtor",
    "amount",
    "balance",
    "document_number",
    "document_amount",
    "applied",
    "remainder",
];

const HTML_STYLE: &str = include_str!("statement.css");

/// The number of digits of a lift's id that the HTML form shows.
const SHORT_LIFT_ID_LENGTH: usize = 12;

/// The file format of a statement.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Format {
    /// For programs, and for verification.
    #[default]
    Json,
    /// For spreadsheets.
    Csv,
    /// For reading and printing.
    Html,
}

impl Statement<'_> {
    /// Writes the statement. Only the JSON form includes `evidence`.
    pub fn write(
        &self,
        format: Format,
        evidence: Option<&Evidence>,
        output: &mut dyn Write,
    ) -> Result<(), ReportError> {
        match format {
            Format::Json => self.write_json(evidence, output),
            Format::Csv => self.write_csv(output),
            Format::Html => self.write_html(output),
        }
    }

    fn write_json(&self, evidence: Option<&Evidence>, output: &mut dyn Write) -> Result<(), ReportError> {
        write!(output, "{{\"header\":{},\n\"movements\":[", serde_json::to_string(&self.header)?)?;
        let mut separator = "";
        let totals = self.visit_movements(|movement| {
            writeln!(output, "{}", std::mem::replace(&mut separator, ","))?;
            Ok(serde_json::to_writer(&mut *output, movement)?)
        })?;
        let totals: Vec<_> = totals.iter().map(|(name, amount)| format!("\"{name}\":\"{amount}\"")).collect();
        write!(output, "],\n\"totals\":{{{}}}", totals.join(","))?;
        if let Some(evidence) = evidence {
            write!(output, ",\n\"evidence\":")?;
            evidence.write_json(&self.trustlines, output)?;
        }
        Ok(writeln!(output, "}}")?)
    }

    fn write_csv(&self, output: &mut dyn Write) -> Result<(), ReportError> {
        let mut writer = csv::Writer::from_writer(output);
        writer.write_record(CSV_COLUMNS)?;
        let mut write_row = |cells: &[(&str, &str)]| {
            let find_cell = |column| cells.iter().find(|(name, _)| *name == column).map_or("", |(_, cell)| cell);
            writer.write_record(CSV_COLUMNS.map(find_cell))
        };
        let totals = self.visit_movements(|movement| Ok(write_csv_movement(movement, &mut write_row)?))?;
        let party = protect_cell(&self.header.party.name);
        for (name, amount) in totals {
            write_row(&[("row", "total"), ("kind", name), ("creditor", &party), ("amount", &amount.to_string())])?;
        }
        for Agreement { trustline_id, entry_count, head_hash, booked_at, .. } in &self.header.agreements {
            write_row(&[
                ("row", "agreed_through"),
                ("date", &booked_at.strftime("%F").to_string()),
                ("trustline_id", &trustline_id.to_string()),
                ("sequence", &entry_count.to_string()),
                ("reference", &head_hash.to_string()),
            ])?;
        }
        Ok(writer.flush()?)
    }

    fn write_html(&self, output: &mut dyn Write) -> Result<(), ReportError> {
        let header = &self.header;
        let (title, balance_heading) = match header.statement {
            StatementKind::SetOffs => ("Set-off statement", ""),
            StatementKind::Counterparty => ("Counterparty statement", "<th class=amount>Balance"),
        };
        let (party, currency, period) = (escape(&header.party.name), escape(&header.currency), header.period);
        let counterparty = header.counterparty.as_ref().map(|firm| escape(&firm.name));
        let firms = counterparty.as_ref().map_or_else(|| party.to_string(), |other| format!("{party} and {other}"));
        writeln!(
            output,
            "<!doctype html><html lang=en><meta charset=utf-8><meta name=viewport content='width=device-width'>\n\
             <title>{title}: {firms}, {period}</title><style>{HTML_STYLE}</style>\n\
             <h1>{title}</h1><p class=subject>{firms}<p>Booking dates (UTC): {period}. Amounts in {currency}.\n\
             <table><thead><tr><th>Date<th>Entry<th>Description<th class=amount>Amount\
             <th class=amount>Applied<th class=amount>Remainder{balance_heading}</thead>"
        )?;
        let totals = self.visit_movements(|movement| Ok(write_html_movement(movement, output)?))?;
        writeln!(output, "</table><h2>Totals for {party}</h2><table class=totals>")?;
        for (name, amount) in totals {
            writeln!(output, "<tr><td>{}<td class=amount>{amount}", get_total_label(name))?;
        }
        writeln!(output, "</table>")?;
        if let Some(other) = counterparty.filter(|_| header.statement == StatementKind::Counterparty) {
            writeln!(output, "<p>A positive balance is owed by {other} to {party}.")?;
        }
        writeln!(output, "<h2>Agreement</h2>")?;
        for agreement in &header.agreements {
            writeln!(output, "<p class=agreement>{}", escape(agreement.to_string()))?;
        }
        Ok(writeln!(output, "<p>To check the signatures, run <code>sinbrook verify</code> on the JSON form.</html>")?)
    }
}

impl std::fmt::Display for Agreement {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let Self { firms: [first, second], entry_count, head_hash, booked_at, .. } = self;
        write!(
            formatter,
            "{} (key {}) agrees with {} (key {}) through entry {entry_count} of {booked_at:.0}, hash {head_hash}.",
            first.name, first.public_key, second.name, second.public_key
        )
    }
}

impl MovementKind {
    /// Returns the name in CSV, which is that in JSON, and the label in HTML.
    fn get_names(self) -> (&'static str, &'static str) {
        match self {
            Self::Invoice => ("invoice", "Invoice"),
            Self::CreditNote => ("credit_note", "Credit note"),
            Self::Payment => ("payment", "Payment"),
            Self::SetOff => ("set_off", "Set-off"),
            Self::BilateralSetOff => ("bilateral_set_off", "Bilateral set-off"),
            Self::CarriedCredit => ("carried_credit", "Credit carried forward from"),
        }
    }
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
        "closing" => "= Closing balance",
        other => other,
    }
}

/// Prefixes an apostrophe to text that a spreadsheet would evaluate as a formula.
pub fn protect_cell(text: &str) -> Cow<'_, str> {
    if text.trim_start().starts_with(['=', '+', '-', '@']) { format!("'{text}").into() } else { text.into() }
}

fn write_csv_movement(
    movement: &Movement,
    write_row: &mut impl FnMut(&[(&str, &str)]) -> csv::Result<()>,
) -> csv::Result<()> {
    let (date, trustline_id) = (movement.booked_at.strftime("%F").to_string(), movement.trustline_id.to_string());
    let (sequence, reference) = (movement.sequence.to_string(), protect_cell(&movement.reference));
    let shared =
        [("date", &*date), ("trustline_id", &trustline_id), ("sequence", &sequence), ("reference", &reference)];
    let mut write_row = |cells: &[(&str, &str)]| write_row(&[&shared, cells].concat());
    write_row(&[
        ("row", "movement"),
        ("kind", movement.kind.get_names().0),
        ("creditor", &protect_cell(&movement.creditor)),
        ("debtor", &protect_cell(&movement.debtor)),
        ("amount", &movement.amount.to_string()),
        ("balance", &movement.balance.map(|balance| balance.to_string()).unwrap_or_default()),
    ])?;
    for allocation in &movement.allocations {
        write_row(&[
            ("row", "allocation"),
            ("kind", allocation.kind.get_names().0),
            ("creditor", &protect_cell(&allocation.issuer)),
            ("document_number", &protect_cell(&allocation.number)),
            ("document_amount", &allocation.amount.to_string()),
            ("applied", &allocation.applied.to_string()),
            ("remainder", &allocation.remainder.to_string()),
        ])?;
    }
    if movement.unapplied > Amount::ZERO {
        write_row(&[("row", "unapplied"), ("remainder", &movement.unapplied.to_string())])?;
    }
    Ok(())
}

fn write_html_movement(movement: &Movement, output: &mut dyn Write) -> std::io::Result<()> {
    let Movement { kind, sequence, amount, unapplied, .. } = movement;
    let (creditor, debtor) = (escape(&movement.creditor), escape(&movement.debtor));
    let (date, description) = (movement.booked_at.strftime("%F"), describe_document(*kind, &movement.reference));
    let firms = match kind {
        MovementKind::Invoice | MovementKind::CreditNote => format!("from {creditor} to {debtor}"),
        MovementKind::Payment => format!("from {debtor} to {creditor}"),
        MovementKind::SetOff | MovementKind::CarriedCredit => format!("against the debt of {debtor} to {creditor}"),
        MovementKind::BilateralSetOff => format!("between {creditor} and {debtor}"),
    };
    let balance = movement.balance.map(|balance| format!("<td class=amount>{balance}")).unwrap_or_default();
    writeln!(
        output,
        "<tbody><tr><td>{date}<td>{sequence}<td><b>{description}</b> {firms}<td class=amount>{amount}<td><td>{balance}"
    )?;
    for allocation in &movement.allocations {
        let (description, issuer) =
            (describe_document(allocation.kind, &allocation.number), escape(&allocation.issuer));
        writeln!(
            output,
            "<tr class=allocation><td><td><td>{description} of {issuer}<td class=amount>{}<td class=amount>{}\
             <td class=amount>{}",
            allocation.amount, allocation.applied, allocation.remainder
        )?;
    }
    if *unapplied > Amount::ZERO {
        writeln!(output, "<tr class=allocation><td><td><td>Carried forward<td><td><td class=amount>{unapplied}")?;
    }
    Ok(())
}

/// Returns HTML.
fn describe_document(kind: MovementKind, number: &str) -> String {
    let number = if kind == MovementKind::SetOff { &number[..SHORT_LIFT_ID_LENGTH] } else { number };
    format!("{} {}", kind.get_names().1, escape(number))
}
