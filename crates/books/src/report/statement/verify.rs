//! The offline check of a JSON statement against its signed logs. It holds one log or one movement at a time.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, BufReader, Read, Seek};

use rusqlite::Connection;
use serde::de::IgnoredAny;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use sinbrook_protocol::storage::{StoredEntry, TrustlineRecord};
use sinbrook_protocol::trustline::{Entry, Profile, Side, TrustlineState};
use sinbrook_protocol::{LinkId, PublicKey, TrustlineId, wire};

use super::evidence::SignedLog;
use super::json_array::stream_array;
use super::{Header, STATEMENT_VERSION, Statement};
use crate::report::ReportError;
use crate::report::allocation::allocate_entry;
use crate::report::projection::{Snapshot, Trustline, create_tables};

/// A statement without its two long lists.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Outline {
    header: Value,
    totals: Value,
    #[serde(rename = "movements")]
    _movements: IgnoredAny,
    evidence: Option<IgnoredAny>,
}

/// What a verified statement says.
#[derive(Debug, Serialize)]
pub struct Verification {
    /// The number of movements.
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
    #[error("the statement has version {0}, but this release verifies version {STATEMENT_VERSION}")]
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
    if header.version != STATEMENT_VERSION {
        return Err(VerifyError::Version(header.version));
    }
    outline.evidence.ok_or(VerifyError::NoEvidence)?;
    let snapshot = stream_array(rewind_file(&mut file)?, "evidence", |logs| replay_logs(&header, logs))??;
    if snapshot.trustlines.is_empty() {
        return Err(VerifyError::NoEvidence);
    }
    let link = header.counterparty.as_ref().map(|_| LinkId(0));
    let statement = Statement::prepare(&snapshot, &Profile::default(), header.statement, link, header.period)?;
    compare_values("/header", &outline.header, &json!(statement.header))?;
    let verification =
        stream_array(rewind_file(&mut file)?, "movements", |movements| compare_movements(&statement, movements))??;
    compare_values("/totals", &outline.totals, &verification.totals)?;
    Ok(verification)
}

fn rewind_file(mut file: impl Read + Seek) -> Result<impl Read, VerifyError> {
    file.rewind().map_err(VerifyError::Rewind)?;
    Ok(BufReader::new(file))
}

/// Checks that `stated` are exactly the movements of `statement`.
fn compare_movements(
    statement: &Statement,
    mut stated: impl Iterator<Item = Value>,
) -> Result<Verification, VerifyError> {
    let (mut movement_count, mut comparison) = (0, Ok(()));
    let totals = statement.visit_movements(|expected| {
        if comparison.is_ok() {
            let path = format!("/movements/{movement_count}");
            comparison = compare_values(&path, &stated.next().unwrap_or_default(), &json!(expected));
            movement_count += 1;
        }
        Ok(())
    })?;
    comparison?;
    if let Some(extra) = stated.next() {
        let (path, stated) = (format!("/movements/{movement_count}"), extra.to_string());
        return Err(VerifyError::Altered { path, stated, expected: "no such movement".into() });
    }
    Ok(Verification {
        movement_count,
        totals: totals.into_iter().map(|(name, amount)| (name, json!(amount))).collect(),
        agreements: statement.header.agreements.iter().map(ToString::to_string).collect(),
    })
}

/// Builds the books of the header's `party` from `logs`.
fn replay_logs(header: &Header, logs: impl Iterator<Item = SignedLog>) -> Result<Snapshot, VerifyError> {
    // The empty name is a temporary database that spills to disk.
    let connection = Connection::open("").map_err(ReportError::from)?;
    create_tables(&connection).and_then(|()| connection.execute_batch("BEGIN")).map_err(ReportError::from)?;
    let own_key = header.party.public_key;
    let (mut records, mut peer_keys) = (Vec::new(), BTreeSet::new());
    for ((agreement, log), index) in header.agreements.iter().zip(logs).zip(0..) {
        let [first_key, second_key] = agreement.firms.each_ref().map(|firm| firm.public_key);
        let peer_key = if first_key == own_key { second_key } else { first_key };
        let build_error = |cause| VerifyError::Evidence { trustline: agreement.trustline_id, cause };
        if !peer_keys.insert(peer_key) {
            return Err(build_error("it appears twice".into()));
        }
        let state = replay_log(&connection, LinkId(index), own_key, peer_key, &log).map_err(build_error)?;
        records.push(TrustlineRecord { peer_key, dial_address: None, state, peer_head: None });
    }
    Ok(Snapshot { connection, own_key, trustlines: Trustline::from_records(own_key, records) })
}

/// Validates and allocates the entries of `log`, checks its signatures, and returns its state.
fn replay_log(
    connection: &Connection,
    link: LinkId,
    own_key: PublicKey,
    peer_key: PublicKey,
    log: &SignedLog,
) -> Result<TrustlineState, String> {
    let (id, own_side) = (TrustlineId::from_keys(own_key, peer_key), Side::from_keys(own_key, peer_key));
    let mut state = TrustlineState::new(id);
    let mut documents = BTreeMap::new();
    for (text, sequence) in log.entries.iter().zip(1..) {
        let mut replay_entry = || -> Result<(), Box<dyn std::error::Error>> {
            let entry: Entry = wire::decode(&hex::decode(text)?)?;
            let is_held = state.apply(&entry, &mut |key| documents.get(key).cloned())?.is_held;
            let stored = StoredEntry { sequence, hash: state.head.hash, entry, is_held, sequencer_signature: None };
            documents.extend(stored.get_index_items());
            Ok(allocate_entry(connection, link, own_side, &stored)?)
        };
        replay_entry().map_err(|error| format!("entry {sequence}: {error}"))?;
    }
    for (key, side) in [(own_key, own_side), (peer_key, own_side.get_opposite())] {
        if !key.verify(&state.head.get_signed_message(id), &log.signatures[side]) {
            return Err(format!("key {key} did not sign these {} entries", log.entries.len()));
        }
    }
    Ok(state)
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
