//! The column names and keywords of each CSV layout.

use std::borrow::Cow;
use std::collections::BTreeMap;

use serde::de::value::StrDeserializer;
use serde::{Deserialize, de};

use super::{ImportError, ItemKind, Layout};
use crate::table::{Column, Row, Table, normalize_keyword};

/// What a column means.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(super) enum Field {
    Counterparty,
    Number,
    Amount,
    /// Added to `Amount`.
    Tax,
    IssueDate,
    DueDate,
    Kind,
    Status,
    Currency,
    /// The invoice that a credit note corrects.
    Invoice,
}

/// A layout's column names for each field, the preferred one first.
struct LayoutDefinition {
    layout: Layout,
    required: &'static [(Field, &'static [&'static str])],
    optional: &'static [(Field, &'static [&'static str])],
}

/// Where a file has both a total and an open amount, the open amount is the debt.
const LAYOUTS: [LayoutDefinition; 5] = [
    LayoutDefinition {
        layout: Layout::Plain,
        required: &[
            (Field::Counterparty, &["counterparty"]),
            (Field::Number, &["number"]),
            (Field::Amount, &["amount"]),
        ],
        optional: &[
            (Field::IssueDate, &["issue_date"]),
            (Field::DueDate, &["due_date"]),
            (Field::Kind, &["kind", "type"]),
            (Field::Currency, &["currency"]),
            (Field::Status, &["status"]),
            (Field::Invoice, &["invoice"]),
        ],
    },
    LayoutDefinition {
        layout: Layout::Xero,
        required: &[
            (Field::Counterparty, &["ContactName"]),
            (Field::Number, &["InvoiceNumber"]),
            (Field::Amount, &["InvoiceAmountDue", "Total"]),
        ],
        optional: &[
            (Field::IssueDate, &["InvoiceDate"]),
            (Field::DueDate, &["DueDate"]),
            (Field::Kind, &["Type"]),
            (Field::Status, &["Status"]),
            (Field::Currency, &["Currency"]),
        ],
    },
    LayoutDefinition {
        layout: Layout::Quickbooks,
        required: &[
            (Field::Counterparty, &["Customer", "Customer full name", "Name"]),
            (Field::Number, &["Num", "No."]),
            (Field::Amount, &["Open Balance", "Amount"]),
            (Field::Kind, &["Transaction Type", "Type"]),
        ],
        optional: &[
            (Field::IssueDate, &["Date"]),
            (Field::DueDate, &["Due Date"]),
            (Field::Status, &["Status"]),
            (Field::Currency, &["Currency"]),
        ],
    },
    LayoutDefinition {
        layout: Layout::Sage,
        required: &[
            (Field::Counterparty, &["Account Reference"]),
            (Field::Number, &["Reference"]),
            (Field::Amount, &["Net Amount"]),
            (Field::Tax, &["Tax Amount"]),
            (Field::Kind, &["Type"]),
        ],
        optional: &[(Field::IssueDate, &["Date"]), (Field::DueDate, &["Due Date"])],
    },
    LayoutDefinition {
        layout: Layout::Odoo,
        required: &[
            (Field::Counterparty, &["Partner", "Invoice Partner Display Name", "Customer"]),
            (Field::Number, &["Number"]),
            (Field::Amount, &["Amount Due", "Amount Due Signed"]),
        ],
        optional: &[
            (Field::IssueDate, &["Invoice/Bill Date", "Invoice Date"]),
            (Field::DueDate, &["Due Date"]),
            (Field::Kind, &["Type"]),
            (Field::Status, &["Status"]),
            (Field::Currency, &["Currency"]),
        ],
    },
];

/// Returns the kind that a type cell names, or `None` for any other transaction.
pub(super) fn parse_kind(text: &str) -> Option<ItemKind> {
    match normalize_keyword(text).as_str() {
        "invoice" | "salesinvoice" | "customerinvoice" | "accrec" | "si" | "outinvoice" => Some(ItemKind::Invoice),
        "creditnote" | "credit" | "creditmemo" | "salescreditnote" | "customercreditnote" | "accreccredit" | "sc"
        | "outrefund" => Some(ItemKind::CreditNote),
        _ => None,
    }
}

/// Returns the type that `number` implies under Odoo's default numbering, or `None` for any other prefix.
pub(super) fn find_odoo_type(number: &str) -> Option<&'static str> {
    match normalize_keyword(number).split(char::is_numeric).next()? {
        "inv" => Some("Customer Invoice"),
        "rinv" => Some("Customer Credit Note"),
        "bill" => Some("Vendor Bill"),
        "rbill" => Some("Vendor Credit Note"),
        _ => None,
    }
}

/// Returns whether a status cell means an issued and unpaid document, or `None` if it is unknown.
pub(super) fn is_status_open(text: &str) -> Option<bool> {
    match normalize_keyword(text).as_str() {
        "" | "open" | "posted" | "sent" | "authorised" | "authorized" | "approved" | "awaitingpayment" | "unpaid"
        | "notpaid" | "partiallypaid" | "overdue" => Some(true),
        "draft" | "submitted" | "awaitingapproval" | "paid" | "inpayment" | "reversed" | "void" | "voided"
        | "closed" | "deleted" | "cancel" | "cancelled" | "canceled" => Some(false),
        _ => None,
    }
}

/// The column names that a user gave by hand. They replace those of every layout.
pub(super) struct ColumnMapping<'a>(BTreeMap<Field, &'a str>);

