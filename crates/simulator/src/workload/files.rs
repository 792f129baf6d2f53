//! The CSV files of a workload directory.

use std::fs::File;
use std::io::{BufRead, BufReader, Read};
use std::path::{Path, PathBuf};

use clap::ValueEnum;
use foldhash::HashMap;
use serde::Serialize;
use sinbrook_formats::table::{Table, TableError, parse_decimal};
use sinbrook_protocol::Amount;
use sinbrook_protocol::ledger::DocumentKind;

use super::{Day, Fault, FaultAction, Firm, Invoice, Trustline, Workload};

const FIRM_COLUMNS: [&str; 2] = ["firm", "name"];
const TRUSTLINE_COLUMNS: [&str; 3] = ["lender", "borrower", "limit"];
/// The kind, the file and the columns of the invoices and of the payments, whose file is optional.
const DOCUMENT_FILES: [(DocumentKind, &str, [&str; 5]); 2] = [
    (DocumentKind::Invoice, "invoices.csv", ["time_ms", "invoice_id", "creditor", "debtor", "amount"]),
    (DocumentKind::Payment, "payments.csv", ["time_ms", "payment_id", "creditor", "debtor", "amount"]),
];
const DAY_COLUMNS: [&str; 2] = ["opening_ms", "closing_ms"];
const FAULT_COLUMNS: [&str; 4] = ["time_ms", "action", "firm", "duration_ms"];
const MAX_ID_LENGTH: usize = 64;
/// Bounds the sum of all invoices, so that no total overflows.
const MAX_TOTAL: Amount = Amount(i64::MAX / 4);
/// The size of the parts in which a file is read.
const CHUNK_BYTES: u64 = 1 << 20;

/// Why a workload cannot be read or written.
#[derive(Debug, thiserror::Error)]
#[error("{}: {cause}", path.display())]
pub struct WorkloadError {
    path: PathBuf,
    cause: String,
}

impl WorkloadError {
    fn new(path: &Path, cause: impl ToString) -> Self {
        Self { path: path.into(), cause: cause.to_string() }
    }
}

/// Reads a workload directory without holding all of its invoices in memory.
pub struct WorkloadReader {
    parser: Parser,
    directory: PathBuf,
}

impl WorkloadReader {
    /// Reads and validates the firms, trustlines, faults and days in `directory`.
    ///
    /// With `relay_count`, it makes a [`RelayPlan`](super::RelayPlan).
    pub fn open(directory: &Path, relay_count: Option<usize>) -> Result<Self, WorkloadError> {
        let mut parser = Parser::default();
        let firms_path = directory.join("firms.csv");
        read_rows(&firms_path, FIRM_COLUMNS, |row| parser.add_firm(row))?;
        if parser.workload.firms.is_empty() {
            return Err(WorkloadError::new(&firms_path, "the file lists no firm"));
        }
        read_rows(&directory.join("trustlines.csv"), TRUSTLINE_COLUMNS, |row| parser.add_limit(row))?;
        let faults_path = directory.join("faults.csv");
        if faults_path.exists() {
            read_rows(&faults_path, FAULT_COLUMNS, |row| parser.add_fault(row))?;
        }
        let days_path = directory.join("days.csv");
        if days_path.exists() {
            read_rows(&days_path, DAY_COLUMNS, |row| parser.add_day(row))?;
        }
        relay_count.into_iter().for_each(|relay_count| parser.workload.assign_relays(relay_count));
        Ok(Self { parser, directory: directory.into() })
    }

    /// Returns the workload without its invoices.
    pub fn get_graph(&self) -> &Workload {
        &self.parser.workload
    }

