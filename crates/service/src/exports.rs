//! The content of each file that the firm can download.

use std::io::Write;

use serde::Deserialize;
use sinbrook_formats::calendar::{read_wall_clock, to_timestamp};
use sinbrook_protocol::{Signer, TrustlineId};
use sinbrook_reports::cleared::{Interval, list_cleared};
use sinbrook_reports::exports::{
    BookedExports, BookedSetOffs, EarlierSetOffs, ExportOptions, ExportRequest, ExportSummary, SetOffExports,
};
use sinbrook_reports::journal::write_journal;
use sinbrook_reports::notices::get_first_provisional_date;
use sinbrook_reports::statement::{Evidence, Format, Statement, StatementKind, StatementScope};
use sinbrook_reports::{Period, ReportError};
use tokio::runtime::Handle;
use utoipa::IntoParams;

use crate::downloads::{DownloadKind, ExportInput};
use crate::signed_total::FirmTotal;
use crate::{Download, ErrorCode, ProvisionalQuery, Service, ServiceError, StaleQuery};

/// Selects the set-offs of an accounting export.
#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct ExportQuery {
    /// Only this trustline.
    trustline_id: Option<TrustlineId>,
    /// What to do with set-offs before `from` that no export has. Without it they refuse a recorded export.
    #[param(inline)]
    earlier: Option<EarlierSetOffs>,
}

/// Selects the content and the format of a statement.
#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct StatementQuery {
    /// Only this trustline. A counterparty statement needs it.
    trustline_id: Option<TrustlineId>,
    /// The default is `json`.
    #[serde(default)]
    #[param(inline)]
    format: Format,
    /// `false` leaves the signed logs out of the JSON form, which then cannot be verified.
    evidence: Option<bool>,
}

impl Service {
    /// Returns the firm's exports of set-offs.
    pub async fn read_set_off_exports(&self) -> Result<SetOffExports, ServiceError> {
        if let Some(exports) = self.books.find_exports() {
            return Ok(exports);
        }
        let books = self.books.clone();
        self.read_ledger(move |ledger| {
            books.run_query(ledger, |snapshot| books.read_exports(snapshot)).map_err(ServiceError::internal)
        })
        .await
    }

    /// Returns the set-offs of the `booked` exports.
    pub(crate) async fn read_booked_set_offs(&self, booked: BookedExports) -> Result<BookedSetOffs, ServiceError> {
        let BookedExports::ThroughDay(day) = booked else {
            return Ok(self.read_set_off_exports().await?.resolve_booked(booked)?);
        };
        let (books, times) = (self.books.clone(), (read_wall_clock(), self.local_settings.get().confirmed_restore));
        self.read_ledger(move |ledger| {
            Ok(books.run_query(ledger, |snapshot| books.read_exports(snapshot)?.resolve_day(snapshot, day, times))?)
        })
        .await
    }

    /// Fails with [`ErrorCode::Implausible`] if an export of `period` would share days with another that it does not repeat.
    pub async fn check_export_overlap(&self, query: &ExportQuery, period: Period) -> Result<(), ServiceError> {
        let is_overlap = |old: &ExportSummary| {
            (old.from, Some(old.to), old.trustline_id) != (period.from, period.to, query.trustline_id)
                && old.trustline_id.zip(query.trustline_id).is_none_or(|(old_id, id)| old_id == id)
                && period.from.is_none_or(|from| from <= old.to)
                && period.to.is_none_or(|to| old.from <= Some(to))
        };
        let exports = self.read_set_off_exports().await?;
        let Some(ExportSummary { number, to, .. }) =
            exports.list_summaries().find(is_overlap).filter(|_| !exports.is_gap(period))
        else {
            return Ok(());
        };
        let message =
            format!("the period overlaps export {number}, which ends on {to}; booking both would book set-offs twice");
        Err(ServiceError::new(ErrorCode::Implausible, message).with_parameter("number", number))
    }
}

