//! Turns one row of a CSV file into a document.

use std::collections::HashSet;

use sinbrook_protocol::Amount;
use sinbrook_protocol::ledger::Exclusion;

use super::amounts::{AmountReader, RowAmounts, list_converted_columns};
use super::bank_layout::check_no_bank_statement;
use super::headings::HeadingReader;
use super::plausibility::unassign_implausible_columns;
use super::side::{SideEvidence, find_type_prefix, is_heading_row};
use super::status::{find_exclusion, find_text_ambiguity, has_word, read_status};
use super::totals::TotalTracker;
use crate::import::cells::CellReader;
use crate::import::columns::ColumnMapping;
use crate::import::error::ImportError;
use crate::import::field::{Field, Layout};
use crate::import::item::{
    Closure, FileSide, ImportItem, ItemExclusion, ItemKind, ItemStatus, SideDecision, SkippedItem,
};
use crate::import::matching::MAX_JOB_DEPTH;
use crate::import::vocabulary::{RowStatus, RowType, VOCABULARY, fold_word};
use crate::table::{Column, Row, TableError, is_blank, to_nfc};

/// The prefixes of Odoo's default numbering of sales.
const ODOO_PREFIXES: [&str; 2] = ["inv", "rinv"];
/// The highest rate of tax that may separate a line's price from its amount.
const MAX_TAX_PERCENT: i128 = 30;
pub(super) const UNSIGNED_DEBIT_CAUSE: &str =
    "it is no invoice, and its sign does not show whether it raises the debt; apply it in your books, and export again";
const OVERPAID_CAUSE: &str = "it is overpaid by";

/// What one row turns out to be.
pub(super) enum RowContent {
    /// A document, or one line of it. Its amounts are still signed.
    Document(ImportItem),
    /// A credit note without a number, whose amounts are still signed.
    UnnumberedCreditNote(ImportItem),
    /// A customer's payment, with the amount that the file applies to no invoice.
    Payment(ImportItem),
    /// An open refund or journal entry, with the reason why it is not posted.
    Debit(ImportItem, String),
    /// Something that the user is told was left out, with the reason.
    Skipped(String),
    /// An amount without a number that is no total, and may be a further line of the document above it.
    UnnumberedLine,
    /// A heading, a footer or a continuation row.
    Filler,
}

/// What the amount of a row stands for, if its document has several rows.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum AmountScope {
    Document,
    Line,
    /// The document's, unless another row is like this one: its price with some tax could make up the whole amount.
    DocumentOrLine,
    Unknown,
}

/// Reads the rows of one file, in order.
pub(super) struct RowReader<'a> {
    pub cells: CellReader<'a>,
    pub amounts: AmountReader,
    converted_columns: Vec<[Column<'a>; 2]>,
    pub headings: HeadingReader,
    totals: TotalTracker,
    layout: Layout,
    /// The user has named the column of the type, or declared that there is none.
    is_kind_given: bool,
    pub side: SideDecision,
    side_evidence: SideEvidence,
    /// In a list of payables, the column that has the supplier's number of a bill.
    supplier_number_column: Option<Column<'a>>,
    /// The customers are headings, and have no column.
    is_grouped: bool,
    /// The customer groups whose totals have not come yet, the outermost first.
    pub groups: Vec<String>,
    /// A row so far has a negative amount, which shows that a positive one raises the debt.
    pub has_negative_amount: bool,
    /// The numbers of the rows of receivables that have the type of a payment, and a positive open amount.
    pub positive_payment_rows: HashSet<u64>,
}