impl<'a> ColumnMapping<'a> {
    /// Parses `FIELD=COLUMN` pairs that are separated by commas.
    pub(super) fn parse(text: &'a str) -> Result<Self, ImportError> {
        let parse_pair = |pair: &'a str| {
            let create_error = |cause: String| ImportError::Option(format!("columns: {cause}"));
            let (field, name) =
                pair.split_once('=').ok_or_else(|| create_error(format!("{pair:?} is not FIELD=COLUMN")))?;
            let field = Field::deserialize(StrDeserializer::<de::value::Error>::new(field.trim()));
            Ok((field.map_err(|error| create_error(error.to_string()))?, name.trim()))
        };
        text.split(',').filter(|pair| !pair.trim().is_empty()).map(parse_pair).collect::<Result<_, _>>().map(Self)
    }

    /// Returns whether the user gave `field` an empty column name.
    pub(super) fn is_ignored(&self, field: Field) -> bool {
        self.0.get(&field).is_some_and(|name| name.is_empty())
    }

    /// Finds the header that lacks the fewest required fields of some layout.
    pub(super) fn find_table<'t>(&self, text: Cow<'t, str>) -> Option<Table<'t>> {
        Table::find(text, |row| LAYOUTS.iter().map(|definition| self.score_header(definition, row)).max())
    }

    /// Returns the layout of `table` and the column of each field that it has.
    pub(super) fn find_columns<'t>(
        &self,
        table: &'t Table,
    ) -> Result<(Layout, BTreeMap<Field, Column<'t>>), ImportError> {
        let header = table.get_header();
        let definition = (LAYOUTS.iter().rev())
            .max_by_key(|definition| self.score_header(definition, header))
            .unwrap_or(&LAYOUTS[0]);
        let mut columns = BTreeMap::new();
        for (field, names) in definition.required.iter().chain(definition.optional) {
            if let Some(name) = names.iter().find(|name| !self.0.contains_key(field) && header.has_column(name)) {
                columns.insert(*field, table.get_column(name)?);
            }
        }
        for (field, name) in self.0.iter().filter(|(_, name)| !name.is_empty()) {
            columns.insert(*field, table.get_column(name)?);
        }
        let missing_fields = definition.required.iter().filter(|(field, _)| !columns.contains_key(field));
        let missing_fields: Vec<&str> = missing_fields.map(|(_, names)| names[0]).collect();
        if missing_fields.is_empty() {
            return Ok((definition.layout, columns));
        }
        let header = header.get_cells().take(50).map(Into::into).collect();
        Err(ImportError::UnknownLayout { missing_fields: missing_fields.join(", "), header })
    }

    /// Prefers a header with every required field, then one with more known columns, then a wider one.
    fn score_header(&self, definition: &LayoutDefinition, row: &Row) -> (bool, usize, usize) {
        let has_field = |(field, names): &&(Field, &[&str])| match self.0.get(field) {
            Some(name) => row.has_column(name),
            None => names.iter().any(|name| row.has_column(name)),
        };
        let required_count = definition.required.iter().filter(has_field).count();
        let known_count = required_count + definition.optional.iter().filter(has_field).count();
        (required_count == definition.required.len(), known_count, row.get_cells().count())
    }
}