impl Download {
    /// Returns a statement of `kind`.
    pub fn plan_statement(kind: StatementKind, query: StatementQuery, period: Period, stale: StaleQuery) -> Self {
        let (extension, has_evidence) = match query.format {
            Format::Json => ("json", query.evidence.unwrap_or(true)),
            Format::Csv => ("csv", false),
            Format::Html => ("html", false),
        };
        let provisional_from = Some(get_first_provisional_date(read_wall_clock()));
        let write_statement = move |&ExportInput { service, snapshot, ledger, scope, .. }: &ExportInput,
                                    output: &mut dyn Write| {
            let profile = service.config.get_profile();
            if scope.link.is_none() {
                snapshot.check_set_off_currency(&profile.currency, period)?;
            }
            let scope = StatementScope { kind, link: scope.link, period, provisional_from };
            let statement = Statement::read(snapshot, ledger, &profile, scope)?;
            let evidence = match has_evidence
                .then(|| Evidence::collect(&statement, ledger, &service.identity))
                .transpose()
            {
                // That firm will never sign a log that names the current key.
                Err(ReportError::NotSigned(id)) if service.local_settings.get().write_offs.contains_key(&id) => None,
                result => result?,
            };
            statement.write(query.format, evidence.as_ref(), output).map(|()| None)
        };
        let download = Self::new(kind.get_title().into(), extension, period, stale, Box::new(write_statement));
        Self { trustline_id: query.trustline_id, ..download }
    }

    /// Returns an hledger journal.
    pub fn plan_journal(period: Period, provisional: ProvisionalQuery, stale: StaleQuery) -> Self {
        let write_entries = move |input: &ExportInput, output: &mut dyn Write| {
            write_journal(input.snapshot, input.ledger, period, output).map(|()| None)
        };
        let download = Self::new("Journal".into(), "journal", period, stale, Box::new(write_entries));
        Self { provisional, kind: DownloadKind::Journal, ..download }
    }

    /// Returns the signed sum of the debt that the firm of `service` has cleared.
    pub fn plan_signed_total(service: &Service, period: Period, stale: StaleQuery) -> Self {
        let write_total = move |input: &ExportInput, output: &mut dyn Write| {
            let Service { config, identity, .. } = input.service;
            let (name, currency) = (config.name.clone(), config.currency.clone());
            let cleared = list_cleared(input.snapshot, &currency, Interval::Month, period, None, 0)?.cleared;
            let (public_key, signed_at) = (identity.get_signing_key(), to_timestamp(read_wall_clock()));
            let first_key = Some(identity.get_public_key()).filter(|&key| key != public_key);
            let total = FirmTotal { name, public_key, first_key, currency, period, cleared, signed_at };
            writeln!(output, "{}", serde_json::to_string_pretty(&total.sign_total(identity))?)?;
            Ok(None)
        };
        Self::new(format!("{:.45} cleared with", service.config.name), "json", period, stale, Box::new(write_total))
    }

    /// Returns the set-offs for an accounting system. With `is_recorded` the file gets a number, which an import can attest.
    pub fn plan_accounting_export(
        options: ExportOptions,
        ExportQuery { trustline_id, earlier }: ExportQuery,
        (period, provisional, stale): (Period, ProvisionalQuery, StaleQuery),
        is_recorded: bool,
    ) -> Result<Self, ServiceError> {
        options.check_accounts()?;
        let (title, runtime) = (format!("Set-offs for {:?}", options.layout), Handle::current());
        let write_export = move |input: &ExportInput, output: &mut dyn Write| {
            let &ExportInput { service, snapshot, ledger, scope, exports, is_recovering } = input;
            if trustline_id.is_none() {
                snapshot.check_set_off_currency(&service.config.currency, period)?;
            }
            let plan =
                exports.plan_export(snapshot, ledger, scope, ExportRequest { is_recorded, is_recovering, earlier })?;
            plan.write_file(snapshot, ledger, &options, output)?;
            output.flush()?;
            if let Some(record) = plan.new_record {
                let exports = SetOffExports(exports.0.iter().cloned().chain([record]).collect());
                runtime
                    .block_on(service.books.save_exports(exports))
                    .map_err(|error| ReportError::Ledger(error.into()))?;
            }
            Ok(plan.number)
        };
        let kind = if is_recorded { DownloadKind::RecordedExport } else { DownloadKind::ExportCopy };
        Ok(Self { trustline_id, provisional, kind, ..Self::new(title, "csv", period, stale, Box::new(write_export)) })
    }
}
