//! What each firm states about itself on a trustline, and the settings that change it.

use serde::{Deserialize, Serialize};

use crate::validation::validate_text;
use crate::{Amount, Date, Rejection, Time};

/// What a firm accepts with [`Setting::Consent`]. A new wording needs a new [`SET_OFF_CLAUSE_VERSION`].
pub const SET_OFF_CLAUSE: &str = "Both firms agree that their invoices on this trustline are paid by set-off: against \
    each other, and against equal amounts of debt around a loop of firms. A set-off is final. Either firm can hold an \
    invoice, and can restrict or stop later set-offs at any time.";

/// The version of [`SET_OFF_CLAUSE`].
pub const SET_OFF_CLAUSE_VERSION: u16 = 1;

/// The longest [`SetOffTerms::delay_hours`]: a leap year.
const MAX_DELAY_HOURS: u16 = 366 * 24;

/// A small entry can make both ends read all rows of an account, so a peer must not repeat it at will. This allows
/// about 30 statements a day with 100,000 rows.
const MAX_DAILY_SCANNED_ROWS: u64 = 10_000_000;

/// One side's part of a [`TrustlineState`](crate::TrustlineState).
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Party {
    /// Empty until the side opens.
    pub profile: Profile,
    /// The side's limits.
    pub terms: Terms,
    /// When the side allows set-offs.
    pub set_off: SetOffTerms,
    /// The side has switched the term `corrections` off, so lifts are final at once.
    pub forbids_corrections: bool,
    /// The side attests that it announces each of its transfers before it pays.
    pub has_payment_run: bool,
    /// The side's latest acceptance of the set-off clause.
    pub consent: Option<Consent>,
    /// Whether the side has opened and not closed since.
    pub is_open: bool,
    /// The UTC day to which the next three fields refer.
    usage_date: Date,
    approved_amount: Amount,
    timing_change_count: u8,
    scanned_row_count: u64,
}

/// How a firm presents itself on a trustline.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Profile {
    /// The firm's name.
    pub name: String,
    /// The `host:port` at which it accepts connections, if it does.
    pub address: Option<String>,
    /// The ISO 4217 code, which must be equal on both sides.
    pub currency: String,
    /// The firm's number in a company or tax register.
    pub registration_number: Option<String>,
    /// The firm's postal address, on one line.
    pub postal_address: Option<String>,
}

/// The [`Profile`] of a version 1 entry or invitation.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[expect(missing_docs, reason = "the fields mirror Profile")]
pub struct ProfileV1 {
    pub name: String,
    pub address: Option<String>,
    pub currency: String,
}

/// One firm's limits. The limit of a direction is the lower of `granted_limit` and `accepted_limit`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Terms {
    /// The most that the peer may owe this firm.
    pub granted_limit: Amount,
    /// The most that this firm is willing to owe the peer.
    pub accepted_limit: Amount,
    /// The sum of the peer's invoices that is approved automatically per UTC day. An invoice beyond it is saved but
    /// held until a [`ReleaseTarget::Invoice`](crate::ReleaseTarget::Invoice). `None` means `accepted_limit`.
    pub daily_approval_limit: Option<Amount>,
}

/// When invoices may be set off, in a loop or against each other. The stricter of the two sides' terms apply to both
/// directions, also to the invoices that are open already.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SetOffTerms {
    /// Whether anything is set off.
    pub is_enabled: bool,
    /// No invoice is set off before the UTC day on which it is due.
    pub after_due_date: bool,
    /// No invoice is set off until this many hours after its booking time.
    pub delay_hours: u16,
}

/// The record that a side has accepted the set-off clause.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Consent {
    /// See [`SET_OFF_CLAUSE_VERSION`].
    pub clause_version: u16,
    /// The terms that the invitation stated.
    pub terms: SetOffTerms,
    /// The booking time of the entry.
    pub accepted_at: Time,
}

