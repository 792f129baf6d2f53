//! Importing bank statements, and posting days.

use std::collections::BTreeSet;
use std::sync::Arc;

use jiff::civil::Date;
use serde::{Deserialize, Serialize};
use sinbrook_formats::calendar::read_wall_clock;
use sinbrook_formats::import::bank::BankStatement;
use sinbrook_formats::import::{ImportState, RowOutcome};
use sinbrook_protocol::ledger::Source;
use sinbrook_protocol::node::DocumentState;
use sinbrook_reconciliation::payments::{
    BankEffect, BankReport, PlannedDocument, StatementOptions, StatementPlan, build_posted_through,
    limit_unassigned_credits, plan_statements,
};
use sinbrook_store::database::Reader;
use sinbrook_store::local_settings::LocalSettings;
use sinbrook_store::transfer_archive::read_known_rows;
use utoipa::{IntoParams, ToSchema};

use super::{AccountView, Service, ServiceError};
use crate::gate::STALE_LOG_CAUSE;

/// What the owner states about bank statements.
#[derive(Clone, Debug, Default, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct BankOptions {
    /// The IBAN or number of the bank account, if the files do not name it.
    pub account: Option<String>,
    /// The files have every row of all bank accounts up to this day, and no skipped credit is a customer's payment. With
    /// the source `bank`, this books their credits.
    pub posted_through: Option<Date>,
    /// The first day that the files cover, if it precedes their first row.
    pub from: Option<Date>,
}

/// The result of posting a day on all trustlines.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
pub struct PostedDay {
    /// The number of trustlines on which both ends have saved it.
    pub saved_count: usize,
    /// The number of those on which it waits for the peer.
    pub queued_count: usize,
    /// The cause of each refusal, after the name of its peer.
    pub refusals: Vec<String>,
}

impl Service {
    /// Imports `statements` together, unless it `is_preview`. Returns one report for each.
    pub async fn import_statements(
        self: &Arc<Self>,
        mut statements: Vec<BankStatement>,
        BankOptions { account, posted_through, from }: BankOptions,
        is_preview: bool,
    ) -> Result<Vec<BankReport>, ServiceError> {
        if !is_preview {
            self.confirm_layouts(&statements).await?;
        }
        statements.iter_mut().for_each(|statement| statement.set_default_account(account.as_deref().unwrap_or("")));
        let guard = self.start_plan().await;
        let (firm, views, data_directory) =
            (self.get_firm_view(), self.read_accounts().await, self.data_directory.clone());
        let (source, peer_names) = (firm.source, Vec::from_iter(views.iter().map(|view| view.peer_name.clone())));
        let approvals = self.local_settings.get().bank_approvals.clone();
        let account_holders = approvals.into_iter().map(|(id, approval)| (id, approval.details.holder)).collect();
        self.engine.flush().await;
        let plan = self.run_file_task(move || {
            let ledger = &Reader::open(&data_directory).map_err(ServiceError::from)?;
            let first_date = statements.iter().flat_map(|statement| &statement.items).map(|item| item.value_date).min();
            let (archived_keys, archived_days) =
                read_known_rows(&data_directory, first_date).map_err(ServiceError::internal)?;
            let options =
                StatementOptions { posted_through, first_day: from, account_holders, archived_keys, archived_days };
            Ok::<_, ServiceError>(plan_statements(&firm, views, ledger, statements, &options)?)
        });
        let StatementPlan { mut reports, documents, mut attestations, unassigned_credits } = plan.await??;
        if is_preview {
            return Ok(reports);
        }
        let keep_credits = move |local_settings: &mut LocalSettings| {
            local_settings.unassigned_credits.extend(unassigned_credits);
            let today = read_wall_clock().get_date();
            Ok::<_, ServiceError>(limit_unassigned_credits(&mut local_settings.unassigned_credits, today))
        };
        if let Some(day) = self.local_settings.update(keep_credits).await? {
            let warning = format!(
                "too many skipped credits have numbers, so those up to {day} are not kept for later invoices; import \
                 their statements again after you post an invoice that one of them pays"
            );
            reports.iter_mut().for_each(|report| report.warnings.push(warning.clone()));
        }
        let targets = Vec::from_iter(documents.iter().map(|planned| (planned.link, planned.item_index)));
        let documents = documents.into_iter().map(|PlannedDocument { link, document, .. }| (link, document));
        let (results, mut warnings) = (self.submit_chunks(None, documents).await?, BTreeSet::new());
        for ((link, item_index), result) in targets.into_iter().zip(results) {
            // A posted day must have all of its rows.
            if result.is_err()
                && let Some(index) = attestations.iter().position(|(other, _)| *other == link)
            {
                attestations.swap_remove(index);
                warnings.insert(format!(
                    "no day is posted for {}, because a document was refused",
                    peer_names[link.get_index()]
                ));
            }
            if let Some((report_index, index)) = item_index {
                let item = &mut reports[report_index].items[index];
                apply_result(&mut item.outcome, &mut item.effect, result);
            }
        }
        let links = Vec::from_iter(attestations.iter().map(|(link, _)| *link));
        let results = self.submit_plan(guard, attestations).await?;
        if source == Source::Bank && results.iter().any(Result::is_ok) {
            let gap_day = reports.first().and_then(|report| report.gap_day);
            let posted_through = gap_day.map_or(posted_through, |day| day.yesterday().ok());
            let raise_day = move |local_settings: &mut LocalSettings| {
                local_settings.bank_posted_through = local_settings.bank_posted_through.max(posted_through);
                Ok::<_, ServiceError>(())
            };
            self.local_settings.update(raise_day).await?;
        }
        let errors = links.into_iter().zip(results).filter_map(|(link, result)| Some((link, result.err()?)));
        warnings.extend(
            errors.map(|(link, error)| format!("no day is posted for {}: {error}", peer_names[link.get_index()])),
        );
        reports.iter_mut().for_each(|report| report.warnings.extend(warnings.iter().cloned()));
        Ok(reports)
    }