    /// Validates every invoice, and returns the workload with those that `is_kept` accepts. It sees them in file order.
    pub fn read_invoices(
        self,
        mut is_kept: impl FnMut(&Workload, &Invoice) -> bool,
    ) -> Result<Workload, WorkloadError> {
        let mut parser = self.parser;
        for (kind, file_name, columns) in DOCUMENT_FILES {
            let path = self.directory.join(file_name);
            if kind == DocumentKind::Payment && !path.exists() {
                continue;
            }
            read_rows(&path, columns, |row| {
                let mut invoice = parser.parse_invoice(kind, columns[1], row)?;
                let can_connect =
                    parser.workload.relay_plan.as_mut().is_none_or(|plan| plan.route_invoice(&mut invoice));
                if can_connect && is_kept(&parser.workload, &invoice) {
                    parser.workload.invoices.push(invoice);
                }
                Ok(())
            })?;
        }
        parser.workload.sort_by_time();
        Ok(parser.workload)
    }
}

impl Workload {
    /// Reads and validates the workload in `directory`.
    pub fn read(directory: &Path) -> Result<Self, WorkloadError> {
        WorkloadReader::open(directory, None)?.read_invoices(|_, _| true)
    }

    /// Writes the workload to `directory`, which it creates, and replaces an earlier workload there.
    pub fn write(&self, directory: &Path) -> Result<(), WorkloadError> {
        std::fs::create_dir_all(directory).map_err(|error| WorkloadError::new(directory, error))?;
        let get_id = |firm: usize| &self.firms[firm].id;
        write_rows(&directory.join("firms.csv"), &FIRM_COLUMNS, self.firms.iter().map(|firm| (&firm.id, &firm.name)))?;

        let limits = self.trustlines.iter().flat_map(|&Trustline { firms, limits }| {
            // A trustline without credit in either direction still needs one row.
            let ends = (0..2).filter(move |&end| limits[end] > Amount::ZERO || (end == 0 && limits[1] == Amount::ZERO));
            ends.map(move |end| (get_id(firms[1 - end]), get_id(firms[end]), limits[end].to_string()))
        });
        write_rows(&directory.join("trustlines.csv"), &TRUSTLINE_COLUMNS, limits)?;

        for (kind, file_name, columns) in DOCUMENT_FILES {
            let invoices = self.invoices.iter().filter(|invoice| invoice.kind == kind).map(|invoice| {
                let (creditor, debtor) = (get_id(self.get_creditor(invoice)), get_id(self.get_debtor(invoice)));
                (invoice.time_ms, &invoice.id, creditor, debtor, invoice.amount.to_string())
            });
            write_rows(&directory.join(file_name), &columns, invoices)?;
        }
        write_rows(
            &directory.join("days.csv"),
            &DAY_COLUMNS,
            self.days.iter().map(|day| (day.opening_ms, day.closing_ms)),
        )?;

        let faults =
            self.faults.iter().map(|fault| (fault.time_ms, fault.action, get_id(fault.firm), fault.duration_ms));
        write_rows(&directory.join("faults.csv"), &FAULT_COLUMNS, faults)
    }
}

/// Passes the values of `names` in each row to `handle_row`, whose error is the cause of the row's rejection.
///
/// If the first line is exactly the header of `names`, the file is read in chunks, each parsed below that header.
fn read_rows<const N: usize>(
    path: &Path,
    names: [&str; N],
    mut handle_row: impl FnMut([&str; N]) -> Result<(), String>,
) -> Result<(), WorkloadError> {
    let mut read_chunks = || {
        let (mut reader, mut chunk, mut skipped_line_count) = (BufReader::new(File::open(path)?), Vec::new(), 0);
        let header_length = reader.read_until(b'\n', &mut chunk)?;
        let chunk_bytes = if chunk.trim_ascii_end() == names.join(",").as_bytes() { CHUNK_BYTES } else { u64::MAX };
        loop {
            let line_count = append_rows(&mut reader, chunk_bytes, &mut chunk)?;
            parse_rows(&chunk, names, &mut handle_row).map_err(|mut error| {
                if let TableError::Row { row_number, .. } = &mut error {
                    *row_number += skipped_line_count;
                }
                error
            })?;
            if reader.fill_buf()?.is_empty() {
                return anyhow::Ok(());
            }
            skipped_line_count += line_count as u64;
            chunk.truncate(header_length);
        }
    };
    read_chunks().map_err(|error| WorkloadError::new(path, error))
}

