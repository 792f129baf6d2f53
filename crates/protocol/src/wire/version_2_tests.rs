//! The bytes of every entry and message of release 0.2.0, except those of loop detection. Never change `version-2.hex`.

use sinbrook_ledger::*;

use super::*;

const AMOUNT: Amount = Amount(123_456);
const DATE: Date = Date(20_800);
const TIME: Time = Time(1_800_000_000_000_000);
const SECRET: Secret = Secret([1; 32]);
const LIFT_ID: LiftId = LiftId([2; 32]);
const SIGNATURE: Signature = Signature([3; 64]);
const AUTHENTICATOR: Authenticator = Authenticator([4; 16]);
const HEAD: Head = Head { entry_count: 300, hash: Digest([5; 32]) };
const VERDICTS: [Verdict; 6] = [
    Verdict::Commit(SECRET),
    Verdict::Abort,
    Verdict::FinalAbort,
    Verdict::UnconfirmedAbort,
    Verdict::LateCommitV1(SECRET),
    Verdict::ConfirmedCommit(SECRET),
];

fn list_bodies() -> Vec<DocumentBody> {
    let terms = Terms { granted_limit: Amount(1), accepted_limit: Amount(2), daily_approval_limit: Some(Amount(3)) };
    let set_off = SetOffTerms { is_enabled: true, after_due_date: false, delay_hours: 200 };
    let profile_v1 = ProfileV1 { name: "Mill".into(), address: Some("mill:1".into()), currency: "EUR".into() };
    let (registration_number, postal_address) = (Some("HRB 1".into()), Some("Lane 2".into()));
    let profile = Profile { registration_number, postal_address, ..profile_v1.clone().into() };
    let (amount, invoices, announcement) = (AMOUNT, vec!["A".to_owned(), "B".into()], Some("T".to_owned()));
    let build_hold = |reason| DocumentBody::Hold { amount, reason, invoices: invoices.clone() };
    vec![
        DocumentBody::Open { profile: Box::new(profile_v1), terms },
        DocumentBody::Limit(terms),
        DocumentBody::Invoice { amount, issue_date: Some(DATE), due_date: Some(Date(DATE.0 + 30)) },
        DocumentBody::CreditNote { amount, invoice: Some("A".into()), issue_date: Some(DATE) },
        DocumentBody::Payment { amount, invoices: invoices.clone(), announcement: announcement.clone() },
        build_hold(HoldReason::Dispute),
        build_hold(HoldReason::Payment),
        build_hold(HoldReason::Receivable),
        DocumentBody::Release(ReleaseTarget::Hold),
        DocumentBody::Release(ReleaseTarget::Invoice),
        DocumentBody::Close,
        DocumentBody::build_opening(profile, terms),
        DocumentBody::Amend(set_off.to_settings().into()),
        DocumentBody::Amend(vec![Setting::Consent { clause_version: 1, terms: set_off }]),
        DocumentBody::DatedPayment { amount, invoices, announcement, value_date: DATE },
    ]
}

fn list_operations() -> Vec<Operation> {
    let (upstream_tag, token) = (Some([6; 16]), RouteToken([7, 8]));
    let reserve = Reserve { extension_seconds: 9, upstream_tag, token, ..Reserve::new(LIFT_ID, AMOUNT, 200, 300) };
    let documents = list_bodies().into_iter().map(|body| Operation::Document(Document { number: "N".into(), body }));
    let build_settle = |follower_verdict| Settle {
        lift_id: LIFT_ID,
        outcome: Outcome::Aborted,
        follower_verdict,
        consent: AUTHENTICATOR,
    };
    let commit = Settle { outcome: Outcome::Committed(SECRET), ..build_settle(Verdict::Abort) };
    (documents.chain(VERDICTS.map(build_settle).into_iter().chain([commit]).map(Operation::Settle)))
        .chain([Operation::Reserve(reserve), Operation::Upgrade { version: 2 }, Operation::Mature])
        .collect()
}

fn list_ledger_messages() -> Vec<LedgerMessage> {
    let (nonce, authenticator, signature) = (10, AUTHENTICATOR, SIGNATURE);
    let origins = [Origin::Sequencer, Origin::Follower { nonce, authenticator }];
    let entries = origins.map(|origin| Entry {
        booked_at: TIME,
        origin,
        rules: EntryRules::Version3,
        operation: Operation::Mature,
    });
    let head = entries.iter().fold(Head::from_trustline(TrustlineId([11; 16])), |head, entry| head.chain_entry(entry));
    let rejections = [
        Rejection::Invalid("cause".into()),
        Rejection::Duplicate,
        Rejection::Conflict,
        Rejection::NotOpen,
        Rejection::OverLimit { debtor: Side::Follower, limit: Amount(1), exposure: AMOUNT },
        Rejection::Blocked,
        Rejection::NoEffect,
    ];
    let mut messages = vec![
        LedgerMessage::Hello(SignedHead { head, signature }),
        LedgerMessage::Fetch { first_sequence: 12 },
        LedgerMessage::Entries { first_sequence: 13, entries: entries.into(), signature },
        LedgerMessage::Acknowledge(SignedHead { head: HEAD, signature }),
        LedgerMessage::Synced { head: HEAD, is_follower_rolled_back: true },
    ];
    messages.extend(list_operations().into_iter().map(|operation| LedgerMessage::Propose {
        nonce,
        authenticator,
        operation,
    }));
    messages.extend(rejections.map(|rejection| LedgerMessage::Reject { nonce, rejection }));
    messages
}

fn list_messages() -> Vec<Message> {
    let instance = InstanceId::new(TIME, [14; 32]);
    let decided = Signal::Decided(Verdict::Commit(SECRET), Some(AUTHENTICATOR));
    let signals = [Signal::Reveal(SECRET), Signal::Poll, Signal::Cancel, decided, Signal::Shutdown];
    let mut messages = vec![
        Message::Hello(Versions { ledger: 1..=2, lift: 3..=4, discovery: 5..=6 }),
        Message::Close { cause: "cause".into(), has_log_conflict: true },
        Message::Ping,
        Message::Pong,
        Message::Challenge(instance),
        Message::Proof(Box::new(DuplicateProof { signer: instance, signature: SIGNATURE })),
        Message::Clearing { switch_count: 15, peer_switch_count: Some(16) },
    ];
    messages.extend(signals.map(|signal| Message::Lift(LIFT_ID, signal)));
    messages.extend(list_ledger_messages().into_iter().map(Message::from));
    messages
}

#[test]
fn keeps_the_bytes_of_version_2() {
    let frames: Vec<_> = (list_messages().into_iter())
        .map(|message| Frame {
            sent_at: TIME,
            wall_clock_offset_seconds: -17,
            min_transit: Some(18),
            received_count: 19,
            needs_acknowledgement: true,
            messages: vec![message],
        })
        .collect();
    let format_bytes = |frame| encode(frame).iter().map(|byte| format!("{byte:02x}")).collect::<String>();
    let lines: Vec<_> = frames.iter().map(format_bytes).collect();
    assert_eq!(lines, include_str!("version-2.hex").lines().collect::<Vec<_>>());
    frames.iter().for_each(|frame| assert_eq!(decode(&encode(frame)).as_ref(), Ok(frame)));
}