impl<'a> RowReader<'a> {
    pub fn new(mut cells: CellReader<'a>, layout: Layout, mapping: &ColumnMapping) -> Result<Self, ImportError> {
        let has_party_column =
            |cells: &CellReader| cells.has_field(Field::Counterparty) || cells.has_field(Field::AccountCode);
        let has_unnamed_column = cells.table.get_header().get_cells().any(str::is_empty);
        let is_grouped = (layout == Layout::Quickbooks && !has_party_column(&cells) && has_unnamed_column)
            || (!cells.has_field(Field::Counterparty) && has_group_total(&cells));
        let side_evidence = SideEvidence::collect(&cells, mapping, is_grouped);
        let side = side_evidence.decide_side(&cells, mapping)?;
        cells.side = Some(side.side);
        let supplier_number_column =
            (side.side == FileSide::Payables).then(|| assign_supplier_columns(&mut cells, mapping, layout)).flatten();
        unassign_implausible_columns(&mut cells, mapping, layout);
        let amounts = AmountReader::new(&cells, mapping, layout)?;
        cells.require_fields(&[
            ("counterparty", has_party_column(&cells) || is_grouped),
            ("number", cells.has_field(Field::Number)),
            ("amount", cells.has_field(amounts.get_main_field())),
        ])?;
        check_no_bank_statement(&cells, mapping)?;
        amounts.classify_unread_columns(&mut cells, mapping, layout);
        let headings = HeadingReader::new(&cells, &mapping.options.own_name);
        let mut converted_columns = list_converted_columns(&cells);
        let given_columns = mapping.list_given_columns(cells.table);
        converted_columns.retain(|pair| !pair.iter().any(|column| given_columns.contains(column)));
        let (totals, groups) = Default::default();
        Ok(Self {
            cells,
            amounts,
            converted_columns,
            layout,
            is_kind_given: mapping.is_given(Field::Kind),
            side,
            side_evidence,
            supplier_number_column,
            is_grouped,
            headings,
            totals,
            groups,
            has_negative_amount: false,
            positive_payment_rows: HashSet::new(),
        })
    }

