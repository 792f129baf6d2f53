//! When each side allows set-offs.

use super::*;

const HOUR: i64 = DAY / 24;

impl Log {
    fn change_setting(&mut self, side: Side, setting: Setting) -> Result<Applied, Rejection> {
        let number = self.replay.state.head.entry_count.to_string();
        self.issue_document(side, &number, DocumentBody::Amend(vec![setting]))
    }

    fn mature_at(&mut self, microseconds: i64) -> Result<Applied, Rejection> {
        self.now = Time(microseconds);
        self.append_entry(Side::Sequencer, Operation::Mature)
    }
}

#[test]
fn either_side_stops_lifts_and_bilateral_set_offs() {
    for side in Side::ALL {
        let mut log = Log::new();
        log.issue_invoice(SELLER, "A", 40).unwrap();
        log.change_setting(side, Setting::SetOffEnabled(false)).unwrap();
        log.change_setting(side.get_opposite(), Setting::SetOffEnabled(true)).unwrap();
        assert!(log.reserve_debt(1).is_err());
        log.issue_invoice(BUYER, "B", 10).unwrap();
        log.issue_document(BUYER, "T", build_hold(40, HoldReason::Payment, &["A"])).unwrap();
        log.issue_document(BUYER, "T", DocumentBody::Release(ReleaseTarget::Hold)).unwrap();
        log.change_setting(side, Setting::SetOffEnabled(true)).unwrap();
        assert_eq!(log.get_amounts(), [30, 0, 30]);
        assert!(log.issue_document(BUYER, "U", build_hold(31, HoldReason::Payment, &["A"])).is_err());
    }
}

#[test]
fn invoice_matures_at_midnight_of_its_due_date() {
    let mut log = Log::new();
    let invoice = DocumentBody::Invoice { amount: Amount(40), issue_date: None, due_date: Some(Date(31)) };
    log.issue_document(SELLER, "due later", invoice).unwrap();
    log.change_setting(BUYER, Setting::AfterDueDate(true)).unwrap();
    log.issue_invoice(SELLER, "without a date", 10).unwrap();
    assert_eq!(log.get_amounts(), [50, 0, 10]);
    assert!(log.mature_at(31 * DAY - 1).is_err());
    log.mature_at(31 * DAY).unwrap();
    assert_eq!((log.get_amounts(), log.replay.state.get_next_maturity()), ([50, 0, 50], None));
}

#[test]
fn longer_delay_applies_and_leaves_time_for_a_credit_note() {
    let mut log = Log::new();
    log.change_setting(SELLER, Setting::DelayHours(2)).unwrap();
    log.change_setting(BUYER, Setting::DelayHours(1)).unwrap();
    log.issue_invoice(SELLER, "mistyped", 90).unwrap();
    log.issue_document(SELLER, "C", build_credit_note(81, Some("mistyped"))).unwrap();
    assert!(log.mature_at(HOUR).is_err());
    log.issue_invoice(SELLER, "later", 20).unwrap();
    log.mature_at(2 * HOUR).unwrap();
    assert_eq!((log.get_amounts(), log.replay.state.get_next_maturity()), ([29, 0, 9], Some(Time(3 * HOUR))));
    log.change_setting(SELLER, Setting::DelayHours(0)).unwrap();
    assert_eq!(log.get_amounts(), [29, 0, 29]);
}

#[test]
fn timing_changes_are_limited_per_day() {
    let mut log = Log::new();
    (1..=20).for_each(|hours| _ = log.change_setting(BUYER, Setting::DelayHours(hours)).unwrap());
    assert!(log.change_setting(BUYER, Setting::DelayHours(21)).is_err());
    log.change_setting(BUYER, Setting::SetOffEnabled(false)).unwrap();
    log.now = Time(DAY);
    log.change_setting(BUYER, Setting::DelayHours(21)).unwrap();
}
