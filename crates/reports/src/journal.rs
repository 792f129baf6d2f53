//! The journal export, in the plain-text format of hledger.

use std::fmt::Write as _;
use std::io::Write;

use rusqlite::{Row, params};
use sinbrook_formats::calendar::to_civil_date;
use sinbrook_protocol::{Amount, Date, LinkId};
use sinbrook_sqlite::sql::{find_row, query_rows};

use super::database::{Direction, MovementKind};
use super::lift_edges::{LIFT_EDGES, load_edges};
use super::notices::NoticeRow;
use super::period::{MICROSECONDS_PER_DAY, Period};
use super::snapshot::{Snapshot, Trustline};
use super::{LedgerReader, ReportError, add_amounts};

const SALES_ACCOUNT: &str = "income:sales";
const PURCHASES_ACCOUNT: &str = "expenses:purchases";
const BANK_ACCOUNT: &str = "assets:bank";
/// The two edges of a lift cancel on this account, once both are final.
const SET_OFF_ACCOUNT: &str = "assets:set-offs";
/// A statement of open amounts does not say whether a payment or a credit note has changed an invoice.
const ADJUSTMENT_ACCOUNT: &str = "assets:adjustments";
/// A pending credit changes no balance, so both of its postings are on memorandum accounts.
const PENDING_ACCOUNTS: [&str; 2] = ["memo:pending-credits", "memo:pending-credits-offset"];

/// The documents, adjustments and pending credits of a period, and the net final set-offs of each trustline and day.
/// The parameters are the first and the last date, and the length of a day.
const POSTINGS: &str = "
    WITH period_items AS NOT MATERIALIZED (
        SELECT *, booked_at / ?3 AS date FROM items NOT INDEXED WHERE date BETWEEN ?1 AND ?2)
    SELECT date, id >> 40, kind, direction, id, amount, number FROM period_items WHERE +kind < 3
    UNION ALL
    SELECT date, id >> 40, 3, 0, 0, sum(iif(direction = 0, amount, -amount)), '' FROM period_items
    WHERE kind = 3 GROUP BY 1, 2
    UNION ALL
    SELECT booked_at / ?3, entry_id >> 40, kind, direction, position, amount, number FROM events
    WHERE +kind IN (4, 10, 11) AND booked_at / ?3 BETWEEN ?1 AND ?2
    ORDER BY 1, 2, 3, 4, 5";

/// The id and the amount of each lift that had only one final edge at the end of date `?1`. `?2` is the length of a day.
const UNBALANCED_LIFTS: &str = "
    SELECT number, sum(iif(direction = 0, amount, -amount)) AS net_amount FROM items
    WHERE kind = 3 AND NOT was_provisional AND booked_at / ?2 <= ?1 GROUP BY number HAVING net_amount != 0";

/// What the postings of one transaction have in common.
#[derive(Clone, Copy, PartialEq)]
struct TransactionKey {
    date: Date,
    link: LinkId,
    kind: MovementKind,
    direction: Direction,
}

/// Writes one transaction for each day, trustline and kind of document, with one posting for each document. All lifts
/// of a day and trustline are one posting. The days are booking dates.
pub fn write_journal(
    snapshot: &Snapshot,
    ledger: &dyn LedgerReader,
    period: Period,
    output: &mut dyn Write,
) -> Result<(), ReportError> {
    let names = snapshot.trustlines.iter().map(|trustline| snapshot.read_first_peer_name(ledger, trustline.link));
    let names = names.map(|name| Ok(escape_text(&name?))).collect::<Result<Vec<_>, ReportError>>()?;
    write_declarations(snapshot, &names, period, output)?;
    let ([first_date, last_date], accruals) = (period.get_dates(), Accruals { snapshot, ledger, names: &names });
    if period.from.is_some() {
        accruals.write_transactions(Date(first_date.0 - 1), first_date, true, output)?;
    }
    let mut query = snapshot.connection.prepare(POSTINGS)?;
    let mut rows = query.query(params![first_date.0, last_date.0, MICROSECONDS_PER_DAY])?;
    let mut next_row = rows.next()?;
    while let Some(first_row) = next_row {
        let key = TransactionKey::from_row(first_row)?;
        let (trustline, name) = (&snapshot.trustlines[key.link.get_index()], &names[key.link.get_index()]);
        let ((description, balancing_account), mut total) = (key.describe(), Amount::ZERO);
        let is_pending = balancing_account == PENDING_ACCOUNTS[1];
        let account = if is_pending { PENDING_ACCOUNTS[0].into() } else { format_account(trustline, name) };
        let commodity = format_commodity(trustline);
        writeln!(output, "\n{} {description} {name}", to_civil_date(key.date))?;
        while let Some(row) = next_row
            && TransactionKey::from_row(row)? == key
        {
            let (amount, number) = key.read_posting(snapshot, row)?;
            writeln!(output, "    {account}  {amount} {commodity}  ; {number}")?;
            total = add_amounts(total, -amount)?;
            next_row = rows.next()?;
        }
        writeln!(output, "    {balancing_account}  {total} {commodity}")?;
    }
    let booking_dates = snapshot.trustlines.iter().map(|trustline| trustline.record.state.booked_at.get_date());
    let end_date = if period.to.is_some() { last_date } else { booking_dates.fold(first_date, Date::max) };
    accruals.write_transactions(last_date, end_date, false, output)
}

