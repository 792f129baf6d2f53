//! The tables of the books, and the types of their rows.

use rusqlite::types::{Assign, FromSql, FromSqlError, FromSqlResult, ValueRef};
use rusqlite::{Connection, Row, ToSql};
use serde::{Deserialize, Serialize};
use sinbrook_protocol::ledger::{Cause, Side};
use sinbrook_protocol::{Amount, Date, LinkId, Time};
use sinbrook_sqlite::row_store::decode_column;
use sinbrook_sqlite::sql::query_row;
use utoipa::ToSchema;

/// The low bits of an [`EntryId`], which hold the sequence number. The others hold the link.
const SEQUENCE_BITS: u32 = 40;

const MAX_SEQUENCE: u64 = (1 << SEQUENCE_BITS) - 1;

/// Books of any other version are rebuilt, and earlier ones keep `heads` and `changes`. Raise it with every change of the
/// other tables or of the allocation rule.
pub(super) const FORMAT_VERSION: i32 = 12;

/// The integer literals are discriminants of [`MovementKind`]. `events` has the movements that are neither items nor
/// [edges of lifts](crate::lift_edges). [The feed](crate::feed) describes `changes`.
pub(super) const TABLES: &str = "
    CREATE TABLE heads (link INTEGER PRIMARY KEY, is_sequencer, entry_count, hash);
    CREATE TABLE states (link INTEGER PRIMARY KEY, state, assumed_final_at);
    CREATE TABLE changes (position INTEGER PRIMARY KEY, entry_id, checksum);
    CREATE TABLE items (id INTEGER PRIMARY KEY, booked_at, kind, direction, number TEXT, amount, issue_date, due_date,
        remainder, held_amount, is_unapproved, credited_amount, status, causes, was_provisional, is_raised);
    CREATE INDEX documents_by_status ON items (status, direction, booked_at) WHERE kind < 3;
    CREATE INDEX unapplied_credits ON items (booked_at) WHERE kind >= 3 AND remainder > 0;
    CREATE TABLE events (position INTEGER PRIMARY KEY, entry_id, booked_at, kind, direction, number TEXT, amount,
        remainder);
    CREATE INDEX events_by_entry ON events (entry_id);
    CREATE INDEX adjustments_by_time ON events (booked_at) WHERE kind = 4;
    CREATE TABLE number_blocks (id INTEGER PRIMARY KEY, booked_at, last_booked_at, numbers TEXT);
    CREATE TABLE allocations (entry_id, source_id, item_id, booked_at, amount, remainder,
        PRIMARY KEY (entry_id, source_id, item_id)) WITHOUT ROWID;
    CREATE TABLE holds (id INTEGER PRIMARY KEY, booked_at, direction, number TEXT, is_payment, amount, is_own,
        original_amount);
    CREATE INDEX holds_by_time ON holds (booked_at);
    CREATE TABLE held_items (hold_id, item_id, amount, PRIMARY KEY (hold_id, item_id)) WITHOUT ROWID;
    CREATE TABLE invoice_events (item_id, entry_id, number TEXT, booked_at, kind, amount, is_payment,
        PRIMARY KEY (item_id, entry_id, number, kind)) WITHOUT ROWID;
    CREATE TABLE notices (link INTEGER, date INTEGER, ordinal, first_id, last_id, receivable, payable, bilateral,
        PRIMARY KEY (link, date)) WITHOUT ROWID;
    CREATE INDEX notices_by_date ON notices (date);
    CREATE TABLE lift_days (link INTEGER, date INTEGER, first_sequence, last_sequence, balance_change,
        PRIMARY KEY (link, date)) WITHOUT ROWID;
    CREATE TABLE date_resets (id INTEGER PRIMARY KEY, booked_at);
    CREATE TABLE cleared (minute INTEGER PRIMARY KEY, receivable, payable, bilateral);";

/// The number of consecutive entries that one row of `number_blocks` covers.
pub(super) const BLOCK_SIZE: i64 = 64;

/// The allocations of lifts and bilateral set-offs. The parameters are a range of ids and a range of times.
pub(super) const SET_OFF_ALLOCATIONS: &str = "
    FROM allocations LEFT JOIN items AS source ON source.id = source_id
    WHERE entry_id BETWEEN ?1 AND ?2 AND allocations.booked_at BETWEEN ?3 AND ?4 AND (source_id = 0 OR source.kind = 3)";

/// The link and the sequence number of an entry. In SQL, `id >> 40` is the link.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct EntryId(pub i64);

impl EntryId {
    /// The `source_id` of the allocations of a bilateral set-off, which has no item of its own.
    pub const BILATERAL: Self = Self(0);
    /// The `source_id` of a provisional set-off or a restore. That of any other event is its negated position.
    pub const LIFT_EDGE: Self = Self(-i64::MAX);

    pub fn new(link: LinkId, sequence: u64) -> Self {
        Self(i64::from(link.0) << SEQUENCE_BITS | sequence.min(MAX_SEQUENCE) as i64)
    }

