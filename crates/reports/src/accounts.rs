//! One direction of a trustline as the API shows it: its source, and why its debt is more than its clearable amount.

use jiff::civil;
use serde::{Deserialize, Serialize};
use sinbrook_formats::calendar::to_civil_date;
use sinbrook_protocol::ledger::{Cause, Side, Source, TrustlineState};
use sinbrook_protocol::{Amount, Time};
use utoipa::ToSchema;

/// A part of a debt that no set-off may pay now.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct DebtPart {
    /// `held`, `excluded`, `unconfirmed`, `increase`, `capped`, `not_payable`, `pending_credit`, `outside_window`,
    /// `immature`, `reserved`, `set_off_disabled`, `expired`, `incomplete_statement`, `credit`, `over_limit` or
    /// `awaits_set_off`. It is null if the trustline's `clearing.state` is the cause.
    #[schema(value_type = Option<String>, required)]
    pub cause: Option<Cause>,
    /// The part.
    pub amount: Amount,
    /// The cause in a few words.
    pub description: String,
}

/// One firm's invoices to the other. `debt` equals `clearable` plus the amounts of `causes`.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
pub struct DebtAccount {
    /// The route by which the creditor lowers the debt: `typed`, `books` or `bank`.
    #[schema(value_type = String)]
    pub source: Source,
    /// The day up to which the source has all payments, credit notes and cancellations.
    pub posted_through: Option<civil::Date>,
    /// From this day on nothing is clearable, unless a later day is posted.
    pub expires_on: Option<civil::Date>,
    /// The creditor's last statement of open amounts, with the source `books`.
    pub creditor_statement: Option<StatementSummary>,
    /// The debtor's last one.
    pub debtor_statement: Option<StatementSummary>,
    /// The balance, if it is owed in this direction, and else zero.
    pub debt: Amount,
    /// What a new lift may cancel.
    pub clearable: Amount,
    /// Why the rest is not clearable. A part with several causes counts under the first.
    pub causes: Vec<DebtPart>,
    /// What the debtor has paid beyond its invoices, or on account.
    #[serde(deserialize_with = "Amount::deserialize_total")]
    pub overpayment: Amount,
    /// Money that is reported, and that the source does not have yet.
    #[serde(deserialize_with = "Amount::deserialize_total")]
    pub pending_credit: Amount,
    /// What the debtor owes beyond the limit. The balance gets it once there is room.
    #[serde(deserialize_with = "Amount::deserialize_total")]
    pub over_limit: Amount,
    /// What final set-offs have paid of the invoices.
    #[serde(deserialize_with = "Amount::deserialize_total")]
    pub set_off: Amount,
    /// The part of `set_off` that is known to have fallen on invoices which a transfer or a credit note had paid.
    #[serde(deserialize_with = "Amount::deserialize_total")]
    pub paid_twice: Amount,
}

/// What a firm has attested with its statement of open amounts.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct StatementSummary {
    /// It has all payments, credit notes and cancellations up to this day.
    pub posted_through: civil::Date,
    /// It has exactly the set-offs of the entries up to this sequence number.
    pub set_offs_through: u64,
    /// For this firm's own statement, the first of its exports that has all of those set-offs.
    pub export_number: Option<u32>,
    /// The debtor pays nothing by transfer before this day.
    pub next_payment_run: Option<civil::Date>,
}

impl From<(Cause, Amount)> for DebtPart {
    fn from((cause, amount): (Cause, Amount)) -> Self {
        let description = match cause {
            Cause::Held => "disputed, announced as paid, or awaiting approval",
            Cause::Excluded => "excluded, or entered after its day was attested, until the creditor releases it",
            Cause::Unconfirmed => "not yet confirmed as open",
            Cause::Increase => "raised by a statement beyond what the debtor approved or was invoiced",
            Cause::Capped => "shown as less by another list, until the next statement",
            Cause::NotPayable => "shown as paid by the debtor",
            Cause::PendingCredit => "reported as paid, and not yet booked",
            Cause::OutsideWindow => {
                "just issued, nearly due, overdue or often paid early, so a transfer may be on its way"
            }
            Cause::Immature => "too recent or not due under the set-off terms",
            Cause::Reserved => "being set off",
            Cause::SetOffDisabled => "out of set-offs under the terms",
            Cause::Expired => "awaiting a current import by the creditor",
            Cause::IncompleteStatement => "awaiting the rest of a statement",
            Cause::Credit => "possibly covered by a credit",
            Cause::OverLimit => "stated as paid, which the balance cannot follow within the limit",
            Cause::AwaitsSetOff => "awaiting the trustline's next set-off",
        };
        Self { cause: Some(cause), amount, description: description.into() }
    }
}

impl DebtAccount {
    /// Returns the account of `creditor` at `now`. `find_export` gives the export number of a side's sequence number.
    pub fn new(
        state: &TrustlineState,
        creditor: Side,
        now: Time,
        find_export: impl Fn(Side, u64) -> Option<u32>,
    ) -> Self {
        let (account, breakdown) = (state.get_account(creditor), state.explain_debt(creditor.get_opposite(), now));
        let describe_statement = |issuer: Side| {
            account.statements[issuer].map(|header| StatementSummary {
                posted_through: to_civil_date(header.posted_through),
                set_offs_through: header.set_offs_through,
                export_number: find_export(issuer, header.set_offs_through),
                next_payment_run: header.next_payment_run.map(to_civil_date),
            })
        };
        Self {
            source: account.source,
            posted_through: account.posted_through.map(to_civil_date),
            expires_on: account.expiry_date.map(to_civil_date),
            creditor_statement: describe_statement(creditor).filter(|_| account.source == Source::Books),
            debtor_statement: describe_statement(creditor.get_opposite()),
            debt: breakdown.debt,
            clearable: breakdown.clearable,
            causes: breakdown.causes.into_iter().map(Into::into).collect(),
            overpayment: account.credit,
            pending_credit: account.pending_amount,
            over_limit: account.over_limit,
            set_off: account.set_off_amount,
            paid_twice: account.paid_set_off_amount,
        }
    }

    /// Makes the clearable amount a cause, because no lift can use the trustline.
    pub fn exclude_from_clearing(&mut self) {
        let (amount, description) =
            (std::mem::take(&mut self.clearable), "on a trustline that no loop uses now".into());
        self.causes.extend((amount > Amount::ZERO).then_some(DebtPart { cause: None, amount, description }));
    }
}