    pub fn read_row(&mut self, row: &Row) -> Result<RowContent, TableError> {
        let amount = self.cells.read_amount(row, self.amounts.get_main_field()).ok().flatten().unwrap_or_default();
        match self.read_structure(row) {
            Some(RowContent::Skipped(_)) if self.totals.read_unnumbered_row(&self.cells, row, amount) => {
                return Ok(RowContent::UnnumberedLine);
            }
            Some(content) => return Ok(content),
            None => self.cells.check_row_is_whole(row)?,
        }
        self.has_negative_amount |= amount < Amount::ZERO;
        let row_type = self.read_type(row);
        let (status, cause) = read_status(&self.cells, &self.amounts, self.layout, row);
        self.totals.add_transaction(amount, row_type.clone().ok(), status >= RowStatus::Paid);
        // Only a number such as `BILL/7` implies a type that is skipped.
        let type_name = self.cells.find_text(row, Field::Kind).unwrap_or("Vendor Bill");
        let describe_type = || format!("its type is {type_name:?}");
        let skip_type = || Ok(RowContent::Skipped(describe_type()));
        let is_document = matches!(row_type, Ok(RowType::Invoice | RowType::CreditNote));
        let lacks_counterparty = self.cells.has_field(Field::Kind) && self.get_counterparty(row).is_empty();
        // An open payment belongs to one of the customers, as an invoice does.
        let is_open_payment = row_type == Ok(RowType::Payment) && amount != Amount::ZERO && status < RowStatus::Paid;
        if lacks_counterparty && is_open_payment && self.amounts.has_open_amount() {
            let cause = "it is an open payment, and names no counterparty; add one, or delete the row";
            return Err(row.create_error(cause));
        }
        if row_type == Ok(RowType::Other) || (!is_document && lacks_counterparty) {
            return skip_type();
        }
        if row_type == Ok(RowType::Debit) {
            let debit = self.read_debit(row, amount, status)?;
            return debit.map_or_else(skip_type, |item| Ok(RowContent::Debit(item, describe_type())));
        }
        let is_payment = row_type == Ok(RowType::Payment);
        let amounts = self.amounts.read_amounts(&self.cells, row, is_payment)?;
        let mut item = self.read_item(row, &amounts)?;
        if is_payment {
            item.amount = self.amounts.get_unapplied_amount(&self.cells, row, &amounts, status);
            if amount > Amount::ZERO && self.amounts.has_open_amount() && self.side.side == FileSide::Receivables {
                self.positive_payment_rows.insert(row.number);
            }
            let is_allocated = status <= RowStatus::Paid && item.total.is_some_and(|total| total != Amount::ZERO);
            return if item.amount > Amount::ZERO || is_allocated {
                Ok(RowContent::Payment(item))
            } else {
                skip_type()
            };
        }
        if status >= RowStatus::Paid && (item.number.is_empty() || item.counterparty.is_empty()) {
            return Ok(RowContent::Skipped(cause));
        }
        if row_type == Ok(RowType::CreditNote)
            && item.number.is_empty()
            && !item.counterparty.is_empty()
            && amounts.open.is_some()
        {
            return Ok(RowContent::UnnumberedCreditNote(item));
        }
        if is_document {
            self.check_identity(row, &item)?;
            if status < RowStatus::Paid && amounts.open.or(amounts.total).is_none() {
                return Err(self.cells.create_error(row, self.amounts.get_main_field(), "it is empty"));
            }
        }
        item.kind = if row_type == Ok(RowType::CreditNote) { ItemKind::CreditNote } else { ItemKind::Invoice };
        if let Err(ambiguity) = row_type {
            item.status = resolve_status(status, cause, Some(ambiguity));
            return Ok(RowContent::Document(item));
        }
        let ambiguity = self.find_ambiguity(row, &item, &amounts, status, &cause);
        // In a file whose open amounts have the opposite sign, an unpaid invoice has its whole total.
        item.is_overpaid = item.kind == ItemKind::Invoice
            && ambiguity.as_ref().is_some_and(|cause| cause.starts_with(OVERPAID_CAUSE))
            && Some(-item.amount) < item.total;
        let is_credit = item.kind == ItemKind::CreditNote || item.amount < Amount::ZERO;
        let exclusion = match status {
            RowStatus::Excluded => Some(Exclusion::Other),
            RowStatus::Collected => Some(Exclusion::Collected),
            RowStatus::Assigned => Some(Exclusion::Assigned),
            _ => None,
        };
        item.exclusion = exclusion
            .map(|exclusion| ItemExclusion::new(exclusion, cause.clone()))
            .or_else(|| find_exclusion(&self.cells, row, self.side.side, is_credit));
        item.paid_date = self.cells.read_date(row, Field::PaidDate).ok().flatten();
        item.is_written_off = status == RowStatus::Cancelled
            && self.cells.list_texts(row, &[Field::Status]).any(|text| VOCABULARY.words.write_offs.contains(text));
        // A status does not close the credit that a negative open amount may be.
        let may_be_credit =
            !item.is_overpaid && ambiguity.as_ref().is_some_and(|cause| cause.starts_with(OVERPAID_CAUSE));
        let status = if may_be_credit && status == RowStatus::Paid { RowStatus::Open } else { status };
        item.status = resolve_status(status, cause, ambiguity);
        Ok(RowContent::Document(item))
    }

