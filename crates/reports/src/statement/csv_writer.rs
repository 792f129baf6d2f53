//! The CSV form of a statement.

use std::io::Write;

use sinbrook_protocol::{Amount, TrustlineId};

use super::{Agreement, Record, Statement};
use crate::database::MovementKind;
use crate::movement::{AppliedAmounts, Movement};
use crate::notices::Notice;
use crate::{ReportError, escape_formula};

/// Without it, Excel does not read the file as UTF-8.
const BYTE_ORDER_MARK: &str = "\u{feff}";

const HEADER: &str = "row,date,trustline_id,sequence,kind,reference,creditor,debtor,amount,balance,document_number,\
                      document_amount,applied,remainder,currency,period_from,period_to,creditor_key,debtor_key";

/// The cells that all rows of one movement, notice or agreement share.
#[derive(Default)]
struct Group {
    date: String,
    trustline_id: String,
    sequence: String,
    reference: String,
}

/// The cells that are particular to one row.
#[derive(Default)]
struct Cells<'a> {
    row: &'a str,
    kind: String,
    creditor: &'a str,
    debtor: &'a str,
    amount: Option<Amount>,
    balance: Option<Amount>,
    document_number: &'a str,
    document_amount: Option<Amount>,
    applied: Option<Amount>,
    remainder: Option<Amount>,
    creditor_key: String,
    debtor_key: String,
}

struct RowWriter<'a> {
    writer: csv::Writer<&'a mut dyn Write>,
    /// The currency and the period, which every row has.
    constants: [String; 3],
    group: Group,
}

pub(super) fn write_csv(statement: &Statement, output: &mut dyn Write) -> Result<(), ReportError> {
    writeln!(output, "{BYTE_ORDER_MARK}{HEADER}")?;
    let header = &statement.header;
    let constants =
        [escape_formula(&header.currency).into(), format_cell(header.period.from), format_cell(header.period.to)];
    let mut rows = RowWriter { writer: csv::Writer::from_writer(output), constants, group: Group::default() };
    let totals = statement.visit_records(|record| match record {
        Record::Movement(movement) => Ok(rows.write_movement(movement)?),
        Record::Notice(notice) => Ok(rows.write_notice(notice, header.is_provisional(notice.date))?),
    })?;
    rows.group = Group::default();
    for (kind, amount) in totals {
        let (kind, creditor, creditor_key) = (kind.into(), &header.party.name, header.party.public_key.to_string());
        rows.write_row(Cells { row: "total", kind, creditor, creditor_key, amount: Some(amount), ..Cells::default() })?;
    }
    for Agreement { trustline_id, entry_count, head_hash, booked_at, .. } in &header.agreements {
        rows.group = Group::new(booked_at.strftime("%F"), trustline_id, *entry_count, &head_hash.to_string());
        rows.write_row(Cells { row: "agreed_through", ..Cells::default() })?;
    }
    Ok(rows.writer.flush()?)
}

fn format_cell(value: Option<impl ToString>) -> String {
    value.map(|value| value.to_string()).unwrap_or_default()
}

impl Group {
    fn new(date: impl ToString, trustline_id: &TrustlineId, sequence: u64, reference: &str) -> Self {
        let (date, reference) = (date.to_string(), escape_formula(reference).into());
        Self { date, trustline_id: trustline_id.to_string(), sequence: sequence.to_string(), reference }
    }
}

impl<'a> Cells<'a> {
    fn from_allocation(
        kind: MovementKind,
        creditor: &'a str,
        document_number: &'a str,
        amounts: AppliedAmounts,
    ) -> Self {
        let (kind, [document_amount, applied, remainder]) =
            (kind.to_string(), [amounts.amount, amounts.applied, amounts.remainder].map(Some));
        let row = "allocation";
        Self { row, kind, creditor, document_number, document_amount, applied, remainder, ..Self::default() }
    }
}

impl RowWriter<'_> {
    fn write_movement(&mut self, movement: &Movement) -> csv::Result<()> {
        let date = movement.booked_at.strftime("%F");
        self.group = Group::new(date, &movement.trustline_id, movement.sequence, &movement.reference);
        self.write_row(Cells {
            row: "movement",
            kind: movement.kind.to_string(),
            creditor: &movement.creditor,
            debtor: &movement.debtor,
            amount: Some(movement.amount),
            balance: movement.balance,
            document_number: movement.notice.as_deref().unwrap_or_default(),
            remainder: movement.remainder,
            creditor_key: movement.creditor_key.to_string(),
            debtor_key: movement.debtor_key.to_string(),
            ..Cells::default()
        })?;
        for line in &movement.allocations {
            self.write_row(Cells::from_allocation(line.kind, &line.issuer, &line.number, line.amounts))?;
        }
        self.write_unapplied(movement.unapplied)
    }

    fn write_notice(&mut self, notice: &Notice, is_provisional: bool) -> csv::Result<()> {
        self.group = Group::new(notice.date, &notice.trustline_id, notice.sequence, &notice.number);
        for (creditor, debtor) in notice.list_debts() {
            self.write_row(Cells {
                row: "notice",
                kind: if is_provisional { "provisional" } else { "final" }.into(),
                creditor: &creditor.firm.name,
                debtor: &debtor.name,
                amount: Some(creditor.claims.amount),
                creditor_key: creditor.firm.public_key.to_string(),
                debtor_key: debtor.public_key.to_string(),
                ..Cells::default()
            })?;
            for line in &creditor.claims.documents {
                self.write_row(Cells::from_allocation(line.kind, &creditor.firm.name, &line.number, line.amounts))?;
            }
            self.write_unapplied(creditor.claims.unapplied)?;
        }
        Ok(())
    }

    fn write_unapplied(&mut self, amount: Amount) -> csv::Result<()> {
        match amount {
            Amount::ZERO => Ok(()),
            _ => self.write_row(Cells { row: "unapplied", remainder: Some(amount), ..Cells::default() }),
        }
    }

    fn write_row(&mut self, cells: Cells) -> csv::Result<()> {
        let (Group { date, trustline_id, sequence, reference }, [currency, from, to]) = (&self.group, &self.constants);
        self.writer.write_record([
            cells.row,
            date,
            trustline_id,
            sequence,
            &cells.kind,
            reference,
            &escape_formula(cells.creditor),
            &escape_formula(cells.debtor),
            &format_cell(cells.amount),
            &format_cell(cells.balance),
            &escape_formula(cells.document_number),
            &format_cell(cells.document_amount),
            &format_cell(cells.applied),
            &format_cell(cells.remainder),
            currency,
            from,
            to,
            &cells.creditor_key,
            &cells.debtor_key,
        ])
    }
}
