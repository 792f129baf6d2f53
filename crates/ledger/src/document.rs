//! Documents: the entries that a firm's users issue.

use serde::{Deserialize, Serialize};

use crate::encoding::deserialize_bounded;
use crate::validation::{validate_amount, validate_date, validate_sum, validate_text};
use crate::{
    Amount, BankDetails, CreditOrigin, Date, Exclusion, ItemList, PendingCredit, Profile, ProfileV1, Rejection,
    Setting, Side, Source, Statement, Terms, Time,
};

/// The most invoices that a payment or a hold names.
pub const MAX_NAMED_INVOICES: usize = 100;
const MAX_SETTINGS: usize = 32;

/// Something that one firm issues on a trustline. Its [`DocumentKey`] identifies it, so a repeat is harmless.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Document {
    /// The issuer's number for it, 1 to 200 bytes. For `Amend`, `Close` and the kind [`DocumentKind::Account`] it is
    /// any unique string.
    pub number: String,
    /// The content.
    pub body: DocumentBody,
}

/// The content of a [`Document`]. A new kind is a new last variant, with a new [`DocumentBody::get_ledger_version`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum DocumentBody {
    /// Opens the issuer's side with a whole profile and all limits, as version 1 did. See [`DocumentBody::Amend`].
    Open {
        /// The issuer's name, address and currency.
        profile: Box<ProfileV1>,
        /// The issuer's terms.
        terms: Terms,
    },
    /// Replaces all of the issuer's limits, as version 1 did.
    Limit(Terms),
    /// Raises the peer's debt to the issuer.
    Invoice {
        /// The amount due.
        amount: Amount,
        /// The date on the invoice.
        issue_date: Option<Date>,
        /// The date by which it is to be paid.
        due_date: Option<Date>,
    },
    /// Lowers the peer's debt to the issuer, possibly below zero.
    CreditNote {
        /// The amount credited.
        amount: Amount,
        /// The number of the issuer's invoice that it corrects.
        invoice: Option<String>,
        /// The date on the credit note.
        issue_date: Option<Date>,
    },
    /// The issuer confirms that it received a bank payment, which lowers the peer's debt.
    Payment {
        /// The amount received.
        amount: Amount,
        /// The numbers of the issuer's invoices that it pays first.
        #[serde(deserialize_with = "deserialize_bounded::<_, _, MAX_NAMED_INVOICES>")]
        invoices: Vec<String>,
        /// The number of the peer's [`HoldReason::Payment`] hold, which this releases.
        announcement: Option<String>,
    },
    /// Takes parts of invoices out of clearing, until it is released or they are paid. The balance does not change.
    Hold {
        /// The most that is held.
        amount: Amount,
        /// Why it is held.
        reason: HoldReason,
        /// The numbers of the invoices that it covers. Without any it covers the oldest due.
        #[serde(deserialize_with = "deserialize_bounded::<_, _, MAX_NAMED_INVOICES>")]
        invoices: Vec<String>,
    },
    /// Returns what the issuer holds to clearing. The document's number is that of its target.
    Release(ReleaseTarget),
    /// Closes the issuer's side. Invoices stop; payments, credit notes and lifts can still settle the balance.
    Close,
    /// Changes some fields of the issuer's [`Party`](crate::Party), and leaves the others.
    Amend(#[serde(deserialize_with = "deserialize_bounded::<_, _, MAX_SETTINGS>")] Vec<Setting>),
    /// A [`DocumentBody::Payment`] with the date on which the bank credited it.
    #[expect(missing_docs, reason = "the fields mirror Payment")]
    DatedPayment {
        amount: Amount,
        #[serde(deserialize_with = "deserialize_bounded::<_, _, MAX_NAMED_INVOICES>")]
        invoices: Vec<String>,
        announcement: Option<String>,
        value_date: Date,
    },
    /// A payment that ends only the `announcement` that it names. The earlier kinds also end one with an equal number
    /// or amount.
    #[expect(missing_docs, reason = "the fields mirror DatedPayment")]
    Transfer {
        amount: Amount,
        #[serde(deserialize_with = "deserialize_bounded::<_, _, MAX_NAMED_INVOICES>")]
        invoices: Vec<String>,
        announcement: Option<String>,
        value_date: Option<Date>,
    },
    /// Ends an announcement of the peer whose money an earlier payment records. The balance does not change.
    Acknowledgement {
        /// The number of the peer's announcement.
        announcement: String,
        /// The number of the issuer's payment.
        payment: String,
    },
    /// Chooses the source of the issuer's account.
    Source {
        /// The new source.
        source: Source,
        /// The day up to which the balance has all credits. [`Source::Bank`] needs one, here or in an earlier entry.
        posted_through: Option<Date>,
    },
    /// An invoice from a file. It raises the debt at once, and is clearable only once the source confirms it.
    ImportedInvoice {
        /// The invoice's total, or with `is_listed` its open amount.
        amount: Amount,
        /// The date on the invoice.
        issue_date: Date,
        /// The date by which it is to be paid.
        due_date: Option<Date>,
        /// It is a row of the statement that follows, so neither its date nor a limit refuses it.
        is_listed: bool,
        /// A lower open amount in the same file, which acts as a [`DocumentBody::Cap`] of the booking day.
        open: Option<Amount>,
        /// Why it is never set off.
        exclusion: Option<Exclusion>,
    },
    /// One part of a complete list of an account's open invoices.
    Statement(Box<Statement>),
    /// Lowers the clearable amount until the source covers its day. A payment or an invoice of the creditor with the
    /// same number records it, and ends it.
    PendingCredit(PendingCredit),
    /// Ends the issuer's pending credit or question with the same number, and records nothing.
    Dismissal,
    /// A [`DocumentBody::Transfer`] from the bank statement that is the account's source. It is skipped if its day is
    /// posted. No limit, unknown invoice or ended announcement refuses it.
    #[expect(missing_docs, reason = "the fields mirror DatedPayment")]
    BankPayment {
        amount: Amount,
        #[serde(deserialize_with = "deserialize_bounded::<_, _, MAX_NAMED_INVOICES>")]
        invoices: Vec<String>,
        announcement: Option<String>,
        value_date: Date,
    },
    /// The creditor attests that the log has all payments, credit notes and cancellations up to a day.
    PostedThrough {
        /// That day.
        day: Date,
        /// With [`Source::Bank`], the first day of the bank statement, which must leave no gap.
        first_day: Option<Date>,
    },
    /// A row of an incomplete list. It bounds what is clearable of one invoice, and leaves the balance.
    Cap {
        /// Whether the issuer is the creditor or the debtor.
        list: ItemList,
        /// The invoice's number.
        invoice: String,
        /// The row's open amount.
        open: Amount,
        /// The day of the import. A creditor's cap ends when a later day is posted, a debtor's with its next statement.
        day: Date,
    },
    /// Takes one of the issuer's invoices out of set-offs, or returns it.
    Exclude {
        /// The invoice's number.
        invoice: String,
        /// The cause, or `None` to release the invoice.
        exclusion: Option<Exclusion>,
    },
    /// The debtor accepts an invoice's open amount, which a statement has raised or its own bank debit has lowered.
    ApproveIncrease {
        /// The invoice's number.
        invoice: String,
        /// The most that may be set off of it from now on.
        amount: Amount,
    },
    /// Makes the provisional amounts a final set-off, except what open reservations would restore.
    Finalize,
    /// States the account to which the issuer wants to be paid. It changes no state.
    BankDetails(Box<BankDetails>),
    /// The issuer's owner states that the log's booking time is in the future. The second side's confirmation may have an
    /// earlier booking time than the entry before it.
    ConfirmDate {
        /// The booking time of the log.
        wrong_time: Time,
        /// The issuer's clock, whose date its owner has checked.
        time: Time,
    },
    /// Replaces the dates of one of the issuer's invoices, or raises its total. The balance does not change.
    Correction {
        /// The invoice's number.
        invoice: String,
        /// The invoice's total. One below the current total has no effect.
        total: Amount,
        /// The date on the invoice.
        issue_date: Date,
        /// The date by which it is to be paid.
        due_date: Option<Date>,
    },
}