/// Returns the link, the lift id and the change of the balance of each edge that was open at the end of `end_date`, while
/// the lift's other edge was final. No entry of a later day changes them.
pub(super) fn list_accrued_edges(
    snapshot: &Snapshot,
    ledger: &dyn LedgerReader,
    end_date: Date,
) -> Result<Vec<(LinkId, String, Amount)>, ReportError> {
    if find_row(&snapshot.connection, UNBALANCED_LIFTS, params![end_date.0, MICROSECONDS_PER_DAY], |_| Ok(()))?
        .is_none()
    {
        return Ok(Vec::new());
    }
    load_edges(snapshot, ledger, None, [Date(end_date.0 + 1), Date(i32::MAX)])?;
    let sql = format!(
        "SELECT link, number, change FROM (
             SELECT id >> 40 AS link, number, iif(direction = 0, -amount, amount) AS change FROM items
             WHERE kind = 3 AND booked_at / ?2 > ?1
             UNION ALL SELECT id >> 40, number, balance_change FROM {LIFT_EDGES} WHERE booked_at / ?2 > ?1
             UNION ALL SELECT value ->> 0, value ->> 1, value ->> 2 FROM json_each(?3))
         WHERE (number, change) IN ({UNBALANCED_LIFTS}) ORDER BY 1, 2, 3"
    );
    let open_edges = Vec::from_iter(snapshot.trustlines.iter().flat_map(|trustline| {
        trustline.record.state.reservations.iter().map(|open| {
            let direction = trustline.get_direction(open.get_upstream());
            (trustline.link.0, open.reserve.lift_id.to_string(), direction.to_balance(-open.reserve.amount).0)
        })
    }));
    let decode_edge = |row: &Row<'_>| Ok((LinkId(row.get(0)?), row.get(1)?, Amount(row.get(2)?)));
    let parameters = params![end_date.0, MICROSECONDS_PER_DAY, serde_json::to_string(&open_edges)?];
    Ok(query_rows(&snapshot.connection, &sql, parameters, decode_edge)?)
}

/// The missing halves of set-offs. A period accrues them at its end, and the next one reverses that at its start.
struct Accruals<'a> {
    snapshot: &'a Snapshot,
    ledger: &'a dyn LedgerReader,
    names: &'a [String],
}

impl Accruals<'_> {
    fn write_transactions(
        &self,
        end_date: Date,
        date: Date,
        is_reversal: bool,
        output: &mut dyn Write,
    ) -> Result<(), ReportError> {
        for (link, lift_id, change) in list_accrued_edges(self.snapshot, self.ledger, end_date)? {
            let (trustline, name) = (&self.snapshot.trustlines[link.get_index()], &self.names[link.get_index()]);
            let (account, commodity) = (format_account(trustline, name), format_commodity(trustline));
            let (subject, change) = if is_reversal { ("Reversal of set-off", -change) } else { ("Set-off", change) };
            writeln!(output, "\n{} ! {subject} awaiting {name}", to_civil_date(date))?;
            writeln!(output, "    {account}  {change} {commodity}  ; {lift_id}")?;
            writeln!(output, "    {SET_OFF_ACCOUNT}  {} {commodity}", -change)?;
        }
        Ok(())
    }
}