/// Appends `byte_count` bytes to `chunk`, then the rest of the row in which they end. Returns the number of line ends.
fn append_rows(reader: &mut impl BufRead, byte_count: u64, chunk: &mut Vec<u8>) -> std::io::Result<usize> {
    let count_bytes = |bytes: &[u8], value: u8| bytes.iter().filter(|&&byte| byte == value).count();
    let (start, mut counted_length, mut quote_count) = (chunk.len(), chunk.len(), 0);
    reader.take(byte_count).read_to_end(chunk)?;
    while reader.read_until(b'\n', chunk)? > 0 {
        quote_count += count_bytes(&chunk[counted_length..], b'"');
        counted_length = chunk.len();
        if quote_count % 2 == 0 {
            break;
        }
    }
    Ok(count_bytes(&chunk[start..], b'\n'))
}

fn parse_rows<const N: usize>(
    bytes: &[u8],
    names: [&str; N],
    mut handle_row: impl FnMut([&str; N]) -> Result<(), String>,
) -> Result<(), TableError> {
    let table = Table::open(bytes, &names)?;
    let columns = names.iter().map(|name| table.get_column(name)).collect::<Result<Vec<_>, _>>()?;
    table.read_rows().try_for_each(|row| {
        let row = row?;
        handle_row(std::array::from_fn(|index| row.get_text(columns[index]))).map_err(|cause| row.create_error(cause))
    })
}

fn parse_amount(column: &str, text: &str) -> Result<Amount, String> {
    match parse_decimal(text, None) {
        Ok(amount) if amount < Amount::ZERO => Err(format!("{column} {text:?} is negative")),
        result => result.map_err(|error| format!("column {column:?}: {error}")),
    }
}

fn parse_milliseconds(column: &str, text: &str) -> Result<u64, String> {
    // Data frame libraries add a zero fraction to a column of whole numbers that has empty values.
    let hundredths = parse_amount(column, text).ok().map(|amount| amount.0).filter(|hundredths| hundredths % 100 == 0);
    let value = hundredths.and_then(|hundredths| u32::try_from(hundredths / 100).ok());
    value
        .map(u64::from)
        .ok_or_else(|| format!("{column} {text:?} is not a whole number from 0 to {} in plain digits", u32::MAX))
}

fn write_rows(path: &Path, columns: &[&str], mut rows: impl Iterator<Item: Serialize>) -> Result<(), WorkloadError> {
    let result = csv::Writer::from_path(path).and_then(|mut writer| {
        writer.write_record(columns)?;
        rows.try_for_each(|row| writer.serialize(row))?;
        Ok(writer.flush()?)
    });
    result.map_err(|error| WorkloadError::new(path, error))
}

/// Builds a workload row by row. An error is the cause of the row's rejection.
#[derive(Default)]
struct Parser {
    workload: Workload,
    firm_indexes: HashMap<String, usize>,
    trustline_indexes: HashMap<[usize; 2], usize>,
    /// For each trustline and end, whether `trustlines.csv` has a row with that borrower.
    has_limits: Vec<[bool; 2]>,
    total_amount: Amount,
}

impl Parser {
    fn add_firm(&mut self, [id, name]: [&str; 2]) -> Result<(), String> {
        let has_valid_bytes = id.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-_.".contains(&byte));
        if !has_valid_bytes || id.is_empty() || id.starts_with('.') || id.len() > MAX_ID_LENGTH {
            return Err(format!(
                "firm {id:?} must be 1 to {MAX_ID_LENGTH} ASCII letters, digits, '-', '_' or '.', and not start with '.'"
            ));
        }
        if self.firm_indexes.insert(id.into(), self.workload.firms.len()).is_some() {
            return Err(format!("firm {id:?} is listed twice"));
        }
        self.workload.firms.push(Firm { id: id.into(), name: name.into() });
        Ok(())
    }

