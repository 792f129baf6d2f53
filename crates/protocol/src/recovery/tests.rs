//! Pins the bytes that holders store for release 0.5.0.

use super::*;
use crate::ledger::{Document, DocumentBody, EntryRules, Operation, Origin};
use crate::{Amount, Identity, TrustlineId};

const PEER_KEY: PublicKey = PublicKey([2; 32]);

fn build_segment() -> Segment {
    let body = DocumentBody::Invoice { amount: Amount(900), issue_date: None, due_date: None };
    let document = Document { number: "A-1".into(), body };
    let start = Head::from_trustline(TrustlineId::from_keys(PublicKey([1; 32]), PEER_KEY));
    let operation = Operation::Document(document.clone());
    let entry = Entry { booked_at: Time(3), origin: Origin::Sequencer, rules: EntryRules::Version9, operation };
    let peer_head = Some(SignedHead { head: start.chain_entry(&entry), signature: Signature([4; 64]) });
    let items = vec![
        Item::Setting(Record { key: "settings/a/b".into(), stamp: Time(5), value: Some(WITHDRAWN.into()) }),
        Item::Trustline(PEER_KEY, Some("mill.example:7420".into()), peer_head),
        Item::Outbox(PEER_KEY, 6, Some(document.into())),
        Item::Outbox(PEER_KEY, 7, None),
        Item::Entries(PEER_KEY, LogPart { start, entries: vec![(entry, Some(Signature([8; 64])))], peer_head }),
    ];
    Segment { header: SegmentHeader { stamp: Time(9), starts_snapshot: true, ..SegmentHeader::default() }, items }
}

#[test]
fn segment_and_locator_of_release_0_5_0_open_unchanged() {
    let key = RecoveryKey::new(&Identity::from_seed([1; 32]));
    let locator = Locator {
        changed_at: Time(1),
        holders: vec![(PEER_KEY, Some("mill.example:7420".into()))],
        settings: vec![Record { key: "settings/a/b".into(), stamp: Time(5), value: None }],
        bootstrap: "{}".into(),
    };
    let (segment_bytes, locator_bytes) = (include_bytes!("segment-0.5.0.bin"), include_bytes!("locator-0.5.0.bin"));
    let segment: Segment = key.open(&PEER_KEY.0, segment_bytes).unwrap();
    assert_eq!(format!("{segment:?}"), format!("{:?}", build_segment()));
    assert_eq!(key.seal(&PEER_KEY.0, &segment).as_slice(), segment_bytes);
    assert_eq!(key.open_locator(locator_bytes), Some(locator));
}