    /// Returns the debit in `row` of a list of receivables, if any of its `amount` is open.
    fn read_debit(&self, row: &Row, amount: Amount, status: RowStatus) -> Result<Option<ImportItem>, TableError> {
        let has_open_amount = self.amounts.has_open_amount();
        let paid = self.cells.read_amount(row, Field::PaidAmount).ok().flatten().filter(|_| !has_open_amount);
        let open = amount.abs() - paid.unwrap_or_default().abs();
        if open <= Amount::ZERO || status >= RowStatus::Paid || self.side.side == FileSide::Payables {
            return Ok(None);
        }
        let item = self.read_item(row, &RowAmounts { total: None, open: Some(open), unpaid: None })?;
        let has_credit_sign =
            self.cells.find_text(row, Field::Sign).is_some_and(|sign| !VOCABULARY.words.debit.contains(sign));
        let status = if !(has_open_amount || item.has_paid_amount) {
            ItemStatus::Unclear("it is no invoice, and may be open; export the open amounts".into())
        } else if amount < Amount::ZERO || has_credit_sign {
            ItemStatus::Unclear(UNSIGNED_DEBIT_CAUSE.into())
        } else {
            self.find_currency_ambiguity(row).map_or(ItemStatus::Open, ItemStatus::Unclear)
        };
        Ok(Some(ImportItem { is_debit: true, status, ..item }))
    }

    /// Returns the content of a row that is no transaction, and follows the groups that it opens or closes.
    fn read_structure(&mut self, row: &Row) -> Option<RowContent> {
        let [number, kind, amount] =
            [Field::Number, Field::Kind, self.amounts.get_main_field()].map(|field| self.cells.find_text(row, field));
        let counterparty = self.find_counterparty_cell(row);
        let has_type =
            kind.is_some_and(|text| VOCABULARY.find_type(text).or(VOCABULARY.find_purchase_type(text)).is_some());
        let is_group_row = self.is_grouped && (is_heading_row(row) || has_total_label(row));
        if !is_group_row && (has_type || (number.is_some() && (counterparty.is_some() || self.is_grouped))) {
            return None;
        }
        // A footer such as `Page 1 of 1` may stand in the column of the number.
        let is_footer = row.get_cells().next().is_some_and(|cell| cell.contains(' ')) && is_heading_row(row);
        if amount.is_none() && (is_group_row || is_footer || number.or(kind).is_none()) {
            // A row that starts further right continues a document, and a group is named after its customer.
            if !self.is_grouped && row.get_cells().next().is_some_and(|cell| !is_blank(cell)) {
                self.headings.read_heading(row);
            }
            let heading = row.get_cells().find(|cell| self.is_grouped && !is_blank(cell));
            let ends_group = |text: &str| {
                let names_group = |name: &String| text.len() > name.len() && text.ends_with(name);
                VOCABULARY.is_total_label(text) && self.groups.last().is_some_and(names_group)
            };
            match heading {
                Some(text) if ends_group(text) => drop(self.groups.pop()),
                _ => self.groups.extend(heading.map(Into::into)),
            }
            return Some(RowContent::Filler);
        }
        if !row.get_cells().any(|cell| VOCABULARY.is_total_label(cell)) && counterparty.or(number).or(kind).is_some() {
            return None;
        }
        self.groups.pop();
        Some(RowContent::Skipped("it is a total, or has neither counterparty nor number".into()))
    }