    fn add_limit(&mut self, [lender, borrower, limit]: [&str; 3]) -> Result<(), String> {
        let (firms, borrower_end) = self.find_pair(("lender", lender), ("borrower", borrower))?;
        let trustlines = &mut self.workload.trustlines;
        let index = *self.trustline_indexes.entry(firms).or_insert_with(|| {
            trustlines.push(Trustline { firms, limits: [Amount::ZERO; 2] });
            trustlines.len() - 1
        });
        self.has_limits.resize(trustlines.len(), [false; 2]);
        if std::mem::replace(&mut self.has_limits[index][borrower_end], true) {
            return Err(format!("lender {lender:?} already has a limit for borrower {borrower:?}"));
        }
        trustlines[index].limits[borrower_end] = parse_amount("limit", limit)?;
        Ok(())
    }

    fn parse_invoice(
        &mut self,
        kind: DocumentKind,
        id_column: &str,
        [time_ms, id, creditor, debtor, amount]: [&str; 5],
    ) -> Result<Invoice, String> {
        let time_ms = (!time_ms.is_empty() || kind == DocumentKind::Payment)
            .then(|| parse_milliseconds("time_ms", time_ms))
            .transpose()?;
        if id.is_empty() || id.len() > MAX_ID_LENGTH || id.contains(char::is_control) {
            return Err(format!("{id_column} {id:?} must be 1 to {MAX_ID_LENGTH} bytes without control characters"));
        }
        let (firms, debtor_end) = self.find_pair(("creditor", creditor), ("debtor", debtor))?;
        let Some(&trustline) = self.trustline_indexes.get(&firms) else {
            return Err(format!("creditor {creditor:?} and debtor {debtor:?} have no trustline in trustlines.csv"));
        };
        let amount = parse_amount("amount", amount)?;
        self.total_amount += amount;
        if amount == Amount::ZERO {
            return Err("amount must be above 0.00".into());
        } else if self.total_amount > MAX_TOTAL {
            return Err(format!("the sum of all amounts exceeds {MAX_TOTAL}"));
        }
        Ok(Invoice { kind, time_ms, id: id.into(), trustline, debtor_end, amount })
    }

    fn add_fault(&mut self, [time_ms, action, firm, duration_ms]: [&str; 4]) -> Result<(), String> {
        let fault = Fault {
            time_ms: parse_milliseconds("time_ms", time_ms)?,
            action: FaultAction::from_str(action, true)
                .map_err(|_| format!("action {action:?} is not one of pause, kill, isolate, wipe"))?,
            firm: self.find_firm(("firm", firm))?,
            duration_ms: parse_milliseconds("duration_ms", duration_ms)?,
        };
        self.workload.faults.push(fault);
        Ok(())
    }

    fn add_day(&mut self, [opening_ms, closing_ms]: [&str; 2]) -> Result<(), String> {
        let (opening_ms, closing_ms) =
            (parse_milliseconds("opening_ms", opening_ms)?, parse_milliseconds("closing_ms", closing_ms)?);
        if closing_ms <= opening_ms || self.workload.days.last().is_some_and(|day| opening_ms < day.closing_ms) {
            return Err(format!(
                "opening_ms {opening_ms} must precede closing_ms {closing_ms}, and follow the previous day"
            ));
        }
        self.workload.days.push(Day { opening_ms, closing_ms });
        Ok(())
    }

    fn find_firm(&self, (column, id): (&str, &str)) -> Result<usize, String> {
        self.firm_indexes.get(id).copied().ok_or_else(|| format!("{column} {id:?} is not in firms.csv"))
    }

