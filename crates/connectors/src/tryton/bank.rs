//! What Tryton's moves show of the bank statements.

use std::collections::{BTreeMap, HashMap};

use jiff::civil::Date;
use serde::Deserialize;
use serde_json::json;
use sinbrook_protocol::Amount;

use super::Tryton;
use super::ledger::BANK_JOURNAL_TYPES;
use super::session::encode_date;
use crate::posted_day::{BankEvidence, EVIDENCE_DAYS, LastEntry};
use crate::{Result, subtract_days};

#[derive(PartialEq, Eq, Hash, Deserialize)]
struct Account {
    id: u64,
    rec_name: String,
}

#[derive(Deserialize)]
struct DebitLine {
    #[serde(rename = "move")]
    move_id: u64,
    account: Account,
    date: Date,
    debit: Amount,
}

impl Tryton {
    /// Reads the evidence up to `today`. Only a statement tells of a receipt, whereas a firm may book its own transfers at
    /// once, so those count only in a journal of statements.
    pub(super) fn read_bank_evidence(&self, today: Date) -> Result<BankEvidence> {
        let first_date = encode_date(subtract_days(today, EVIDENCE_DAYS));
        let recent_lines = json!([
            self.company,
            ["move.state", "=", "posted"],
            ["date", ">=", first_date],
            ["date", "<=", encode_date(today)]
        ]);
        let domain = json!([
            recent_lines,
            ["move.journal.type", "in", BANK_JOURNAL_TYPES],
            ["move.lines", "where", [["account.type.receivable", "=", true], ["credit", ">", 0]]],
            [["debit", ">", 0], ["account", "!=", self.clearing_account], ["account.type.statement", "=", "balance"]],
            [["account.type.receivable", "=", false], ["account.type.payable", "=", false]]
        ]);
        let mut lines: Vec<DebitLine> =
            self.session.list_records("account.move.line", domain, "move account.rec_name date debit")?;
        // The smaller debits of a receipt are taxes and the like.
        lines.sort_by_key(|line| (line.move_id, -line.debit));
        lines.dedup_by_key(|line| line.move_id);
        lines.sort_by_key(|line| line.date);
        let mut last_entries = BTreeMap::new();
        for (account, receipt_day) in
            HashMap::<_, _>::from_iter(lines.into_iter().map(|line| (line.account, line.date)))
        {
            let statement_lines = json!([["journal.type", "=", "statement"], ["lines.account", "=", account.id]]);
            let domain =
                json!([self.company, ["state", "=", "posted"], ["date", "<=", encode_date(today)], statement_lines]);
            let statement_day = self.session.find_value("account.move", domain, ["date", "DESC"])?;
            let day = receipt_day.max(statement_day.unwrap_or(receipt_day));
            last_entries.insert(account.rec_name, LastEntry { has_statement: statement_day.is_some(), day });
        }
        let closed_periods = json!([["state", "!=", "open"], ["type", "=", "standard"]]);
        let domain = json!([self.company, closed_periods, ["end_date", "<=", encode_date(today)]]);
        Ok(BankEvidence {
            last_entries,
            closed_day: self.session.find_value("account.period", domain, ["end_date", "DESC"])?,
        })
    }
}
