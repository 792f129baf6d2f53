//! The offline check of a JSON statement against its signed logs. It holds one log or one movement at a time.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, BufReader, Read, Seek};

use rusqlite::Connection;
use serde::de::IgnoredAny;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use sinbrook_formats::calendar::to_protocol_date;
use sinbrook_protocol::ledger::{Entry, Profile, Side, TrustlineState};
use sinbrook_protocol::storage::{StoredEntry, TrustlineRecord};
use sinbrook_protocol::{LinkId, PublicKey, Time, TrustlineId, wire};

use super::evidence::SignedLog;
use super::json_array::stream_array;
use super::{Header, STATEMENT_VERSION, Statement, StatementKind, StatementScope};
use crate::lift_edges::{EdgeLoader, reset_edges};
use crate::projection::{BookedLog, create_tables};
use crate::{FirmHistory, ReportError, Snapshot, Trustline};

/// A statement without its two long lists.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Outline {
    header: Value,
    totals: Value,
    movements: Option<IgnoredAny>,
    notices: Option<IgnoredAny>,
    evidence: Option<IgnoredAny>,
}

/// What a verified statement says.
#[derive(Debug, Serialize)]
pub struct Verification {
    /// The number of movements or notices.
    pub movement_count: usize,
    /// The statement's totals.
    pub totals: Value,
    /// One sentence for each trustline, with the firms, their keys and the signed head.
    pub agreements: Vec<String>,
}