/// The fields that both kinds of invoices have.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[expect(missing_docs, reason = "the fields mirror DocumentBody::Invoice")]
pub struct InvoiceFields {
    pub amount: Amount,
    pub issue_date: Option<Date>,
    pub due_date: Option<Date>,
}

/// Why a firm holds an amount.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum HoldReason {
    /// The debtor disputes it.
    Dispute,
    /// The debtor has sent a bank payment that the creditor has not confirmed yet.
    Payment,
    /// The creditor holds its own invoice, which may be wrong or paid outside the trustline.
    Receivable,
    /// The creditor's bank or accounts show that its invoice may be paid. The hold may overlap all others, and no
    /// credit lowers it, because only the creditor's node knew which money it is about. Releases up to 0.4.0 derived these.
    Unreconciled,
}

impl HoldReason {
    /// Returns the side whose invoices a hold of `issuer` covers.
    pub fn get_creditor(self, issuer: Side) -> Side {
        if self.is_of_creditor() { issuer } else { issuer.get_opposite() }
    }

    /// Returns whether the creditor issues holds for this reason.
    pub fn is_of_creditor(self) -> bool {
        matches!(self, Self::Receivable | Self::Unreconciled)
    }
}

/// What a release ends.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ReleaseTarget {
    /// The issuer's hold with the same number.
    Hold,
    /// The automatic hold on the peer's invoice with the same number. This approves the invoice.
    Invoice,
}

