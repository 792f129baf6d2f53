//! Derives the total and the open amount of a row from the amount columns that its file has.

use sinbrook_protocol::Amount;

use super::plausibility::may_have_tax_rates;
use crate::import::cells::CellReader;
use crate::import::columns::ColumnMapping;
use crate::import::error::ImportError;
use crate::import::field::{Field, Layout};
use crate::import::vocabulary::{RowStatus, VOCABULARY, fold_word};
use crate::table::{Column, Row, TableError};

/// The signed amounts of a row.
pub(super) struct RowAmounts {
    /// With tax, and before payments.
    pub total: Option<Amount>,
    pub open: Option<Amount>,
    /// The total less the paid and the credited amount.
    pub unpaid: Option<Amount>,
}

/// Reads the amounts of one file's rows, in order.
pub(super) struct AmountReader {
    open_field: Option<Field>,
    total_field: Option<Field>,
    /// The total is `total_field` plus the tax.
    adds_tax: bool,
    /// The amounts show how much of each invoice is paid.
    pub shows_payments: bool,
    /// The file has no total, and the name of its open amount is that of the total in some programs.
    may_be_total: bool,
    /// The paid amount of a payment is the part of it that is applied to invoices.
    allocates_payments: bool,
    previous_balance: Amount,
}

/// Odoo adds these to the name of an amount that it has in the company's currency and in the invoice's.
const CURRENCY_SUFFIXES: [&str; 4] = ["signed", "incurrency", "currency", "lcy"];

/// Returns the pairs of columns that have one amount in two currencies, such as `Total` and `Total Signed`.
pub(super) fn list_converted_columns<'a>(cells: &CellReader<'a>) -> Vec<[Column<'a>; 2]> {
    let remove_suffixes = |name: &str| {
        CURRENCY_SUFFIXES.iter().fold(fold_word(name), |word, suffix| word.trim_end_matches(suffix).into())
    };
    let mut pairs = Vec::new();
    for field in [Field::Total, Field::OpenAmount, Field::Amount] {
        let Some(column) = cells.list_columns(field).next() else { continue };
        let (word, stem) = (fold_word(column.name), remove_suffixes(column.name));
        let mut others = cells.table.get_header().list_columns();
        let other = others.find(|other| fold_word(other.name) != word && remove_suffixes(other.name) == stem);
        pairs.extend(other.map(|other| [column, other]));
    }
    pairs
}

impl AmountReader {
    pub fn new(cells: &CellReader, mapping: &ColumnMapping, layout: Layout) -> Result<Self, ImportError> {
        let find_field = |fields: &[Field]| {
            let present_fields = fields.iter().copied().filter(|field| cells.has_field(*field));
            present_fields.min_by_key(|field| !mapping.is_given(*field))
        };
        let open_field = find_field(&[Field::OpenAmount, Field::Balance]);
        let mut total_field = find_field(&[Field::Total, Field::NetAmount, Field::Amount]);
        let [net_name, amount_name, tax_name] =
            [Field::NetAmount, Field::Amount, Field::Tax].map(|field| cells.get_name(field));
        let has_tax = cells.has_field(Field::Tax);
        if total_field == Some(Field::NetAmount) && !has_tax && cells.has_field(Field::Amount) {
            total_field = Some(Field::Amount);
        }
        let ambiguity = match total_field {
            Some(Field::NetAmount) if !has_tax => Some(format!(
                "column {net_name:?} excludes tax; export the total, or set the option columns to \"amount={net_name}\""
            )),
            Some(Field::Amount) if has_tax && !mapping.is_given(Field::Tax) && !mapping.is_given(Field::Amount) => {
                Some(format!(
                    "column {amount_name:?} may or may not include {tax_name:?}; \
                     set the option columns to \"tax={tax_name}\" to add it, or to tax= if it is included"
                ))
            }
            Some(Field::NetAmount)
                if layout != Layout::Sage
                    && !mapping.is_given(Field::Tax)
                    && may_have_tax_rates(cells, Field::NetAmount) =>
            {
                Some(format!(
                    "column {tax_name:?} may have tax rates; export the total or the tax amounts, \
                     or set the option columns to \"tax={tax_name}\" if these are amounts"
                ))
            }
            _ => None,
        };
        if let Some(ambiguity) = ambiguity {
            open_field.ok_or(ImportError::Option(ambiguity))?;
            total_field = None;
        }
        let is_net = total_field.is_some_and(|field| cells.get_name(field) == net_name);
        let adds_tax = has_tax && (is_net || mapping.is_given(Field::Tax));
        let shows_payments = cells.has_field(Field::PaidAmount)
            || (open_field.is_some() && (total_field.is_some() || matches!(layout, Layout::Xero | Layout::Quickbooks)));
        let may_be_total = total_field.is_none()
            && !mapping.is_given(Field::OpenAmount)
            && mapping.list_fields(cells.get_name(Field::OpenAmount)).contains(&Field::Total);
        let (allocates_payments, previous_balance) = (layout == Layout::Sage, Amount::ZERO);
        Ok(Self {
            open_field,
            total_field,
            adds_tax,
            shows_payments,
            may_be_total,
            allocates_payments,
            previous_balance,
        })
    }

