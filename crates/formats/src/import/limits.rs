//! Reads a CSV file of account codes with their limits and set-off terms.

use std::collections::HashMap;

use sinbrook_protocol::Amount;

use super::field::Field;
use super::vocabulary::VOCABULARY;
use crate::table::{
    Column, DecimalSeparator, Row, Table, TableError, denotes_currency, find_currency, fold_case, normalize_keyword,
    parse_decimal,
};

const MAX_ROW_COUNT: usize = 10_000;
const TEXT_COLUMNS: [&str; 3] = ["account_code", "name", "peer_address"];
const LIMIT_COLUMNS: [&str; 3] = ["granted_limit", "accepted_limit", "daily_approval_limit"];
const SET_OFF_COLUMNS: [&str; 3] = ["set_off", "after_due_date", "delay_hours"];

/// A row of the file. An empty cell is `None`.
#[derive(Clone, Debug, PartialEq, Eq, serde::Serialize, utoipa::ToSchema)]
pub struct AccountLimits {
    /// The peer's code in the firm's accounting program.
    pub account_code: String,
    /// A note of whom the code stands for.
    pub name: Option<String>,
    /// The address at which the peer accepts connections.
    pub peer_address: Option<String>,
    /// The most that the peer may owe this firm.
    pub granted_limit: Option<Amount>,
    /// The most that this firm is willing to owe the peer.
    pub accepted_limit: Option<Amount>,
    /// The sum of the peer's invoices that is approved automatically per day.
    pub daily_approval_limit: Option<Amount>,
    /// Whether anything is set off.
    pub set_off: Option<bool>,
    /// No invoice is set off before its due date.
    pub after_due_date: Option<bool>,
    /// No invoice is set off until this many hours after it was saved.
    pub delay_hours: Option<u16>,
}

