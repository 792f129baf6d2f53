//! The stored form of payment runs. They are settings, so backups and the recovery record have them.

use std::collections::BTreeSet;
use std::time::Duration;

use jiff::Timestamp;
use jiff::civil::Date;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use sinbrook_formats::calendar::read_wall_clock;
use sinbrook_formats::run_references::format_reference;
use sinbrook_protocol::ledger::BankDetails;
use sinbrook_protocol::storage::{Record, format_setting_key};
use sinbrook_protocol::{Amount, Node, TrustlineId};
use sinbrook_reports::payment_file::BankTransfer;
use sinbrook_store::database::Reader;
use utoipa::ToSchema;

use crate::{ErrorCode, Service, ServiceError};

const RUN_SECTION: &str = "payment_runs";
const TRANSFER_SECTION: &str = "payment_files";
/// With the most and the longest invoice numbers, this many transfers fit into one record of a holder.
const TRANSFERS_PER_RECORD: usize = 50;
/// How long the transfers of a run are kept, which bounds the recovery record. The logs keep their announcements.
const RETENTION: Duration = Duration::from_hours(90 * 24);

/// The trustline and the number of an announcement.
type Reference = (TrustlineId, String);

/// Whether a run has a file.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum RunState {
    /// It is in progress or was interrupted, and has no file on this disk.
    Incomplete,
    /// Its file can be fetched.
    Ready,
    /// Some of its payments are cancelled, so its file is no longer valid.
    PartlyCancelled,
    /// All of them are.
    Cancelled,
    /// It is over 90 days old, and its file is deleted.
    Archived,
}

/// One payment run.
#[derive(Clone, Serialize, Deserialize, ToSchema)]
pub struct RunSummary {
    /// The message id of its file, with which each of its references starts.
    pub id: String,
    /// Whether it has a file.
    pub state: RunState,
    /// When it was started.
    pub created_at: Timestamp,
    /// The last due date of its bills.
    pub due_by: Date,
    /// The day on which the bank is to pay.
    pub execution_date: Date,
    /// The ISO 4217 code of its amounts.
    pub currency: String,
    /// The account that pays.
    pub payer: BankDetails,
    /// The number of transfers in its file.
    pub payment_count: usize,
    /// Their sum.
    #[serde(deserialize_with = "Amount::deserialize_total")]
    pub total: Amount,
    /// A login that may write has fetched its file. An old disk may not know that.
    #[serde(default = "assume_download")]
    pub is_downloaded: bool,
}

/// Release 0.5.0 has not recorded downloads.
fn assume_download() -> bool {
    true
}

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct RunRecord {
    pub summary: RunSummary,
    pub request_id: Option<String>,
    /// Until it has a file, the trustline of each announcement that it may have sent, by index.
    pub targets: Vec<TrustlineId>,
}

impl RunRecord {
    /// Returns each of `targets` with its reference.
    pub fn list_references(&self) -> Vec<Reference> {
        self.targets.iter().enumerate().map(|(index, id)| (*id, format_reference(&self.summary.id, index))).collect()
    }

    /// Returns the references that `transfers` has, and the others.
    pub fn split_references(&self, transfers: &[BankTransfer]) -> (Vec<Reference>, Vec<Reference>) {
        let paid = BTreeSet::from_iter(transfers.iter().map(|transfer| &transfer.reference));
        self.list_references().into_iter().partition(|(_, reference)| paid.contains(reference))
    }

    fn build_record(&self) -> Record {
        build_record(RUN_SECTION, &self.summary.id, Some(self))
    }
}

fn build_record(section: &str, key: &str, value: Option<&(impl Serialize + ?Sized)>) -> Record {
    let value = value.map(|value| serde_json::to_vec(value).expect("no value has a map"));
    Record { key: format_setting_key(section, key), stamp: read_wall_clock(), value }
}

fn build_transfer_record(run_id: &str, index: usize, transfers: Option<&[BankTransfer]>) -> Record {
    build_record(TRANSFER_SECTION, &format!("{run_id}/{index:05}"), transfers)
}