    /// Ignores the further amount columns that cannot change the debt, and takes their field from those that are not
    /// read although they can, so that they need confirmation.
    pub fn classify_unread_columns(&self, cells: &mut CellReader, mapping: &ColumnMapping, layout: Layout) {
        let has_total = self.total_field == Some(Field::Total);
        let is_superseded = |field: &Field| match field {
            Field::NetAmount | Field::Tax => has_total || self.has_open_amount(),
            Field::Total | Field::Amount => self.has_open_amount(),
            Field::OpenAmount => layout == Layout::Odoo && cells.table.get_header().has_column("Amount Due Signed"),
            _ => false,
        };
        for column in cells.list_unassigned_columns().collect::<Vec<_>>() {
            if mapping.list_fields(column.name).first().is_some_and(is_superseded) {
                cells.columns.push((Field::Ignore, column));
            }
        }
        let has_breakdown = [Field::NetAmount, Field::Tax, Field::Price].iter().any(|field| cells.has_field(*field));
        let is_debt_known = self.has_open_amount() || (has_total && has_breakdown);
        // An aging period that has the whole amount leaves no doubt about the debt, but such a discount does.
        let given_columns = mapping.list_given_columns(cells.table);
        let has_unclear_part = |row: Row| {
            cells.list_columns(Field::PartialAmount).filter(|column| !given_columns.contains(column)).any(|column| {
                let text = row.get_text(column);
                let is_whole = Some(text) == cells.find_text(&row, self.get_main_field());
                has_nonzero_digit(text) && (!is_whole || VOCABULARY.words.adjustments.contains(column.name))
            })
        };
        let has_unclear_parts = !is_debt_known
            && cells.has_field(Field::PartialAmount)
            && cells.read_transaction_rows().any(has_unclear_part);
        let relevant_columns = self.list_relevant_columns(cells);
        let is_accounted_for = |&(field, column): &(Field, Column)| match field {
            _ if given_columns.contains(&column) => true,
            Field::Ignore => !relevant_columns.contains(&column),
            _ if mapping.is_given(self.get_main_field()) => true,
            // Without a tax, it may be net of a discount or a payment.
            Field::NetAmount => self.get_main_field() != Field::Amount,
            // Beside its open balance, QuickBooks has a running one.
            Field::Balance => self.open_field == Some(field) || layout == Layout::Quickbooks,
            Field::Amount => is_debt_known || !has_total,
            Field::PartialAmount => !has_unclear_parts,
            _ => true,
        };
        let removed = cells.columns.extract_if(.., |assignment| !is_accounted_for(assignment));
        let removed = removed.filter(|(field, _)| field.is_repeatable());
        cells.implausible_columns.extend(removed.map(|(_, column)| column));
    }