/// The namespace of a document number. Databases store the discriminant.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
#[expect(missing_docs, reason = "the variants mirror DocumentBody")]
pub enum DocumentKind {
    Open = 0,
    Limit = 1,
    Invoice = 2,
    CreditNote = 3,
    Payment = 4,
    Hold = 5,
    Release = 6,
    Approval = 7,
    Close = 8,
    Statement = 9,
    PendingCredit = 10,
    Dismissal = 11,
    /// Every other document of ledger version 7 or later.
    Account = 12,
}

/// The identity of a document on a trustline.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct DocumentKey {
    /// The side that issued it.
    pub issuer: Side,
    /// Its kind.
    pub kind: DocumentKind,
    /// Its number.
    pub number: String,
}

impl DocumentBody {
    /// Returns the body that opens the issuer's side with a whole profile and all limits.
    pub fn build_opening(profile: Profile, terms: Terms) -> Self {
        Self::Amend(Setting::list_opening(profile, terms))
    }

    /// See [`Operation::get_ledger_version`](crate::Operation::get_ledger_version).
    pub fn get_ledger_version(&self) -> u16 {
        match self {
            Self::Correction { .. } => 11,
            Self::BankDetails(_) | Self::ConfirmDate { .. } => 9,
            Self::Source { .. }
            | Self::ImportedInvoice { .. }
            | Self::Statement(_)
            | Self::PendingCredit(_)
            | Self::Dismissal
            | Self::BankPayment { .. }
            | Self::PostedThrough { .. }
            | Self::Cap { .. }
            | Self::Exclude { .. }
            | Self::ApproveIncrease { .. }
            | Self::Finalize => 7,
            Self::Amend(settings) if settings.iter().any(Setting::needs_version_7) => 7,
            Self::Hold { reason: HoldReason::Unreconciled, .. } => 4,
            Self::Transfer { .. } | Self::Acknowledgement { .. } => 3,
            Self::Amend(_) | Self::DatedPayment { .. } | Self::Hold { reason: HoldReason::Receivable, .. } => 2,
            Self::Open { .. }
            | Self::Limit(_)
            | Self::Invoice { .. }
            | Self::CreditNote { .. }
            | Self::Payment { .. }
            | Self::Hold { .. }
            | Self::Release(_)
            | Self::Close => 1,
        }
    }
}

impl Document {
    /// Returns the kind of the body.
    pub fn get_kind(&self) -> DocumentKind {
        match &self.body {
            DocumentBody::Open { .. } => DocumentKind::Open,
            DocumentBody::Amend(settings) if settings.iter().any(Setting::is_open_or_profile) => DocumentKind::Open,
            DocumentBody::Limit(_) | DocumentBody::Amend(_) => DocumentKind::Limit,
            DocumentBody::Invoice { .. } | DocumentBody::ImportedInvoice { .. } => DocumentKind::Invoice,
            DocumentBody::CreditNote { .. } => DocumentKind::CreditNote,
            DocumentBody::Payment { .. }
            | DocumentBody::DatedPayment { .. }
            | DocumentBody::Transfer { .. }
            | DocumentBody::BankPayment { .. } => DocumentKind::Payment,
            DocumentBody::Hold { .. } => DocumentKind::Hold,
            DocumentBody::Release(ReleaseTarget::Hold) | DocumentBody::Acknowledgement { .. } => DocumentKind::Release,
            DocumentBody::Release(ReleaseTarget::Invoice) => DocumentKind::Approval,
            DocumentBody::Close => DocumentKind::Close,
            DocumentBody::Statement(_) => DocumentKind::Statement,
            DocumentBody::PendingCredit(_) => DocumentKind::PendingCredit,
            DocumentBody::Dismissal => DocumentKind::Dismissal,
            DocumentBody::Source { .. }
            | DocumentBody::PostedThrough { .. }
            | DocumentBody::Cap { .. }
            | DocumentBody::Exclude { .. }
            | DocumentBody::ApproveIncrease { .. }
            | DocumentBody::BankDetails(_)
            | DocumentBody::ConfirmDate { .. }
            | DocumentBody::Correction { .. }
            | DocumentBody::Finalize => DocumentKind::Account,
        }
    }