fn read_section<T: DeserializeOwned>(ledger: &Reader, section: &str) -> Result<Vec<T>, ServiceError> {
    let values = ledger.read_settings(section)?.into_iter();
    values.map(|(_, bytes)| serde_json::from_slice(&bytes).map_err(ServiceError::internal)).collect()
}

impl Service {
    /// Returns all runs, newest first.
    pub(super) async fn read_runs(&self) -> Result<Vec<RunRecord>, ServiceError> {
        let mut runs: Vec<RunRecord> = self.read_ledger(|ledger| read_section(ledger, RUN_SECTION)).await?;
        runs.sort_by_key(|run| std::cmp::Reverse(run.summary.created_at));
        Ok(runs)
    }

    /// Returns the run with `id`, and the transfers of its file.
    pub(super) async fn read_run(&self, id: &str) -> Result<(RunRecord, Vec<BankTransfer>), ServiceError> {
        let run = self.read_runs().await?.into_iter().find(|run| run.summary.id.eq_ignore_ascii_case(id));
        let run = run.ok_or_else(|| ServiceError::not_found(format!("there is no payment run {id:?}")))?;
        if matches!(run.summary.state, RunState::Incomplete | RunState::Archived) {
            return Ok((run, Vec::new()));
        }
        let section = format!("{TRANSFER_SECTION}/{}", run.summary.id);
        let transfers = self.read_ledger(move |ledger| read_section::<Vec<_>>(ledger, &section)).await?.concat();
        if transfers.len() != run.summary.payment_count {
            let message = format!("the recovery record has not returned all payments of run {id}");
            return Err(ServiceError::new(ErrorCode::CatchingUp, message));
        }
        Ok((run, transfers))
    }

    /// Stores `run` and any new `transfers` in one transaction, and gives them to the holders.
    pub(super) async fn save_run(&self, run: &RunRecord, transfers: &[BankTransfer]) {
        let chunks = transfers.chunks(TRANSFERS_PER_RECORD).enumerate();
        let records = chunks.map(|(index, chunk)| build_transfer_record(&run.summary.id, index, Some(chunk)));
        self.write_records(records.chain([run.build_record()]).collect()).await;
        self.engine.store_decisions().await;
    }

    /// Finishes `run`, and stores `transfers` as its file.
    pub(super) async fn save_file(&self, run: &mut RunRecord, transfers: &[BankTransfer]) {
        run.targets.clear();
        run.summary.state = if transfers.is_empty() { RunState::Cancelled } else { RunState::Ready };
        run.summary.payment_count = transfers.len();
        run.summary.total = transfers.iter().map(|transfer| transfer.amount).sum();
        self.save_run(run, transfers).await;
    }

    /// Deletes the transfers of those `runs` that are older than [`RETENTION`].
    pub(super) async fn archive_old_runs(&self, runs: Vec<RunRecord>) {
        let mut records = Vec::new();
        for mut run in runs {
            let RunSummary { id, state, created_at, payment_count, .. } = &mut run.summary;
            let is_old = created_at.as_microsecond() < (read_wall_clock() - RETENTION).0;
            if is_old && *payment_count > 0 && *state != RunState::Archived {
                let indexes = 0..payment_count.div_ceil(TRANSFERS_PER_RECORD);
                records.extend(indexes.map(|index| build_transfer_record(id, index, None)));
                *state = RunState::Archived;
                records.push(run.build_record());
            }
        }
        self.write_records(records).await;
    }

    /// Records that the file of the run with `id` has been fetched. The caller has started a plan.
    pub(super) async fn save_download(&self, id: &str) -> Result<(), ServiceError> {
        let (mut run, _) = self.read_run(id).await?;
        run.summary.is_downloaded = true;
        self.save_run(&run, &[]).await;
        Ok(())
    }

    async fn write_records(&self, records: Vec<Record>) {
        self.engine.update(|node: &mut Node| records.into_iter().for_each(|record| node.write_record(record))).await;
    }
}