/// Declares the decimal mark and every account. A `commodity` directive would replace that of a journal that includes
/// this one, and so change how its amounts are read.
fn write_declarations(
    snapshot: &Snapshot,
    names: &[String],
    period: Period,
    output: &mut dyn Write,
) -> std::io::Result<()> {
    writeln!(output, "; Sinbrook journal, {period}\n\ndecimal-mark .")?;
    let opened = snapshot.trustlines.iter().zip(names).filter(|(_, name)| !name.is_empty());
    let fixed_accounts = [ADJUSTMENT_ACCOUNT, BANK_ACCOUNT, SET_OFF_ACCOUNT, PURCHASES_ACCOUNT, SALES_ACCOUNT];
    let fixed_accounts = fixed_accounts.into_iter().chain(PENDING_ACCOUNTS).map(String::from);
    let mut accounts = opened.map(|(trustline, name)| format_account(trustline, name)).chain(fixed_accounts);
    accounts.try_for_each(|account| writeln!(output, "account {account}"))
}

impl TransactionKey {
    fn from_row(row: &Row<'_>) -> rusqlite::Result<Self> {
        Ok(Self { date: Date(row.get(0)?), link: LinkId(row.get(1)?), kind: row.get(2)?, direction: row.get(3)? })
    }

    /// Returns the change of the trustline's balance and the escaped number in a row of [`POSTINGS`].
    fn read_posting(self, snapshot: &Snapshot, row: &Row<'_>) -> rusqlite::Result<(Amount, String)> {
        let number = match self.kind {
            MovementKind::SetOff => {
                NoticeRow::read(&snapshot.connection, self.link, self.date)?.format_number(snapshot)
            }
            _ => escape_text(row.get_ref(6)?.as_str()?),
        };
        let amount = Amount(row.get(5)?);
        let change = match self.kind {
            MovementKind::PendingCredit => -amount,
            MovementKind::PendingCreditEnded => amount,
            kind => kind.get_debt_change(amount),
        };
        Ok((self.direction.to_balance(change), number))
    }

    /// Returns the start of the description and the balancing account.
    fn describe(self) -> (&'static str, &'static str) {
        match (self.kind, self.direction) {
            (MovementKind::Invoice, Direction::Receivable) => ("Invoices to", SALES_ACCOUNT),
            (MovementKind::Invoice, Direction::Payable) => ("Invoices from", PURCHASES_ACCOUNT),
            (MovementKind::CreditNote, Direction::Receivable) => ("Credit notes to", SALES_ACCOUNT),
            (MovementKind::CreditNote, Direction::Payable) => ("Credit notes from", PURCHASES_ACCOUNT),
            (MovementKind::Payment, Direction::Receivable) => ("Payments from", BANK_ACCOUNT),
            (MovementKind::Payment, Direction::Payable) => ("Payments to", BANK_ACCOUNT),
            (MovementKind::Adjustment, _) => ("Adjustments with", ADJUSTMENT_ACCOUNT),
            (MovementKind::PendingCredit, _) => ("Pending credits with", PENDING_ACCOUNTS[1]),
            (MovementKind::PendingCreditEnded, _) => ("Ended pending credits with", PENDING_ACCOUNTS[1]),
            _ => ("Set-offs with", SET_OFF_ACCOUNT),
        }
    }
}

/// The start of the trustline's id keeps two firms with the same name apart.
fn format_account(trustline: &Trustline, escaped_name: &str) -> String {
    format!("assets:trustlines:{escaped_name} #{:.8}", trustline.id.to_string())
}

fn format_commodity(trustline: &Trustline) -> String {
    match trustline.get_currency() {
        code if code.bytes().all(|byte| byte.is_ascii_alphabetic()) => code.into(),
        code => format!("\"{}\"", escape_text(code)),
    }
}

/// Percent-encodes what the format would read as syntax: separators of accounts, comments, tags, posting dates and
/// payees, quotes, and all white space but single inner spaces.
fn escape_text(text: &str) -> String {
    let mut escaped = String::with_capacity(text.len());
    for (index, character) in text.char_indices() {
        let is_inner_space = character == ' ' && index > 0 && index + 1 < text.len() && !escaped.ends_with(' ');
        if "%:;[]|\"".contains(character) || character.is_whitespace() && !is_inner_space {
            for byte in character.encode_utf8(&mut [0; 4]).bytes() {
                write!(escaped, "%{byte:02X}").expect("writing to a String cannot fail");
            }
        } else {
            escaped.push(character);
        }
    }
    escaped
}