    /// Fails if the layout of one of `statements` needs confirmation, and otherwise remembers the confirmed ones.
    async fn confirm_layouts(&self, statements: &[BankStatement]) -> Result<(), ServiceError> {
        statements.iter().try_for_each(|statement| statement.column_layout.check_confirmed())?;
        let confirmations = Vec::from_iter(statements.iter().flat_map(|item| item.column_layout.confirmation.clone()));
        let remember_layouts = move |local_settings: &mut LocalSettings| {
            local_settings.confirmed_layouts.extend(confirmations);
            Ok(())
        };
        self.local_settings.update(remember_layouts).await
    }

    /// States on every trustline that all payments, credit notes and cancellations up to `day` are typed.
    pub async fn post_day(self: &Arc<Self>, day: Date) -> Result<PostedDay, ServiceError> {
        let (guard, firm) = (self.start_plan().await, self.get_firm_view());
        firm.check_posted_day(day)?;
        match firm.source {
            Source::Typed => Ok(()),
            Source::Bank => {
                Err(ServiceError::invalid("the source is bank, so only a bank statement takes a posted day"))
            }
            Source::Books => {
                Err(ServiceError::invalid("the source is books, so only a complete export takes a posted day"))
            }
        }?;
        let (mut views, mut result) = (self.read_accounts().await, PostedDay::default());
        views.retain(|view| matches!(view.get_source(), (Source::Typed, old_day) if old_day < Some(day)));
        let stale_ids = self.list_stale_trustlines().await;
        let stale_views = views.extract_if(.., |view| stale_ids.contains(&view.id));
        result.refusals.extend(stale_views.map(|view| format!("{}: {STALE_LOG_CAUSE}", view.peer_name)));
        self.ask_about_unbooked_credits(views.clone(), day).await?;
        let documents = Vec::from_iter(views.iter().map(|view| (view.link, build_posted_through(day, None))));
        for (view, state) in views.iter().zip(self.submit_plan(guard, documents).await?) {
            match state {
                Ok(DocumentState::Queued) => result.queued_count += 1,
                Ok(_) => result.saved_count += 1,
                Err(error) => result.refusals.push(format!("{}: {error}", view.peer_name)),
            }
        }
        Ok(result)
    }

    /// Issues the questions that must precede the attestation of `day` on `views`. The caller has started a plan.
    pub(super) async fn ask_about_unbooked_credits(
        self: &Arc<Self>,
        views: Vec<AccountView>,
        day: Date,
    ) -> Result<(), ServiceError> {
        let stale_ids = self.list_stale_trustlines().await;
        if let Some(view) = views.iter().find(|view| stale_ids.contains(&view.id)) {
            return Err(ServiceError::new(
                crate::ErrorCode::CatchingUp,
                format!("{}: {STALE_LOG_CAUSE}", view.peer_name),
            ));
        }
        let plan_questions = move |ledger: &_| {
            let mut questions = Vec::new();
            for view in &views {
                let documents = view.read(ledger, |account| account.plan_unbooked_credits(day));
                questions.extend(documents.map_err(ServiceError::internal)?.into_iter().map(|item| (view.link, item)));
            }
            Ok::<_, ServiceError>(questions)
        };
        let questions = self.read_ledger(plan_questions).await?;
        self.submit_chunks(None, questions).await?.into_iter().try_for_each(|result| result.map(drop))
    }
}

fn apply_result(outcome: &mut RowOutcome, effect: &mut BankEffect, result: Result<DocumentState, ServiceError>) {
    match (result, outcome.state) {
        (Err(error), _) => outcome.set_error(error.into()),
        (Ok(DocumentState::AlreadySaved), _) => {
            outcome.set_state(ImportState::AlreadySaved, "the trustline has it, or the source has its day".into());
            *effect = BankEffect::None;
        }
        (Ok(DocumentState::Saved), ImportState::New) => outcome.state = ImportState::Saved,
        (Ok(DocumentState::Queued), ImportState::New) => outcome.state = ImportState::Queued,
        (Ok(DocumentState::Queued), _) => {
            outcome.message.get_or_insert_default().push_str("; it is queued until the peer answers")
        }
        (Ok(DocumentState::Saved), _) => {}
    }
}