/// The new value of one field of a [`Party`]. A later release appends variants, which leaves these bytes as they are.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
#[expect(missing_docs, reason = "the variants mirror the fields of Party")]
pub enum Setting {
    /// Opens the side. Invoices need both sides open.
    Open,
    Name(String),
    Address(Option<String>),
    Currency(String),
    RegistrationNumber(Option<String>),
    PostalAddress(Option<String>),
    GrantedLimit(Amount),
    AcceptedLimit(Amount),
    DailyApprovalLimit(Option<Amount>),
    SetOffEnabled(bool),
    AfterDueDate(bool),
    DelayHours(u16),
    Consent {
        clause_version: u16,
        terms: SetOffTerms,
    },
    /// Whether a later lift may restore what a lift has cancelled, until the cut-off.
    Corrections(bool),
    PaymentRun(bool),
}

impl Default for SetOffTerms {
    /// Returns the terms under which every invoice may be set off at once.
    fn default() -> Self {
        Self { is_enabled: true, after_due_date: false, delay_hours: 0 }
    }
}

impl SetOffTerms {
    /// Returns the terms that satisfy both these and `other`.
    pub fn intersect_terms(self, other: Self) -> Self {
        Self {
            is_enabled: self.is_enabled && other.is_enabled,
            after_due_date: self.after_due_date || other.after_due_date,
            delay_hours: self.delay_hours.max(other.delay_hours),
        }
    }

    /// Returns one setting for each field that restricts set-offs. A side that gets only these keeps its other fields.
    pub fn list_restrictions(self) -> impl Iterator<Item = Setting> {
        self.to_settings().into_iter().filter(|setting| !Self::default().to_settings().contains(setting))
    }

    /// Returns one setting for each field.
    pub fn to_settings(self) -> [Setting; 3] {
        let Self { is_enabled, after_due_date, delay_hours } = self;
        [Setting::SetOffEnabled(is_enabled), Setting::AfterDueDate(after_due_date), Setting::DelayHours(delay_hours)]
    }
}

impl Terms {
    /// Returns the daily approval limit that is in effect.
    pub(crate) fn get_approval_limit(self) -> Amount {
        self.daily_approval_limit.unwrap_or(self.accepted_limit)
    }

    /// Returns one setting for each field.
    pub fn to_settings(self) -> [Setting; 3] {
        [
            Setting::GrantedLimit(self.granted_limit),
            Setting::AcceptedLimit(self.accepted_limit),
            Setting::DailyApprovalLimit(self.daily_approval_limit),
        ]
    }
}

impl Profile {
    /// Returns one setting for each field.
    pub fn into_settings(self) -> [Setting; 5] {
        [
            Setting::Name(self.name),
            Setting::Address(self.address),
            Setting::Currency(self.currency),
            Setting::RegistrationNumber(self.registration_number),
            Setting::PostalAddress(self.postal_address),
        ]
    }
}

impl From<ProfileV1> for Profile {
    fn from(ProfileV1 { name, address, currency }: ProfileV1) -> Self {
        Self { name, address, currency, ..Self::default() }
    }
}

impl Setting {
    /// Returns the settings that open a side with a whole profile and all limits.
    pub fn list_opening(profile: Profile, terms: Terms) -> Vec<Self> {
        [Self::Open].into_iter().chain(profile.into_settings()).chain(terms.to_settings()).collect()
    }

    /// Returns whether this opens the side or changes its profile, as opposed to its terms.
    pub(crate) fn is_open_or_profile(&self) -> bool {
        use Setting::{Address, Currency, Name, Open, PostalAddress, RegistrationNumber};
        matches!(self, Open | Name(_) | Address(_) | Currency(_) | RegistrationNumber(_) | PostalAddress(_))
    }

    pub(crate) fn needs_version_7(&self) -> bool {
        matches!(self, Self::Corrections(_) | Self::PaymentRun(_))
    }

    /// Checks the range of the value.
    pub fn validate(&self) -> Result<(), Rejection> {
        match self {
            Self::Name(text) => validate_text("name", text),
            Self::Address(Some(text)) => validate_text("address", text),
            Self::Currency(text) => validate_text("currency", text),
            Self::RegistrationNumber(Some(text)) => validate_text("registration_number", text),
            Self::PostalAddress(Some(text)) => validate_text("postal_address", text),
            Self::GrantedLimit(limit) => validate_limit("granted_limit", *limit),
            Self::AcceptedLimit(limit) => validate_limit("accepted_limit", *limit),
            Self::DailyApprovalLimit(Some(limit)) => validate_limit("daily_approval_limit", *limit),
            Self::DelayHours(hours) if *hours > MAX_DELAY_HOURS => {
                Err(Rejection::Invalid(format!("delay_hours {hours} is not in 0 to {MAX_DELAY_HOURS}")))
            }
            _ => Ok(()),
        }
    }
}