    /// Takes two (column, value) pairs. Returns the firms in ascending order, and the debtor's end.
    fn find_pair(&self, creditor: (&str, &str), debtor: (&str, &str)) -> Result<([usize; 2], usize), String> {
        let (creditor_index, debtor_index) = (self.find_firm(creditor)?, self.find_firm(debtor)?);
        if creditor_index == debtor_index {
            return Err(format!("{} and {} are both {:?}", creditor.0, debtor.0, debtor.1));
        }
        let firms = [creditor_index.min(debtor_index), creditor_index.max(debtor_index)];
        Ok((firms, usize::from(debtor_index > creditor_index)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::generate::{GenerateOptions, Shape, generate_workload};

    const HEADER: &str = "time_ms,invoice_id,creditor,debtor,amount\n";

    fn read_with_invoices(invoices: &str) -> Result<Workload, WorkloadError> {
        let directory = tempfile::tempdir().unwrap();
        for (name, text) in [
            ("firms.csv", "firm,name\na,A\nb,B\nc,C\n"),
            ("trustlines.csv", "lender,borrower,limit\na,b,5000.00\nb,a,10.00\n"),
            ("invoices.csv", invoices),
        ] {
            std::fs::write(directory.path().join(name), text).unwrap();
        }
        Workload::read(directory.path())
    }

    #[test]
    fn written_workload_reads_back_equal() {
        let options = GenerateOptions {
            live_rate: Some(20.0),
            hot_trustline_count: 1,
            fault_count: 8,
            payment_share: Some(0.2),
            ..GenerateOptions::new(Shape::Hubs, 60, 1)
        };
        let workload = generate_workload(&options).unwrap();
        let directory = tempfile::tempdir().unwrap();
        workload.write(directory.path()).unwrap();
        assert_eq!(Workload::read(directory.path()).unwrap(), workload);
    }

    #[test]
    fn spreadsheet_export_reads_like_clean_file() {
        let clean = read_with_invoices(&format!("{HEADER}7,X2,b,a,3.00\n,X1,a,b,1240.50\n")).unwrap();
        assert_eq!(clean.compute_balances(clean.get_backlog()), [Amount(-124_050)]);
        assert_eq!(clean.compute_balances(clean.get_live_invoices()), [Amount(300)]);
        let exported = "\u{feff}Invoices;;\r\n\r\nAmount;Invoice ID;Creditor;Debtor;TIME_MS;Note\r\n\
                        3;X2;b;a;7.0;x\r\n;;;;;\r\n1.240,50; X1 ;a;b\r\n";
        assert_eq!(read_with_invoices(exported).unwrap(), clean);
    }

    #[test]
    fn a_file_of_several_chunks_keeps_its_rows_and_line_numbers() {
        // Nearly every byte precedes a line end within quotes, at which no chunk may end.
        let rows = ",X,a,b,\"1.00\n\"\n".repeat(200_000);
        assert_eq!(read_with_invoices(&format!("{HEADER}{rows}")).unwrap().invoices.len(), 200_000);
        let message = read_with_invoices(&format!("{HEADER}{rows},X,a,z,1.00")).unwrap_err().to_string();
        assert!(message.contains("row 400002: debtor"), "{message}");
    }

    #[test]
    fn errors_name_file_row_and_cause() {
        for (row, expected_cause) in [
            (",X,a,z,1.00", "debtor \"z\" is not in firms.csv"),
            (",X,a,c,1.00", "have no trustline"),
            (",X,a,a,1.00", "are both \"a\""),
            (",X,a,b,1.200", "is ambiguous"),
            (",X,a,b,-1.00", "amount \"-1.00\" is negative"),
            (",X,a,b,0", "above 0.00"),
            (",X,a,b,1,50", "more values than the header"),
            ("soon,X,a,b,1.00", "time_ms \"soon\""),
        ] {
            let message = read_with_invoices(&format!("{HEADER}\r\n{row}\r\n")).unwrap_err().to_string();
            assert!(message.contains("invoices.csv: row 3: ") && message.contains(expected_cause), "{message}");
        }
    }
}