    /// Returns the fields of an invoice of either kind.
    pub fn get_invoice(&self) -> Option<InvoiceFields> {
        match self.body {
            DocumentBody::Invoice { amount, due_date, .. } | DocumentBody::ImportedInvoice { amount, due_date, .. } => {
                Some(InvoiceFields { amount, issue_date: self.get_date(), due_date })
            }
            _ => None,
        }
    }

    /// Returns the side whose debt this document of `issuer` may lower or hold, so that set-offs must not pass it.
    /// Settings are not considered.
    pub fn get_restricted_debtor(&self, issuer: Side) -> Option<Side> {
        match &self.body {
            DocumentBody::Invoice { .. } | DocumentBody::ImportedInvoice { .. } => None,
            DocumentBody::Exclude { exclusion: None, .. } | DocumentBody::ApproveIncrease { .. } => None,
            _ => self.get_creditor(issuer).map(Side::get_opposite),
        }
    }

    /// Returns the creditor of the account that this document of `issuer` is about, if its body tells.
    pub fn get_creditor(&self, issuer: Side) -> Option<Side> {
        match &self.body {
            DocumentBody::Hold { reason, .. } => Some(reason.get_creditor(issuer)),
            DocumentBody::Statement(statement) => Some(statement.header.list.get_creditor(issuer)),
            DocumentBody::PendingCredit(credit) => Some(credit.origin.get_creditor(issuer)),
            DocumentBody::Cap { list, .. } => Some(list.get_creditor(issuer)),
            DocumentBody::ApproveIncrease { .. } => Some(issuer.get_opposite()),
            DocumentBody::Source { .. }
            | DocumentBody::PostedThrough { .. }
            | DocumentBody::Exclude { .. }
            | DocumentBody::Correction { .. } => Some(issuer),
            _ => self.get_amount().map(|_| issuer),
        }
    }

    /// Returns whether this repeats the `earlier` document with its identity, if either comes from a file. A later
    /// file may show the same record with other details, and the log has a statement as a difference.
    pub fn is_same_import(&self, earlier: &Self) -> Option<bool> {
        use DocumentBody::{BankPayment, ImportedInvoice, PendingCredit, Statement};
        let has_same_amount = self.get_amount() == earlier.get_amount();
        Some(match (&self.body, &earlier.body) {
            (Statement(part), Statement(earlier)) => (part.header, part.digest) == (earlier.header, earlier.digest),
            (ImportedInvoice { is_listed: true, .. }, _) => true,
            (ImportedInvoice { .. }, ImportedInvoice { is_listed: true, .. }) => {
                self.get_amount() >= earlier.get_amount()
            }
            (DocumentBody::Invoice { issue_date, due_date, .. }, ImportedInvoice { due_date: earlier_date, .. }) => {
                has_same_amount
                    && is_compatible(*issue_date, earlier.get_date())
                    && is_compatible(*due_date, *earlier_date)
            }
            // The day of a typed one follows from the day of its request, so its text has the date that was typed.
            (PendingCredit(credit), PendingCredit(earlier_credit))
                if matches!(credit.origin, CreditOrigin::TypedPayment | CreditOrigin::CreditNote) =>
            {
                has_same_amount
                    && (credit.invoices.is_empty()
                        || self.list_invoice_identities() == earlier.list_invoice_identities())
                    && is_compatible(credit.text.as_ref(), earlier_credit.text.as_ref())
            }
            (ImportedInvoice { .. } | BankPayment { .. } | PendingCredit(_), _) => has_same_amount,
            _ => return None,
        })
    }

    /// Returns the identity of this document when `issuer` issues it.
    pub fn get_key(&self, issuer: Side) -> DocumentKey {
        DocumentKey { issuer, kind: self.get_kind(), number: self.number.clone() }
    }