    fn find_counterparty_cell<'r>(&self, row: &'r Row) -> Option<&'r str> {
        self.cells.find_text(row, Field::Counterparty).or_else(|| self.cells.find_text(row, Field::AccountCode))
    }

    /// An inner heading is a job or a sub-customer, which QuickBooks calls `Customer:Job`.
    fn get_counterparty(&self, row: &Row) -> String {
        let groups = &self.groups[..self.groups.len().min(MAX_JOB_DEPTH)];
        self.find_counterparty_cell(row).filter(|_| groups.is_empty()).map_or_else(|| groups.join(":"), Into::into)
    }

    /// Returns the type of `row`, or why it is unclear.
    fn read_type(&self, row: &Row) -> Result<RowType, String> {
        let is_negative = || {
            let amount = self.cells.read_amount(row, self.amounts.get_main_field());
            amount.ok().flatten().is_some_and(|amount| amount < Amount::ZERO)
        };
        let type_name = self.cells.find_text(row, Field::Kind);
        let name = type_name.or_else(|| find_type_prefix(&self.cells, row).filter(|_| !self.is_kind_given));
        if let Some(row_type) = name.and_then(|name| self.find_side_type(name)) {
            return Ok(row_type);
        }
        let words = &VOCABULARY.words;
        let invoice_signs = if self.side.side == FileSide::Payables { &words.credit } else { &words.debit };
        let credit_sign = self.cells.find_text(row, Field::Sign).filter(|sign| !invoice_signs.contains(sign));
        match (type_name, type_name.and_then(|name| VOCABULARY.find_type(name)), credit_sign) {
            (_, Some(RowType::Invoice), Some(sign)) | (None, _, Some(sign)) => {
                return Err(format!("with the sign {sign:?} it may be a credit note or a payment"));
            }
            (_, Some(RowType::Journal), _) if is_negative() => return Ok(RowType::Payment),
            (_, Some(RowType::Journal), _) => return Ok(RowType::Debit),
            (_, Some(row_type), _) => return Ok(row_type),
            (Some(name), None, _) => {
                let name = to_nfc(name);
                return Err(format!(
                    "its type {name:?} is unknown; if all rows are invoices, set the option columns to kind="
                ));
            }
            (None, None, None) => {}
        }
        let number = self.cells.find_text(row, Field::Number).unwrap_or_default();
        let prefix = number.split(char::is_numeric).next().unwrap_or_default();
        let is_doubtful = !self.is_kind_given
            && match VOCABULARY.find_type(prefix) {
                None => self.layout == Layout::Odoo || VOCABULARY.words.other_prefixes.contains(prefix),
                // A code of two letters may be a series of invoices.
                Some(row_type) => {
                    row_type == RowType::CreditNote || (row_type != RowType::Invoice && fold_word(prefix).len() > 2)
                }
            };
        // As a credit note, a payment would count again once its bank statement is imported.
        let notes = self.cells.list_columns(Field::Note).filter_map(|column| row.get_text(column).split(' ').next());
        let names_payment = |word| fold_word(word).len() > 2 && VOCABULARY.find_type(word) == Some(RowType::Payment);
        if !self.is_kind_given && notes.chain([prefix]).any(names_payment) && is_negative() {
            return Ok(RowType::Payment);
        }
        // A credit note that is applied in full has its sign only in its total.
        let is_applied_credit = || {
            let open_amount = self.cells.read_amount(row, self.amounts.get_main_field());
            open_amount.is_ok_and(|amount| amount == Some(Amount::ZERO))
                && self.amounts.read_total(&self.cells, row).ok().flatten().is_some_and(|total| total < Amount::ZERO)
        };
        let is_open_item = self.amounts.has_open_amount() && self.cells.find_text(row, Field::IssueDate).is_some();
        // Odoo's signed amounts are negative for a bill too.
        let may_be_bill = self.layout == Layout::Odoo && VOCABULARY.find_type(prefix).is_none();
        // Odoo's `Amount Due` is positive for every type, but its default numbering shows the type.
        match (self.layout, VOCABULARY.find_type(prefix)) {
            (Layout::Odoo, Some(row_type)) if ODOO_PREFIXES.contains(&fold_word(prefix).as_str()) => Ok(row_type),
            _ if is_doubtful && (may_be_bill || !(is_negative() || is_applied_credit())) => Err(format!(
                "{number:?} may be an invoice, a credit note or a bill; export the column \"Type\", \
                 or set the option columns to kind= if all such rows are invoices"
            )),
            // Money on account has no number, or a reference such as `BACS` that other rows share.
            _ if is_open_item && is_negative() && !number.contains(char::is_numeric) => Ok(RowType::Payment),
            _ => Ok(RowType::Invoice),
        }
    }

    /// Returns the type that `name` has on the side of the file, if the file has bills and they decide that.
    fn find_side_type(&self, name: &str) -> Option<RowType> {
        let SideEvidence { has_bills, has_invoices, .. } = self.side_evidence;
        match (self.side.side, VOCABULARY.find_purchase_type(name)) {
            (FileSide::Payables, None) => (has_bills && has_invoices).then_some(RowType::Other),
            (FileSide::Payables, row_type) => row_type,
            (FileSide::Receivables, row_type) => row_type.filter(|_| has_bills).map(|_| RowType::Other),
        }
    }

    fn read_item(&self, row: &Row, amounts: &RowAmounts) -> Result<ImportItem, TableError> {
        let find_text = |field| self.cells.find_text(row, field).map(String::from);
        let counterparty = self.get_counterparty(row);
        let supplier_number =
            self.supplier_number_column.map(|column| row.get_text(column)).filter(|text| !is_blank(text));
        // Odoo's signed amounts are negative for a bill.
        let is_negated = self.side.side == FileSide::Payables
            && fold_word(self.cells.get_name(self.amounts.get_main_field())).ends_with("signed");
        let apply_sign = |amount: Amount| if is_negated { -amount } else { amount };
        Ok(ImportItem {
            row: Some(row.number),
            // Odoo shows a slash in place of a draft's number.
            number: supplier_number
                .map(String::from)
                .or_else(|| find_text(Field::Number))
                .filter(|number| number != "/")
                .unwrap_or_default(),
            amount: apply_sign(amounts.open.unwrap_or_default()),
            total: amounts.total.map(apply_sign),
            has_open_amount: self.amounts.has_open_amount(),
            has_paid_amount: self.cells.has_field(Field::PaidAmount),
            currency: self
                .cells
                .read_currency(row, self.amounts.get_main_field())
                .or_else(|| self.headings.currency.clone()),
            counterparty_aliases: find_text(Field::AccountCode)
                .into_iter()
                .filter(|code| *code != counterparty)
                .collect(),
            counterparty,
            seller: find_text(Field::Seller).into_iter().collect(),
            payee: find_text(Field::Payee).into_iter().collect(),
            issue_date: self.cells.read_date(row, Field::IssueDate)?,
            due_date: self.cells.read_date(row, Field::DueDate)?,
            invoice: find_text(Field::Invoice),
            has_note: self.cells.list_texts(row, &[Field::Note]).any(has_word),
            ..ImportItem::default()
        })
    }

    fn check_identity(&self, row: &Row, item: &ImportItem) -> Result<(), TableError> {
        let number = &item.number;
        if item.counterparty.is_empty() && self.is_grouped {
            return Err(row.create_error("neither a column nor a heading above it names its customer"));
        }
        if number.is_empty() || item.counterparty.is_empty() {
            let party_field =
                if self.cells.has_field(Field::Counterparty) { Field::Counterparty } else { Field::AccountCode };
            let field = if number.is_empty() { Field::Number } else { party_field };
            return Err(self.cells.create_error(row, field, "it is empty"));
        }
        if number.contains("E+") && number.replace(',', ".").parse::<f64>().is_ok() {
            let cause = format!("a spreadsheet has rounded {number:?}; format the column as text and export again");
            return Err(self.cells.create_error(row, Field::Number, cause));
        }
        Ok(())
    }

    /// Returns why the row does not prove that the amount of `item` is owed.
    fn find_ambiguity(
        &self,
        row: &Row,
        item: &ImportItem,
        amounts: &RowAmounts,
        status: RowStatus,
        status_cause: &str,
    ) -> Option<String> {
        match (amounts.open, amounts.total) {
            // QuickBooks leaves the open balance of a paid invoice empty.
            (None, _) if self.layout == Layout::Quickbooks => None,
            (None, _) => Some("its open amount is empty".into()),
            (Some(Amount::ZERO), _) => None,
            _ if status == RowStatus::Unknown => Some(status_cause.into()),
            _ if let Some(ambiguity) = self.find_currency_ambiguity(row) => Some(ambiguity),
            (Some(open), Some(total)) if open.abs() > total.abs() && !is_rounded(open, total) => {
                Some(format!("its open amount {open} exceeds its total {total}"))
            }
            (Some(open), Some(total))
                if open < Amount::ZERO && total > Amount::ZERO && item.kind == ItemKind::Invoice =>
            {
                Some(format!("{OVERPAID_CAUSE} {}", -open))
            }
            (Some(open), _)
                if amounts.unpaid.is_some_and(|unpaid| open.abs() > unpaid.abs() && !is_rounded(open, unpaid))
                    && amounts.open != amounts.total =>
            {
                Some(format!("its open amount {open} exceeds its total less what is paid or credited"))
            }
            _ if status == RowStatus::PartlyPaid && amounts.open == amounts.total => {
                Some(format!("{status_cause}, but no column has the open or the paid amount"))
            }
            _ if item.kind == ItemKind::CreditNote || item.amount < Amount::ZERO => None,
            _ => find_text_ambiguity(&self.cells, self.layout, row).or_else(|| self.headings.find_ambiguity(item)),
        }
    }

    /// Returns why the amounts of `row` may be converted from the currency in which it is owed.
    fn find_currency_ambiguity(&self, row: &Row) -> Option<String> {
        if let Some(conflict) = self.cells.find_currency_conflict(row, &self.amounts.list_debt_fields()) {
            return Some(conflict);
        }
        let read_amount =
            |column: Column| self.cells.parse_amount(row, Field::Total, row.get_text(column)).ok().map(Amount::abs);
        let differs =
            |pair: &&[Column; 2]| matches!(pair.map(read_amount), [Some(first), Some(second)] if first != second);
        let [first, second] = self.converted_columns.iter().find(differs)?;
        Some(format!("its columns {:?} and {:?} differ, so it may be in another currency", first.name, second.name))
    }

    /// Returns why `row`, which is no transaction, may lower or end the invoice `item` above it.
    pub fn find_continuation_ambiguity(&self, row: &Row, item: &ImportItem) -> Option<String> {
        let has_label = row.get_cells().take(1).any(|cell| !is_blank(cell))
            || row.get_cells().any(|cell| VOCABULARY.is_total_label(cell));
        let has_identity = [Field::Kind, Field::Number].iter().any(|field| self.cells.find_text(row, *field).is_some());
        if has_label || has_identity || item.status != ItemStatus::Open || item.amount <= Amount::ZERO {
            return None;
        }
        let read_amount = |field| self.cells.read_amount(row, field).ok().flatten().unwrap_or_default();
        let [amount, paid] = [self.amounts.get_main_field(), Field::PaidAmount].map(read_amount);
        let is_reduction = amount < Amount::ZERO || (amount == Amount::ZERO && paid != Amount::ZERO);
        let reduction =
            is_reduction.then(|| format!("row {} below it has no number, and may lower its amount", row.number));
        reduction.or_else(|| find_text_ambiguity(&self.cells, self.layout, row))
    }

    /// A line is proven by its quantity and price, and has no open amount of its own.
    pub fn get_amount_scope(&self, row: &Row, item: &ImportItem) -> AmountScope {
        let read_amount = |field| self.cells.read_amount(row, field).ok().flatten();
        let (quantity, tax) = (read_amount(Field::Quantity), read_amount(Field::Tax).unwrap_or_default());
        let prices: Vec<_> = (self.cells.list_columns(Field::Price))
            .filter_map(|column| self.cells.parse_amount(row, Field::Price, row.get_text(column)).ok())
            .collect();
        let total = item.total.unwrap_or(item.amount);
        // The quantity is in hundredths too, and the product is rounded.
        let list_products =
            |quantity: Amount| prices.iter().map(move |price| (i128::from(quantity.0) * i128::from(price.0)).abs());
        let scale_amount = |amount: Amount| i128::from(amount.0).abs() * 100;
        let is_product = list_products(quantity.unwrap_or_default()).any(|product| {
            [product, product + scale_amount(tax)].iter().any(|sum| sum.abs_diff(scale_amount(total)) < 100)
        });
        let may_be_product = list_products(quantity.unwrap_or(Amount(100)))
            .any(|product| product * (100 + MAX_TAX_PERCENT) / 100 >= scale_amount(total));
        // Any two of these columns show that each line repeats the amounts of its document.
        let evidence =
            [self.amounts.has_open_amount(), self.cells.has_field(Field::Total), self.cells.has_field(Field::Price)];
        match self.layout {
            Layout::Sage => AmountScope::Line,
            Layout::Xero if self.amounts.get_main_field() != Field::Amount => AmountScope::Document,
            _ if is_product && total == item.amount => AmountScope::Line,
            _ if is_product => AmountScope::Unknown,
            _ if evidence.into_iter().filter(|is_present| *is_present).count() < 2 => AmountScope::Unknown,
            _ if may_be_product => AmountScope::DocumentOrLine,
            _ => AmountScope::Document,
        }
    }

    pub fn build_skipped_item(&self, row: &Row, reason: String) -> SkippedItem {
        SkippedItem {
            row: Some(row.number),
            number: self.cells.find_text(row, Field::Number).unwrap_or_default().into(),
            counterparty: self.get_counterparty(row),
            amount: self.amounts.read_total(&self.cells, row).ok().flatten(),
            reason,
        }
    }
}