    /// Returns the lowest and the highest id of `link`, or of all links.
    pub fn get_range(link: Option<LinkId>) -> (i64, i64) {
        link.map_or((0, i64::MAX), |link| (Self::new(link, 0).0, Self::new(link, MAX_SEQUENCE).0))
    }

    pub fn get_link(self) -> LinkId {
        LinkId((self.0 >> SEQUENCE_BITS) as u32)
    }

    pub fn get_sequence(self) -> u64 {
        self.0 as u64 & MAX_SEQUENCE
    }
}

/// Defines an enumeration that is its discriminant in SQL and its name in JSON.
macro_rules! define_column_enum {
    ($(#[$attribute:meta])* $name:ident { $($(#[$variant_attribute:meta])* $variant:ident = $value:literal,)* }) => {
        $(#[$attribute])*
        #[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
        #[serde(rename_all = "snake_case")]
        pub enum $name {
            $($(#[$variant_attribute])* $variant = $value,)*
        }

        impl ToSql for $name {
            fn to_sql(&self, assign: Assign) -> rusqlite::Result<()> {
                (*self as i64).to_sql(assign)
            }
        }

        impl FromSql for $name {
            fn column_result(value: ValueRef<'_>) -> FromSqlResult<Self> {
                match value.as_i64()? {
                    $($value => Ok(Self::$variant),)*
                    other => Err(FromSqlError::OutOfRange(other)),
                }
            }
        }
    };
}

define_column_enum! {
    /// Whose debt a document concerns.
    Direction {
        /// The peer's debt to this firm.
        Receivable = 0,
        /// This firm's debt to the peer.
        Payable = 1,
    }
}

define_column_enum! {
    /// An entry that changes the balance. All kinds but the invoice are *credits*, which lower a debt.
    ItemKind {
        Invoice = 0,
        CreditNote = 1,
        Payment = 2,
        /// A final lift, or provisional lifts that became final.
        Lift = 3,
        /// The unapplied credit that a statement of open amounts has added.
        StatedCredit = 4,
    }
}

define_column_enum! {
    /// How far an invoice is settled.
    InvoiceStatus {
        Open = 0,
        PartlyPaid = 1,
        /// A dispute or an announced payment covers all or part of the remainder.
        Held = 2,
        /// It exceeded the debtor's daily approval limit, or a statement has raised its open amount.
        AwaitingApproval = 3,
        Paid = 4,
        /// Credit notes have cancelled all of it.
        Credited = 5,
    }
}

define_column_enum! {
    /// A step in the life of a document: its booking, the application of another document, or a change of its holds.
    HistoryEventKind {
        Invoice = 0,
        CreditNote = 1,
        Payment = 2,
        SetOff = 3,
        Hold = 4,
        Release = 5,
        Approval = 6,
        /// A statement of open amounts changed the remainder.
        Adjustment = 7,
        PendingCredit = 8,
        PendingCreditEnded = 9,
        /// A set-off turned out to have paid what other money paid too.
        PaidTwice = 10,
    }
}

define_column_enum! {
    /// What a movement or an allocated document is.
    MovementKind {
        Invoice = 0,
        CreditNote = 1,
        Payment = 2,
        /// One edge of a final lift, or the provisional amount that has become final.
        SetOff = 3,
        /// A statement of open amounts has changed an invoice or a credit. The amount is signed.
        Adjustment = 4,
        /// The two firms' invoices cancel each other. The balance does not change.
        BilateralSetOff = 5,
        /// The rest of an earlier credit note, payment or set-off pays invoices. The balance does not change.
        CarriedCredit = 6,
        /// One edge of a lift that lowers the debt, and pays no invoice yet.
        ProvisionalSetOff = 7,
        /// One edge of a lift that takes back a provisional amount.
        Restore = 8,
        /// A limit keeps a stated amount out of the balance, or has room for it now. The amount is signed.
        OverLimit = 9,
        /// Money is reported that the source does not have yet. The balance does not change.
        PendingCredit = 10,
        /// The source has covered the day of that money, or it was recorded or dismissed.
        PendingCreditEnded = 11,
    }
}

/// Converts an [`ItemKind`] to each enumeration of the API that extends it.
macro_rules! implement_from_item_kind {
    ($($name:ident),*) => {$(
        impl From<ItemKind> for $name {
            fn from(kind: ItemKind) -> Self {
                match kind {
                    ItemKind::Invoice => Self::Invoice,
                    ItemKind::CreditNote => Self::CreditNote,
                    ItemKind::Payment => Self::Payment,
                    ItemKind::Lift => Self::SetOff,
                    ItemKind::StatedCredit => Self::Adjustment,
                }
            }
        }
    )*};
}

implement_from_item_kind!(HistoryEventKind, MovementKind);

impl std::fmt::Display for MovementKind {
    /// Writes the name that JSON has.
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.serialize(formatter)
    }
}

impl MovementKind {
    /// Returns by how much a movement of this kind and `amount` raises the debt that it concerns.
    pub fn get_debt_change(self, amount: Amount) -> Amount {
        match self {
            Self::Invoice | Self::Restore | Self::Adjustment | Self::OverLimit => amount,
            Self::CreditNote | Self::Payment | Self::SetOff | Self::ProvisionalSetOff => -amount,
            Self::BilateralSetOff | Self::CarriedCredit | Self::PendingCredit | Self::PendingCreditEnded => {
                Amount::ZERO
            }
        }
    }
}

impl ItemKind {
    /// Returns the `status` column of a credit of this kind. The values follow those of [`InvoiceStatus`], so that one
    /// index serves the lists of invoices and of credits.
    pub fn get_credit_status(self) -> i64 {
        InvoiceStatus::Credited as i64 + self as i64
    }
}

impl Direction {
    /// Returns the direction of the debt to `creditor`, for the firm on `own_side`.
    pub(super) fn from_sides(creditor: Side, own_side: Side) -> Self {
        if creditor == own_side { Self::Receivable } else { Self::Payable }
    }

    /// Returns a `change` of this debt as a change of the balance, which is positive if the peer owes this firm.
    pub(super) fn to_balance(self, change: Amount) -> Amount {
        if self == Self::Receivable { change } else { -change }
    }

    pub(super) fn get_opposite(self) -> Self {
        match self {
            Self::Receivable => Self::Payable,
            Self::Payable => Self::Receivable,
        }
    }
}

/// An invoice or a credit, with the part of it that is still open.
#[derive(Clone, Debug)]
pub(super) struct Item {
    pub id: EntryId,
    pub booked_at: Time,
    pub kind: ItemKind,
    /// The debt that it raises or lowers.
    pub direction: Direction,
    /// The document's number, or the lift's id.
    pub number: String,
    pub amount: Amount,
    /// For a payment, the value date.
    pub issue_date: Option<Date>,
    pub due_date: Option<Date>,
    pub remainder: Amount,
    /// The part of `remainder` that holds cover.
    pub held_amount: Amount,
    pub is_unapproved: bool,
    /// What credit notes have cancelled of it, before or after that was paid.
    pub credited_amount: Amount,
    /// The parts of an invoice's remainder that its own limits keep out of set-offs.
    pub causes: Vec<(Cause, Amount)>,
    /// It is a set-off whose lifts have changed the balance already.
    pub was_provisional: bool,
    /// A statement has raised it, and the debtor has not approved that.
    pub is_raised: bool,
}

impl Item {
    /// Decodes a row of `SELECT * FROM items`.
    pub fn from_row(row: &Row<'_>) -> rusqlite::Result<Self> {
        Ok(Self {
            id: EntryId(row.get(0)?),
            booked_at: Time(row.get(1)?),
            kind: row.get(2)?,
            direction: row.get(3)?,
            number: row.get(4)?,
            amount: Amount(row.get(5)?),
            issue_date: row.get::<_, Option<i32>>(6)?.map(Date),
            due_date: row.get::<_, Option<i32>>(7)?.map(Date),
            remainder: Amount(row.get(8)?),
            held_amount: Amount(row.get(9)?),
            is_unapproved: row.get(10)?,
            credited_amount: Amount(row.get(11)?),
            causes: row
                .get_ref(13)?
                .as_blob_or_null()?
                .map(|_| decode_column(row.get_ref(13)?))
                .transpose()?
                .unwrap_or_default(),
            was_provisional: row.get(14)?,
            is_raised: row.get(15)?,
        })
    }

    pub fn read(connection: &Connection, id: EntryId) -> rusqlite::Result<Self> {
        query_row(connection, "SELECT * FROM items WHERE id = ?", [id.0], Self::from_row)
    }

    /// Returns the debt that its remainder adds to: a credit is a claim of the debtor.
    pub fn get_claim_direction(&self) -> Direction {
        if self.kind == ItemKind::Invoice { self.direction } else { self.direction.get_opposite() }
    }

    /// Returns the part of the remainder that is neither held nor awaits approval.
    pub fn get_free_amount(&self) -> Amount {
        if self.is_unapproved { Amount::ZERO } else { self.remainder - self.held_amount }
    }

    /// Returns the `status` column.
    pub fn get_status_column(&self) -> i64 {
        if self.kind == ItemKind::Invoice { self.get_status() as i64 } else { self.kind.get_credit_status() }
    }

    pub fn get_status(&self) -> InvoiceStatus {
        if self.credited_amount >= self.amount && self.remainder == Amount::ZERO {
            InvoiceStatus::Credited
        } else if self.remainder == Amount::ZERO {
            InvoiceStatus::Paid
        } else if self.is_unapproved || self.is_raised {
            InvoiceStatus::AwaitingApproval
        } else if self.held_amount > Amount::ZERO {
            InvoiceStatus::Held
        } else if self.remainder < self.amount {
            InvoiceStatus::PartlyPaid
        } else {
            InvoiceStatus::Open
        }
    }
}