    /// Returns the identity of the release that this document implies: a payment releases its announcement.
    pub fn get_implied_release_key(&self, issuer: Side) -> Option<DocumentKey> {
        // A bank row is saved even if it quotes an announcement that has ended, or that the log does not have yet.
        let number = self.get_announcement().filter(|_| !matches!(self.body, DocumentBody::BankPayment { .. }))?.into();
        Some(DocumentKey { issuer: issuer.get_opposite(), kind: DocumentKind::Release, number })
    }

    /// Returns whether this and `other` end the same announcement, which only one of them can.
    pub fn shares_announcement(&self, other: &Self) -> bool {
        self.get_announcement().is_some() && self.get_announcement() == other.get_announcement()
    }

    /// Returns the number of the announcement that a payment or an acknowledgement ends.
    pub fn get_announcement(&self) -> Option<&str> {
        match &self.body {
            DocumentBody::Payment { announcement, .. }
            | DocumentBody::DatedPayment { announcement, .. }
            | DocumentBody::BankPayment { announcement, .. }
            | DocumentBody::Transfer { announcement, .. } => announcement.as_deref(),
            DocumentBody::Acknowledgement { announcement, .. } => Some(announcement),
            _ => None,
        }
    }

    /// Returns the amount of a document that has one.
    pub fn get_amount(&self) -> Option<Amount> {
        match self.body {
            DocumentBody::Invoice { amount, .. }
            | DocumentBody::CreditNote { amount, .. }
            | DocumentBody::Payment { amount, .. }
            | DocumentBody::DatedPayment { amount, .. }
            | DocumentBody::Transfer { amount, .. }
            | DocumentBody::ImportedInvoice { amount, .. }
            | DocumentBody::BankPayment { amount, .. }
            | DocumentBody::PendingCredit(PendingCredit { amount, .. })
            | DocumentBody::Hold { amount, .. } => Some(amount),
            _ => None,
        }
    }

    /// Returns the issue date of an invoice or a credit note, or the value date of a payment.
    pub fn get_date(&self) -> Option<Date> {
        match self.body {
            DocumentBody::Invoice { issue_date, .. } | DocumentBody::CreditNote { issue_date, .. } => issue_date,
            DocumentBody::ImportedInvoice { issue_date, .. } => Some(issue_date),
            DocumentBody::DatedPayment { value_date, .. } | DocumentBody::BankPayment { value_date, .. } => {
                Some(value_date)
            }
            DocumentBody::Transfer { value_date, .. } => value_date,
            _ => None,
        }
    }

    /// Returns the fields of the issuer's [`Party`](crate::Party) that this document sets.
    pub fn get_settings(&self) -> Vec<Setting> {
        match &self.body {
            DocumentBody::Open { profile, terms } => Setting::list_opening((*profile.clone()).into(), *terms),
            DocumentBody::Limit(terms) => terms.to_settings().into(),
            DocumentBody::Amend(settings) => settings.clone(),
            _ => Vec::new(),
        }
    }

    /// Returns every key under which a store must index this document.
    pub fn get_index_keys(&self, issuer: Side) -> impl Iterator<Item = DocumentKey> + use<> {
        [Some(self.get_key(issuer)), self.get_implied_release_key(issuer)].into_iter().flatten()
    }

    /// Returns the numbers of the invoices that this document names.
    pub fn get_named_invoices(&self) -> &[String] {
        match &self.body {
            DocumentBody::CreditNote { invoice, .. } => invoice.as_slice(),
            DocumentBody::Payment { invoices, .. }
            | DocumentBody::DatedPayment { invoices, .. }
            | DocumentBody::Transfer { invoices, .. }
            | DocumentBody::BankPayment { invoices, .. }
            | DocumentBody::PendingCredit(PendingCredit { invoices, .. })
            | DocumentBody::Hold { invoices, .. } => invoices,
            DocumentBody::Cap { invoice, .. }
            | DocumentBody::Exclude { invoice, .. }
            | DocumentBody::Correction { invoice, .. }
            | DocumentBody::ApproveIncrease { invoice, .. } => std::slice::from_ref(invoice),
            _ => &[],
        }
    }

    /// Returns the same numbers in the form that their spellings share.
    pub(crate) fn list_invoice_identities(&self) -> Vec<String> {
        self.get_named_invoices().iter().map(|number| DocumentKind::Invoice.get_identity(number)).collect()
    }