/// Reads every row except totals and a footer, neither of which has a known code. A malformed row, or a limit that is
/// not in `currency`, fails the whole file.
pub fn parse_limits(
    bytes: &[u8],
    currency: &str,
    is_known_code: &dyn Fn(&str) -> bool,
) -> Result<Vec<AccountLimits>, TableError> {
    let table = Table::open(bytes, &TEXT_COLUMNS[..1])?;
    check_header(table.get_header())?;
    let find_columns = |[first, second, third]: [&str; 3]| {
        Ok::<_, TableError>([table.find_column(first)?, table.find_column(second)?, table.find_column(third)?])
    };
    let (text_columns, limit_columns) = (find_columns(TEXT_COLUMNS)?, find_columns(LIMIT_COLUMNS)?);
    let set_off_columns = find_columns(SET_OFF_COLUMNS)?;
    if [limit_columns, set_off_columns] == [[None; 3]; 2] {
        return Err(TableError::MissingColumns(r#""granted_limit" or "accepted_limit""#.into()));
    }
    let infer_separator =
        |row: Row| limit_columns.iter().flatten().find_map(|column| DecimalSeparator::infer(row.get_text(*column)));
    let separator = table.read_rows().map_while(Result::ok).find_map(infer_separator);
    let (mut accounts, mut row_numbers) = (Vec::new(), HashMap::new());
    let (mut sums, mut group_sums) = ([Amount::ZERO; 3], [Amount::ZERO; 3]);
    for row in table.read_rows() {
        let row = row?;
        let is_filled = |column: &Column<'_>| !row.get_text(*column).is_empty();
        let [code, name, peer_address] =
            text_columns.map(|column| Some(row.get_text(column.filter(is_filled)?).to_owned()));
        let [granted, accepted, daily] = limit_columns.map(|column| {
            column.filter(is_filled).map(|column| parse_limit(&table, &row, column, separator, currency)).transpose()
        });
        if is_total(&row, code.as_deref(), name.as_deref()) && !code.as_deref().is_some_and(is_known_code) {
            let limits = [granted, accepted, daily].map(|limit| limit.ok().flatten());
            // A code such as `Total Oil` only starts like a total.
            if let Some(code) = code.filter(|code| !VOCABULARY.words.total.contains(code))
                && !are_sums(limits, sums)
                && !are_sums(limits, group_sums)
            {
                return Err(create_total_error(row.number, &code));
            }
            group_sums = Default::default();
            continue;
        }
        let account_code = code.ok_or_else(|| row.create_error("the account code is empty"))?;
        if let Some(earlier) = row_numbers.insert(fold_case(&account_code), row.number) {
            return Err(row.create_error(format_args!("the account code {account_code:?} is also in row {earlier}")));
        }
        if row_numbers.len() > MAX_ROW_COUNT {
            return Err(row.create_error(format_args!("a file may have at most {MAX_ROW_COUNT} rows")));
        }
        let (granted_limit, accepted_limit, daily_approval_limit) = (granted?, accepted?, daily?);
        for (index, limit) in [granted_limit, accepted_limit, daily_approval_limit].into_iter().enumerate() {
            sums[index] += limit.unwrap_or_default();
            group_sums[index] += limit.unwrap_or_default();
        }
        let [enabled_column, due_date_column, delay_column] = set_off_columns.map(|column| column.filter(is_filled));
        accounts.push(AccountLimits {
            account_code,
            name,
            peer_address,
            granted_limit,
            accepted_limit,
            daily_approval_limit,
            set_off: parse_cell(&row, enabled_column, parse_flag, "on or off")?,
            after_due_date: parse_cell(&row, due_date_column, parse_flag, "yes or no")?,
            delay_hours: parse_cell(
                &row,
                delay_column,
                |text| text.trim_end_matches(".0").parse().ok(),
                "0 to 65535 hours",
            )?,
        });
    }
    remove_footer(&mut accounts, is_known_code)
        .map_err(|code| create_total_error(row_numbers[&fold_case(&code)], &code))?;
    Ok(accounts)
}

fn are_sums(limits: [Option<Amount>; 3], sums: [Amount; 3]) -> bool {
    limits.into_iter().zip(sums).all(|(limit, sum)| limit.is_none_or(|limit| limit == sum))
}

fn create_total_error(row_number: u64, code: &str) -> TableError {
    let cause = format!("{code:?} may be a firm or a total of the rows above; give it a name, or remove the row");
    TableError::Row { row_number, cause }
}

/// Removes a footer such as `Page 1 of 1`: the last rows, if they have no name and no terms other than a sum, and their
/// codes are unknown and have several words although no code above them has. Fails with the code of a row that has a
/// sum, unless that code has the count of the rows, as `2 accounts` does.
fn remove_footer(accounts: &mut Vec<AccountLimits>, is_known_code: &dyn Fn(&str) -> bool) -> Result<(), String> {
    let has_several_words = |account: &AccountLimits| account.account_code.contains(' ');
    let index = accounts.iter().position(has_several_words).filter(|index| *index > 0).unwrap_or(accounts.len());
    let (rows, footer) = accounts.split_at(index);
    let get_limits = |row: &AccountLimits| [row.granted_limit, row.accepted_limit, row.daily_approval_limit];
    let sums = [0, 1, 2].map(|column| rows.iter().filter_map(|row| get_limits(row)[column]).sum::<Amount>());
    let is_footer_row = |row: &AccountLimits| {
        (&row.name, &row.peer_address) == (&None, &None)
            && (row.set_off, row.after_due_date, row.delay_hours) == (None, None, None)
            && has_several_words(row)
            && !is_known_code(&row.account_code)
            && (get_limits(row) == [None; 3] || (index > 1 && are_sums(get_limits(row), sums)))
    };
    if !footer.iter().all(is_footer_row) {
        return Ok(());
    }
    let has_count =
        |row: &AccountLimits| row.account_code.split([' ', ':', '(', ')']).any(|word| word == index.to_string());
    if let Some(row) = footer.iter().find(|row| get_limits(row) != [None; 3] && !has_count(row)) {
        return Err(row.account_code.clone());
    }
    accounts.truncate(index);
    Ok(())
}

/// Fails on a column that could have terms, whose values would otherwise be ignored. Contact details cannot.
fn check_header(header: &Row) -> Result<(), TableError> {
    let known_names = [TEXT_COLUMNS, LIMIT_COLUMNS, SET_OFF_COLUMNS].concat();
    let is_accounted_for = |name: &str| {
        let keyword = normalize_keyword(name);
        let mut other_names =
            [Field::Counterparty, Field::Note, Field::Ignore].iter().map(|field| &VOCABULARY.invoice_columns[field]);
        known_names.iter().any(|known| normalize_keyword(known) == keyword)
            || (other_names.any(|names| names.contains(name)) && !keyword.contains("limit"))
    };
    header.get_cells().find(|name| !name.is_empty() && !is_accounted_for(name)).map_or(Ok(()), |name| {
        Err(header.create_error(format_args!(
            "column {name:?} is unknown; remove it, or rename it to one of {known_names:?}"
        )))
    })
}

fn parse_cell<T>(
    row: &Row,
    column: Option<Column>,
    parse: fn(&str) -> Option<T>,
    expected: &str,
) -> Result<Option<T>, TableError> {
    let Some(column) = column else { return Ok(None) };
    let (name, text) = (column.name, row.get_text(column));
    parse(text).map(Some).ok_or_else(|| row.create_error(format_args!("column {name:?}: {text:?} is not {expected}")))
}

fn parse_flag(text: &str) -> Option<bool> {
    VOCABULARY.words.yes.contains(text).then_some(true).or(VOCABULARY.words.no.contains(text).then_some(false))
}

/// A firm may have the code `TOTAL`, and then needs a name.
fn is_total(row: &Row, code: Option<&str>, name: Option<&str>) -> bool {
    match code {
        Some(code) => name.is_none() && VOCABULARY.is_total_label(code),
        None => row.get_cells().any(|cell| VOCABULARY.is_total_label(cell)),
    }
}

fn parse_limit(
    table: &Table,
    row: &Row,
    column: Column,
    separator: Option<DecimalSeparator>,
    currency: &str,
) -> Result<Amount, TableError> {
    table.check_amount_is_whole(row, column)?;
    let text = row.get_text(column);
    let cause = match parse_decimal(text, separator) {
        _ if text.starts_with('0') && text.bytes().take_while(u8::is_ascii_digit).count() > 1 => {
            format!("{text:?} looks like the end of an amount; quote amounts that contain ','")
        }
        _ if find_currency(text).is_some_and(|symbol| !denotes_currency(symbol, currency)) => {
            format!("{text:?} is not in {currency}, this node's currency")
        }
        Ok(limit) if limit < Amount::ZERO => format!("limit {limit} is negative"),
        Ok(limit) => return Ok(limit),
        Err(error) => error.to_string(),
    };
    Err(row.create_error(format_args!("column {:?}: {cause}", column.name)))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn parse_limits(bytes: &[u8]) -> Result<Vec<AccountLimits>, TableError> {
        super::parse_limits(bytes, "EUR", &|code| ["OLD MILL", "Total Oil"].contains(&code))
    }

    #[test]
    fn reads_limits_and_leaves_out_totals() {
        let text = "Account Code;Name;Granted Limit;Email\nC-2;Cafe;2.500;a@b\nTOTAL;Total Oil;40,50;\nC-4;;;\nTotal;;2540,50\n;Summe;2540,50";
        let limits: Vec<_> = parse_limits(text.as_bytes())
            .unwrap()
            .into_iter()
            .map(|row| (row.account_code, row.granted_limit))
            .collect();
        assert_eq!(
            limits,
            [("C-2".into(), Some(Amount(250_000))), ("TOTAL".into(), Some(Amount(4050))), ("C-4".into(), None)]
        );
    }

    #[test]
    fn leaves_out_a_footer_but_no_account() {
        for (last_rows, expected_count) in [
            ("Printed 08/01/2027 by admin\n*** End of report ***", 2),
            ("2 accounts,,30", 2),
            ("HILL DELI,,25", 3),
            ("OLD MILL,,30", 3),
            ("Total North,,30\nC-3,,5\nTotal South,,5\nTotal for all,,35", 3),
            ("Total Oil,,30", 3),
            ("HILL DELI,Hill Deli,30", 3),
            ("HILL DELI,,\nC-4,,", 4),
        ] {
            let text = format!("account_code,name,granted_limit\nC-1,Cafe,10\nC-2,,20\n{last_rows}");
            assert_eq!(parse_limits(text.as_bytes()).unwrap().len(), expected_count, "{last_rows}");
        }
    }

    #[test]
    fn refuses_what_would_set_a_wrong_limit() {
        for (text, expected) in [
            ("granted_limit,acepted_limit\nK-1,5,5", "column \"acepted_limit\" is unknown"),
            ("granted_limit,wait_hours\nK-1,5,48", "\"after_due_date\", \"delay_hours\"]"),
            ("granted_limit\nK-1,200 USD", "\"200 USD\" is not in EUR"),
            ("granted_limit\nK-1,1\nK-2,2\nHILL DELI,3", "may be a firm or a total"),
            ("granted_limit\nK-1,1\nTotal Gas,7", "may be a firm or a total"),
            ("set_off\nK-1,later", "\"later\" is not on or off"),
            ("granted_limit,peer_adress\nK-1,5,a:1", "column \"peer_adress\" is unknown"),
            ("granted_limit,accepted_limit\nK-3,8,000,", "may be one amount"),
            ("granted_limit,accepted_limit\nK-3,8,500,", "may be one amount"),
            ("granted_limit,accepted_limit\nK-3,8,000", "looks like the end of an amount"),
            ("granted_limit\nMÜLLER,5\nmu\u{308}ller,6", "is also in row 2"),
        ] {
            let message = parse_limits(format!("account_code,{text}").as_bytes()).unwrap_err().to_string();
            assert!(message.contains(expected), "{message}");
        }
    }
}