    /// Returns the columns that the vocabulary lists as harmless, but that have a status, or a rate which the amount lacks.
    fn list_relevant_columns<'a>(&self, cells: &CellReader<'a>) -> Vec<Column<'a>> {
        let (words, has_lines) =
            (&VOCABULARY.words, self.get_main_field() == Field::Amount && cells.has_field(Field::Price));
        let find_test = |Column { name, .. }: Column| -> Option<fn(&str) -> bool> {
            if words.exchange_rates.contains(name) && !cells.has_field(Field::Currency) {
                Some(|text| has_nonzero_digit(text.strip_prefix('1').unwrap_or(text)))
            } else if words.tax_rates.contains(name) && has_lines {
                Some(has_nonzero_digit)
            } else {
                (!cells.has_field(Field::Status)).then_some(|text| VOCABULARY.words.settlement_phrases.contains(text))
            }
        };
        let mut tests: Vec<_> =
            cells.list_columns(Field::Ignore).filter_map(|column| Some((column, find_test(column)?))).collect();
        let (mut rows, mut columns) = (cells.read_transaction_rows(), Vec::new());
        while !tests.is_empty()
            && let Some(row) = rows.next()
        {
            columns
                .extend(tests.extract_if(.., |(column, test)| test(row.get_text(*column))).map(|(column, _)| column));
        }
        columns
    }

    /// Returns the field from which the debt comes.
    pub fn get_main_field(&self) -> Field {
        self.open_field.or(self.total_field).unwrap_or(Field::Amount)
    }

    /// Returns the fields that must all be in the currency of the document.
    pub fn list_debt_fields(&self) -> Vec<Field> {
        self.open_field.into_iter().chain(self.total_field).chain([Field::PaidAmount]).collect()
    }

    pub fn has_open_amount(&self) -> bool {
        self.open_field.is_some()
    }

    pub fn read_total(&self, cells: &CellReader, row: &Row) -> Result<Option<Amount>, TableError> {
        let Some(field) = self.total_field else { return Ok(None) };
        let tax = if self.adds_tax { cells.read_amount(row, Field::Tax)? } else { None };
        Ok(cells.read_amount(row, field)?.map(|amount| amount + tax.unwrap_or_default()))
    }

    pub fn read_amounts(&mut self, cells: &CellReader, row: &Row, is_payment: bool) -> Result<RowAmounts, TableError> {
        let total = self.read_total(cells, row)?;
        // Programs differ in the sign that they give to these.
        let paid = cells.read_amount(row, Field::PaidAmount)?.unwrap_or_default().abs();
        let credited = cells.read_amount(row, Field::CreditedAmount)?.unwrap_or_default().abs();
        let unpaid =
            total.map(|total| if total < Amount::ZERO { total + paid + credited } else { total - paid - credited });
        let mut open = self.open_field.map_or(Ok(unpaid), |field| cells.read_amount(row, field))?;
        if self.may_be_total && (Amount(1)..=open.unwrap_or_default()).contains(&paid) {
            let name = cells.get_name(Field::OpenAmount);
            let cause = format!(
                "it may or may not include the paid {paid}; set the option columns to \"total={name}\" if it does, \
                 or else to \"open_amount={name}\""
            );
            return Err(cells.create_error(row, Field::OpenAmount, cause));
        }
        if self.open_field == Some(Field::Balance) {
            self.check_balance(cells, row, total.unwrap_or_default(), open.unwrap_or_default(), is_payment)?;
        }
        // Some programs keep the original amount under a name such as `Total Due`, or show zero as a dash.
        let [open_name, total_name] = [self.open_field, self.total_field].map(|field| Some(cells.get_name(field?)));
        if (open == total && open_name != total_name) || (open.is_none() && unpaid == Some(Amount::ZERO)) {
            open = unpaid;
        }
        Ok(RowAmounts { total, open, unpaid })
    }

    /// Fails if `balance` continues that of the previous row, as on an account statement.
    fn check_balance(
        &mut self,
        cells: &CellReader,
        row: &Row,
        total: Amount,
        balance: Amount,
        is_payment: bool,
    ) -> Result<(), TableError> {
        let previous_balance = std::mem::replace(&mut self.previous_balance, balance);
        let change = if is_payment { -total.abs() } else { total };
        if previous_balance == Amount::ZERO || change == Amount::ZERO || balance != previous_balance + change {
            return Ok(());
        }
        let name = cells.get_name(Field::Balance);
        let cause = format!(
            "it looks like a running balance; export the open amount of each invoice, \
             or set the option columns to \"open_amount={name}\" if this is it"
        );
        Err(cells.create_error(row, Field::Balance, cause))
    }

    /// Returns the part of the payment in `row` that the file's invoices do not show as paid.
    pub fn get_unapplied_amount(
        &self,
        cells: &CellReader,
        row: &Row,
        amounts: &RowAmounts,
        status: RowStatus,
    ) -> Amount {
        // Other programs fill the paid amount only for invoices, and write zero or nothing for each payment.
        let paid = cells.read_amount(row, Field::PaidAmount).ok().flatten().map(Amount::abs);
        let has_flag = cells.list_texts(row, &[Field::PaidFlag, Field::OpenFlag]).next().is_some();
        let shows_allocation = paid.unwrap_or_default() < amounts.total.unwrap_or_default().abs()
            && (self.allocates_payments || has_flag || paid > Some(Amount::ZERO));
        let is_applied = !self.has_open_amount()
            && (status == RowStatus::Paid || (cells.has_field(Field::PaidAmount) && !shows_allocation));
        amounts.open.filter(|_| !is_applied && status <= RowStatus::Paid).unwrap_or_default().abs()
    }
}

fn has_nonzero_digit(text: &str) -> bool {
    text.contains(|digit| ('1'..='9').contains(&digit))
}