    /// Returns the same numbers, to be changed.
    pub fn get_named_invoices_mut(&mut self) -> &mut [String] {
        match &mut self.body {
            DocumentBody::CreditNote { invoice, .. } => invoice.as_mut_slice(),
            DocumentBody::Payment { invoices, .. }
            | DocumentBody::DatedPayment { invoices, .. }
            | DocumentBody::Transfer { invoices, .. }
            | DocumentBody::BankPayment { invoices, .. }
            | DocumentBody::PendingCredit(PendingCredit { invoices, .. })
            | DocumentBody::Hold { invoices, .. } => invoices,
            DocumentBody::Cap { invoice, .. }
            | DocumentBody::Exclude { invoice, .. }
            | DocumentBody::Correction { invoice, .. }
            | DocumentBody::ApproveIncrease { invoice, .. } => std::slice::from_mut(invoice),
            _ => &mut [],
        }
    }

    /// Checks the ranges of all fields, which needs no trustline state.
    pub fn validate(&self) -> Result<(), Rejection> {
        validate_text("number", &self.number)?;
        match &self.body {
            DocumentBody::Amend(settings) if settings.len() > MAX_SETTINGS => {
                return Err(Rejection::Invalid(format!("a document has at most {MAX_SETTINGS} settings")));
            }
            DocumentBody::ImportedInvoice { exclusion: Some(Exclusion::Returned), .. }
            | DocumentBody::Exclude { exclusion: Some(Exclusion::Returned), .. } => {
                return Err(Rejection::Invalid("no document has the exclusion returned".into()));
            }
            DocumentBody::Correction { total, issue_date, due_date, .. } => {
                validate_amount(*total)?;
                validate_date("issue_date", Some(*issue_date))?;
                validate_date("due_date", *due_date)?;
            }
            DocumentBody::Invoice { due_date, .. } => validate_date("due_date", *due_date)?,
            DocumentBody::ImportedInvoice { due_date, open, .. } => {
                validate_date("due_date", *due_date)?;
                validate_sum("open", open.unwrap_or_default())?;
            }
            DocumentBody::Source { posted_through, .. } => validate_date("posted_through", *posted_through)?,
            DocumentBody::Statement(statement) => statement.validate()?,
            DocumentBody::PendingCredit(PendingCredit { origin: CreditOrigin::DerivedHold, .. }) => {
                return Err(Rejection::Invalid("no document has the origin derived_hold".into()));
            }
            DocumentBody::PendingCredit(PendingCredit { day, text, .. }) => {
                validate_date("day", Some(*day))?;
                text.iter().try_for_each(|text| validate_text("text", text))?;
            }
            DocumentBody::PostedThrough { day, first_day } => {
                validate_date("posted_through", Some(*day))?;
                validate_date("first_day", *first_day)?;
            }
            DocumentBody::Cap { open, day, .. } => {
                validate_sum("open", *open)?;
                validate_date("day", Some(*day))?;
            }
            DocumentBody::ApproveIncrease { amount, .. } => validate_amount(*amount)?,
            DocumentBody::DatedPayment { .. } | DocumentBody::Transfer { .. } | DocumentBody::BankPayment { .. } => {
                validate_date("value_date", self.get_date())?
            }
            DocumentBody::BankDetails(details) => details.validate()?,
            DocumentBody::ConfirmDate { wrong_time, time } => {
                [wrong_time, time].into_iter().try_for_each(|time| validate_date("time", Some(time.get_date())))?
            }
            DocumentBody::Acknowledgement { payment, .. } => validate_text("payment", payment)?,
            _ => {}
        }
        validate_date("issue_date", self.get_date())?;
        self.get_settings().iter().try_for_each(Setting::validate)?;
        self.get_announcement().map_or(Ok(()), |number| validate_text("announcement", number))?;
        validate_invoice_numbers(self.get_named_invoices())?;
        self.get_amount().map_or(Ok(()), validate_amount)
    }
}

/// Returns whether two optional fields are equal, unless one is absent.
fn is_compatible<T: PartialEq>(first: Option<T>, second: Option<T>) -> bool {
    first.zip(second).is_none_or(|(first, second)| first == second)
}

/// Checks the count and the form of the invoice `numbers` that a document names.
pub fn validate_invoice_numbers(numbers: &[String]) -> Result<(), Rejection> {
    if numbers.len() > MAX_NAMED_INVOICES {
        let message = format!("invoices has {} items; the maximum is {MAX_NAMED_INVOICES}", numbers.len());
        return Err(Rejection::Invalid(message));
    }
    numbers.iter().try_for_each(|number| validate_text("invoice number", number))
}