fn validate_limit(field: &str, limit: Amount) -> Result<(), Rejection> {
    if (Amount::ZERO..=Amount::MAX).contains(&limit) {
        return Ok(());
    }
    Err(Rejection::Invalid(format!("{field} {limit} is not in 0 to {}", Amount::MAX)))
}

impl Party {
    /// Returns whether this side has opened, though it may have closed since.
    pub fn has_opened(&self) -> bool {
        !self.profile.name.is_empty()
    }

    /// Returns whether `setting` would change nothing.
    pub fn has_setting(&self, setting: &Setting) -> bool {
        let mut changed = self.clone();
        changed.apply_setting(setting.clone(), self.consent.map(|consent| consent.accepted_at).unwrap_or_default());
        changed == *self
    }

    /// Sets one field, in an entry with the booking time `booked_at`.
    pub fn apply_setting(&mut self, setting: Setting, booked_at: Time) {
        match setting {
            Setting::Open => self.is_open = true,
            Setting::Name(name) => self.profile.name = name,
            Setting::Address(address) => self.profile.address = address,
            Setting::Currency(currency) => self.profile.currency = currency,
            Setting::RegistrationNumber(number) => self.profile.registration_number = number,
            Setting::PostalAddress(address) => self.profile.postal_address = address,
            Setting::GrantedLimit(limit) => self.terms.granted_limit = limit,
            Setting::AcceptedLimit(limit) => self.terms.accepted_limit = limit,
            Setting::DailyApprovalLimit(limit) => self.terms.daily_approval_limit = limit,
            Setting::SetOffEnabled(is_enabled) => self.set_off.is_enabled = is_enabled,
            Setting::AfterDueDate(after_due_date) => self.set_off.after_due_date = after_due_date,
            Setting::DelayHours(hours) => self.set_off.delay_hours = hours,
            Setting::Corrections(is_allowed) => self.forbids_corrections = !is_allowed,
            Setting::PaymentRun(has_payment_run) => self.has_payment_run = has_payment_run,
            Setting::Consent { clause_version, terms } => {
                self.consent = Some(Consent { clause_version, terms, accepted_at: booked_at });
            }
        }
    }

    /// Counts an invoice against this debtor's approval limit for `date`. Returns whether it is held.
    pub(crate) fn approve_or_hold(&mut self, amount: Amount, date: Date) -> bool {
        self.start_day(date);
        let is_held = self.approved_amount + amount > self.terms.get_approval_limit();
        if !is_held {
            self.approved_amount += amount;
        }
        is_held
    }

    /// Counts a change of when invoices mature. Returns how many this side has made on `date`.
    pub(crate) fn count_timing_change(&mut self, date: Date) -> u8 {
        self.start_day(date);
        self.timing_change_count += 1;
        self.timing_change_count
    }

    /// Counts rows that an entry of this side has scanned on `date`.
    pub(crate) fn count_scanned_rows(&mut self, row_count: usize, date: Date) {
        self.start_day(date);
        self.scanned_row_count += row_count as u64;
    }

    /// Returns whether this side's entries of `date` have scanned as many rows as they may.
    pub(crate) fn is_scan_quota_used(&self, date: Date) -> bool {
        self.usage_date == date && self.scanned_row_count >= MAX_DAILY_SCANNED_ROWS
    }

    /// Returns whether this side's entries of `date` have scanned under half of their quota. An optional scan needs
    /// that, so that it leaves the other half to statements.
    pub(crate) fn allows_optional_scan(&self, date: Date) -> bool {
        self.usage_date != date || self.scanned_row_count < MAX_DAILY_SCANNED_ROWS / 2
    }

    fn start_day(&mut self, date: Date) {
        if self.usage_date != date {
            (self.usage_date, self.approved_amount, self.timing_change_count) = (date, Amount::ZERO, 0);
            self.scanned_row_count = 0;
        }
    }
}