/// Why a statement is not verified.
#[derive(Debug, thiserror::Error)]
pub enum VerifyError {
    /// The file is not a statement in JSON form.
    #[error("the file is not a statement in JSON form")]
    Syntax(#[from] serde_json::Error),
    /// The file cannot be read from its start again.
    #[error("the statement must be in a regular file")]
    Rewind(#[source] io::Error),
    /// Another release wrote the statement.
    #[error("the statement has version {0}, but this release verifies 1 to {STATEMENT_VERSION}")]
    Version(u32),
    /// There is nothing to check the statement against.
    #[error("the statement has no evidence: it lists nothing, or it was made with evidence=false")]
    NoEvidence,
    /// A log is malformed or not signed by both firms.
    #[error("the evidence of trustline {trustline} is not valid: {cause}")]
    Evidence {
        /// The trustline.
        trustline: TrustlineId,
        /// What is wrong.
        cause: String,
    },
    /// A field does not follow from the signed logs.
    #[error("the statement was altered: {path} is {stated}, but the signed entries give {expected}")]
    Altered {
        /// The field, as a JSON pointer.
        path: String,
        /// Its value in the file.
        stated: String,
        /// Its computed value.
        expected: String,
    },
    /// The statement cannot be computed.
    #[error(transparent)]
    Report(#[from] ReportError),
}

/// Checks a JSON statement without a node: replays each log, checks both signatures of its head, computes the statement
/// again and compares every field. It reads `file` three times.
pub fn verify_statement(mut file: impl Read + Seek) -> Result<Verification, VerifyError> {
    let outline: Outline = serde_json::from_reader(rewind_file(&mut file)?)?;
    let header = Header::deserialize(&outline.header)?;
    if !(1..=STATEMENT_VERSION).contains(&header.version) {
        return Err(VerifyError::Version(header.version));
    }
    let (list_name, is_notices) = (header.statement.get_list_name(), header.statement == StatementKind::Notices);
    if outline.notices.is_some() != is_notices || outline.movements.is_some() == is_notices {
        return Err(VerifyError::Syntax(serde::de::Error::custom(format!("its only list must be {list_name}"))));
    }
    outline.evidence.ok_or(VerifyError::NoEvidence)?;
    let (snapshot, mut histories) =
        stream_array(rewind_file(&mut file)?, "evidence", |logs| replay_logs(&header, logs))??;
    if snapshot.trustlines.is_empty() {
        return Err(VerifyError::NoEvidence);
    }
    let link = header.counterparty.as_ref().map(|_| LinkId(0));
    let provisional_from = header.provisional_from.map(to_protocol_date);
    let scope = StatementScope { kind: header.statement, link, period: header.period, provisional_from };
    if header.version == 1 {
        histories.iter_mut().for_each(FirmHistory::keep_only_latest);
    }
    let mut statement =
        Statement::prepare(&snapshot, &Profile::default(), scope, |link| Ok(histories[link.get_index()].clone()))?;
    if (header.version, statement.header.version) == (1, 2) {
        statement.header.version = 1;
    }
    compare_values("/header", &outline.header, &json!(statement.header))?;
    let verification =
        stream_array(rewind_file(&mut file)?, list_name, |records| compare_records(&statement, records))??;
    compare_values("/totals", &outline.totals, &verification.totals)?;
    Ok(verification)
}

fn rewind_file(mut file: impl Read + Seek) -> Result<impl Read, VerifyError> {
    file.rewind().map_err(VerifyError::Rewind)?;
    Ok(BufReader::new(file))
}

/// Checks that `stated` are exactly the movements or notices of `statement`.
fn compare_records(
    statement: &Statement,
    mut stated: impl Iterator<Item = Value>,
) -> Result<Verification, VerifyError> {
    let list_name = statement.header.statement.get_list_name();
    let (mut movement_count, mut comparison) = (0, Ok(()));
    let totals = statement.visit_records(|expected| {
        if comparison.is_ok() {
            let path = format!("/{list_name}/{movement_count}");
            let mut expected = json!(expected);
            if statement.header.version == 1 {
                remove_version_2_fields(&mut expected);
            }
            comparison = compare_values(&path, &stated.next().unwrap_or_default(), &expected);
            movement_count += 1;
        }
        Ok(())
    })?;
    comparison?;
    if let Some(extra) = stated.next() {
        let (path, stated) = (format!("/{list_name}/{movement_count}"), extra.to_string());
        return Err(VerifyError::Altered { path, stated, expected: "no such movement".into() });
    }
    Ok(Verification {
        movement_count,
        totals: totals.into_iter().map(|(name, amount)| (name, json!(amount))).collect(),
        agreements: statement.header.agreements.iter().map(ToString::to_string).collect(),
    })
}

fn remove_version_2_fields(value: &mut Value) {
    match value {
        Value::Object(fields) => {
            fields.retain(|name, _| !["creditor_key", "debtor_key", "issuer_role"].contains(&name.as_str()));
            fields.values_mut().for_each(remove_version_2_fields);
        }
        Value::Array(items) => items.iter_mut().for_each(remove_version_2_fields),
        _ => {}
    }
}

/// Builds the books of the header's `party` from `logs`, and the history of each link's firms.
fn replay_logs(
    header: &Header,
    logs: impl Iterator<Item = SignedLog>,
) -> Result<(Snapshot, Vec<FirmHistory>), VerifyError> {
    // The empty name is a temporary database that spills to disk.
    let connection = Connection::open("").map_err(ReportError::from)?;
    // Only lists use these indexes.
    let sql = "BEGIN; DROP INDEX documents_by_status; DROP INDEX adjustments_by_time";
    create_tables(&connection).and_then(|()| connection.execute_batch(sql)).map_err(ReportError::from)?;
    reset_edges(&connection).map_err(ReportError::from)?;
    let own_key = header.party.get_first_key();
    let (mut records, mut histories, mut final_times, mut peer_keys) =
        (Vec::new(), Vec::new(), Vec::new(), BTreeSet::new());
    for ((agreement, log), index) in header.agreements.iter().zip(logs).zip(0..) {
        let [first_key, second_key] = agreement.firms.each_ref().map(|firm| firm.get_first_key());
        let peer_key = if first_key == own_key { second_key } else { first_key };
        let build_error = |cause| VerifyError::Evidence { trustline: agreement.trustline_id, cause };
        if !peer_keys.insert(peer_key) {
            return Err(build_error("it appears twice".into()));
        }
        let assumed_final_at = agreement.assumed_final_at.map(|time| Time(time.as_microsecond()));
        let (state, history) =
            replay_log(&connection, LinkId(index), [own_key, peer_key], &log, assumed_final_at).map_err(build_error)?;
        final_times.push(assumed_final_at);
        histories.push(history);
        records.push(TrustlineRecord::new(peer_key, state));
    }
    let mut trustlines = Trustline::from_records(own_key, records);
    trustlines.iter_mut().zip(final_times).for_each(|(trustline, time)| trustline.assumed_final_at = time);
    Ok((Snapshot { connection, own_key, generation: 0, trustlines, backlogs: BTreeMap::new() }, histories))
}

/// Validates and allocates the entries of `log`, checks its signatures, and returns its state.
fn replay_log(
    connection: &Connection,
    link: LinkId,
    [own_key, peer_key]: [PublicKey; 2],
    log: &SignedLog,
    assumed_final_at: Option<Time>,
) -> Result<(TrustlineState, FirmHistory), String> {
    let (id, own_side) = (TrustlineId::from_keys(own_key, peer_key), Side::from_keys(own_key, peer_key));
    let mut booked = BookedLog::new(connection, (link, id, own_side), TrustlineState::new(id));
    let (mut documents, mut history) = (BTreeMap::new(), FirmHistory::new(own_key, peer_key));
    let decode_entry = |text| Ok::<Entry, Box<dyn std::error::Error>>(wire::decode(&hex::decode(text)?)?);
    for (entry, sequence) in log.entries.iter().map_while(|text| decode_entry(text).ok()).zip(1..) {
        booked.date_resets.add_entry(sequence, entry.booked_at);
    }
    let mut edges = EdgeLoader::new(connection, link, own_side);
    for (text, sequence) in log.entries.iter().zip(1..) {
        let mut replay_entry = || -> Result<(), Box<dyn std::error::Error>> {
            let entry = decode_entry(text)?;
            let is_held = booked.book_entry(&entry, &|key| Ok(documents.get(key).cloned()))?.is_held;
            edges.add_entry(sequence, &entry)?;
            let stored =
                StoredEntry { sequence, hash: booked.state.head.hash, entry, is_held, sequencer_signature: None };
            documents.extend(stored.get_index_items());
            history.add_entry(&stored);
            Ok(())
        };
        replay_entry().map_err(|error| format!("entry {sequence}: {error}"))?;
    }
    let state =
        booked.finish(assumed_final_at, &|key| Ok(documents.get(key).cloned())).map_err(|error| error.to_string())?;
    for (first_key, side) in [(own_key, own_side), (peer_key, own_side.get_opposite())] {
        let key = state.get_signing_key(side, first_key);
        if !key.verify(&state.head.get_signed_message(id), &log.signatures[side]) {
            return Err(format!("key {key} did not sign these {} entries", log.entries.len()));
        }
    }
    Ok((state, history))
}

/// Returns an error that names the first field in which the values differ.
fn compare_values(path: &str, stated: &Value, expected: &Value) -> Result<(), VerifyError> {
    let (stated, expected) = match (stated, expected) {
        _ if stated == expected => return Ok(()),
        (Value::Object(stated), Value::Object(expected)) => {
            for key in expected.keys().chain(stated.keys()) {
                let [stated, expected] = [stated, expected].map(|object| object.get(key).unwrap_or(&Value::Null));
                compare_values(&format!("{path}/{key}"), stated, expected)?;
            }
            return Ok(());
        }
        (Value::Array(stated), Value::Array(expected)) => {
            for (index, (stated, expected)) in stated.iter().zip(expected).enumerate() {
                compare_values(&format!("{path}/{index}"), stated, expected)?;
            }
            if stated.len() == expected.len() {
                return Ok(());
            }
            (format!("a list of {}", stated.len()), format!("a list of {}", expected.len()))
        }
        _ => (stated.to_string(), expected.to_string()),
    };
    Err(VerifyError::Altered { path: path.into(), stated, expected })
}