/// Returns the status of a document. A closed one is never unclear.
fn resolve_status(status: RowStatus, cause: String, ambiguity: Option<String>) -> ItemStatus {
    match status {
        RowStatus::Cancelled | RowStatus::Draft => ItemStatus::Closed(Closure::Void, cause),
        RowStatus::Paid => ItemStatus::Closed(Closure::Paid, cause),
        _ => ambiguity.map_or(ItemStatus::Open, ItemStatus::Unclear),
    }
}

/// Returns whether `open` is `total` rounded to a whole unit, as in ERPNext.
fn is_rounded(open: Amount, total: Amount) -> bool {
    open.0 % 100 == 0 && (open - total).abs() <= Amount(50)
}

fn has_total_label(row: &Row) -> bool {
    row.get_cells().next().is_some_and(|cell| VOCABULARY.is_total_label(cell))
}

/// Returns whether the first row is a heading, and a later one its total, as `Total Corner Bakery` is.
fn has_group_total(cells: &CellReader) -> bool {
    let mut rows = cells.table.read_rows().map_while(Result::ok);
    let Some(first_row) = rows.next().filter(|row| row.get_cells().filter(|cell| !is_blank(cell)).count() == 1) else {
        return false;
    };
    let heading = first_row.join_cells();
    rows.any(|row| row.get_cells().any(|cell| cell.ends_with(&heading) && VOCABULARY.is_total_label(cell)))
}

/// Makes the supplier the counterparty of a list of payables, and returns the column of the supplier's numbers.
fn assign_supplier_columns<'a>(
    cells: &mut CellReader<'a>,
    mapping: &ColumnMapping,
    layout: Layout,
) -> Option<Column<'a>> {
    let has_counterparty = cells.has_field(Field::Counterparty);
    for (field, _) in cells.columns.iter_mut().filter(|(field, _)| *field == Field::Seller) {
        *field = if has_counterparty { Field::Ignore } else { Field::Counterparty };
    }
    let words = &VOCABULARY.words;
    let column = cells.list_columns(Field::Note).filter(|_| !mapping.is_given(Field::Number)).find(|column| {
        words.supplier_numbers.contains(column.name)
            || (layout == Layout::Odoo && words.references.contains(column.name))
    })?;
    if !cells.has_field(Field::Number) {
        cells.columns.retain(|(_, other)| *other != column);
        cells.columns.push((Field::Number, column));
    }
    Some(column)
}
