//! The signed logs in a JSON statement, and the offline check of a statement against them.

use std::collections::{BTreeMap, BTreeSet};
use std::io::Write;

use rusqlite::Connection;
use serde::{Deserialize, Serialize};
use serde_json::Value;
use sinbrook_protocol::storage::{StoredEntry, TrustlineRecord};
use sinbrook_protocol::trustline::{Entry, Profile, Side, Sides, TrustlineState};
use sinbrook_protocol::{Identity, LinkId, PublicKey, Signature, Signer, TrustlineId, wire};
use utoipa::ToSchema;

use super::{Format, Header, STATEMENT_VERSION, Statement};
use crate::report::ReportError;
use crate::report::allocation::allocate_entry;
use crate::report::projection::{Snapshot, Trustline, create_tables};
use crate::store::Reader;

/// What a node needs to write the evidence of a statement.
pub(in crate::report) struct Evidence<'a> {
    ledger: &'a Reader,
    /// The sequencer's and the follower's signature of each trustline's head.
    signatures: Vec<Sides<Signature>>,
}

/// One element of a statement's `evidence`, which parallels the header's `agreements`.
#[derive(Deserialize, ToSchema)]
pub(super) struct SignedLog {
    /// The sequencer's and the follower's signature of the head.
    #[schema(value_type = Vec<String>)]
    signatures: Sides<Signature>,
    /// Every entry from the first, in hexadecimal, as the hash chain covers it.
    entries: Vec<String>,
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

impl<'a> Evidence<'a> {
    /// Signs the heads that `statement` covers. The peers' signatures come from the ledger.
    pub fn collect(statement: &Statement, ledger: &'a Reader, identity: &Identity) -> Result<Self, ReportError> {
        let collect_signatures = |trustline: &&Trustline| {
            let head = trustline.record.state.head;
            let peer_head = trustline.record.peer_head.filter(|signed| signed.head == head);
            let mut signatures = Sides([peer_head.ok_or(ReportError::NotSigned(trustline.id))?.signature; 2]);
            signatures[trustline.side] = identity.sign(&head.get_signed_message(trustline.id));
            Ok(signatures)
        };
        let signatures = statement.trustlines.iter().map(collect_signatures).collect::<Result<_, ReportError>>()?;
        Ok(Self { ledger, signatures })
    }

    pub(super) fn write_json(&self, trustlines: &[&Trustline], output: &mut dyn Write) -> Result<(), ReportError> {
        write!(output, "[")?;
        for (index, (trustline, signatures)) in trustlines.iter().zip(&self.signatures).enumerate() {
            let (separator, signatures) = (if index == 0 { "" } else { "," }, serde_json::to_string(signatures)?);
            write!(output, "{separator}\n{{\"signatures\":{signatures},\"entries\":[")?;
            trustline.visit_entries(self.ledger, 1, |stored| {
                let separator = if stored.sequence == 1 { "" } else { "," };
                Ok(write!(output, "{separator}\n\"{}\"", hex::encode(wire::encode(&stored.entry)))?)
            })?;
            write!(output, "]}}")?;
        }
        Ok(write!(output, "]")?)
    }
}

/// Checks a JSON statement without a node: replays each log, checks both signatures of its head, computes the statement
/// again and compares every field.
pub fn verify_statement(json: &[u8]) -> Result<Verification, VerifyError> {
    let mut stated: serde_json::Map<String, Value> = serde_json::from_slice(json)?;
    let header = Header::deserialize(stated.get("header").unwrap_or(&Value::Null))?;
    if header.version != STATEMENT_VERSION {
        return Err(VerifyError::Version(header.version));
    }
    let logs = Vec::<SignedLog>::deserialize(stated.remove("evidence").ok_or(VerifyError::NoEvidence)?)?;
    let snapshot = replay_logs(&header, logs)?;
    if snapshot.trustlines.is_empty() {
        return Err(VerifyError::NoEvidence);
    }
    let link = header.counterparty.as_ref().map(|_| LinkId(0));
    let mut expected = Vec::new();
    Statement::prepare(&snapshot, &Profile::default(), header.statement, link, header.period)?.write(
        Format::Json,
        None,
        &mut expected,
    )?;
    let mut expected: Value = serde_json::from_slice(&expected)?;
    compare_values("", &Value::Object(stated), &expected)?;
    Ok(Verification {
        movement_count: expected["movements"].as_array().map_or(0, Vec::len),
        totals: expected["totals"].take(),
        agreements: header.agreements.iter().map(ToString::to_string).collect(),
    })
}

/// Builds the books of the header's `party` from `logs`.
fn replay_logs(header: &Header, logs: Vec<SignedLog>) -> Result<Snapshot, VerifyError> {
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
