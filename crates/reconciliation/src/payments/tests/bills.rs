//! What a payment run pays. The first peer has invoiced A for 100, B for 200 and C for 300.

use super::*;

const SUPPLIER: Side = Side::Follower;
const REFERENCE: &str = "SBK123456789000001";

/// Returns a statement that has all of A and C, and `open_of_b`.
fn build_statement(
    list: ItemList,
    posted_through: sinbrook_protocol::Date,
    credit: Amount,
    open_of_b: Amount,
) -> DocumentBody {
    let header = StatementHeader { list, posted_through, set_offs_through: 0, credit, next_payment_run: None };
    let rows = [("A", Amount(10_000)), ("B", open_of_b), ("C", Amount(30_000))];
    let rows = rows.map(|(invoice, open)| StatementRow { invoice: invoice.into(), open });
    Statement::build_documents("S", header, rows.into()).unwrap().remove(0).body
}

/// Runs a step of the supplier, of a lift, or of [`Mill::run_step`]. `queued` stays in the outbox.
fn run_bill_step(mill: &mut Mill, step: &str, queued: &mut Vec<Document>) {
    let (step, is_queued) = step.strip_prefix("queued ").map_or((step, false), |step| (step, true));
    let words = Vec::from_iter(step.split(' ').map(|word| word.replace("REF", REFERENCE)));
    let words = Vec::from_iter(words.iter().map(String::as_str));
    let amount = words.get(1).and_then(|word| word.parse().ok()).unwrap_or(Amount::ZERO);
    let invoices = Vec::from_iter(words.iter().skip(2).filter(|word| word.len() == 1).map(|word| word.to_string()));
    let reference = words.iter().find(|word| word.contains(REFERENCE)).map(|word| word.to_string());
    let (day, invoice) = (to_protocol_date(parse_day("14")), invoices.first().cloned());
    let build_pending = |origin| {
        let (invoices, text) = (invoices.clone(), reference.clone());
        let day = day.add_days(if origin == CreditOrigin::OwnDebit { 6 } else { 1 });
        DocumentBody::PendingCredit(PendingCredit { amount, day, invoices, origin, text })
    };
    let units = amount.0 / 100;
    let (issuer, body) = match words[0] {
        "reserve" => return mill.append_entry(0, SUPPLIER, build_reserve(1, units)).unwrap(),
        "unlock" => {
            let Operation::Reserve(reserve) = build_reserve(1, 1) else { unreachable!() };
            return mill.append_entry(0, OWN_SIDE, Operation::Unlock(reserve.lift_id)).unwrap();
        }
        "grant" => (OWN_SIDE, DocumentBody::Amend(vec![Setting::GrantedLimit(amount)])),
        "later-bill" => {
            (SUPPLIER, DocumentBody::Invoice { amount, issue_date: None, due_date: Some(day.add_days(30)) })
        }
        "commit" => return mill.append_entry(0, OWN_SIDE, build_settle(1, true)).unwrap(),
        "restore" => {
            let Operation::Reserve(reserve) = build_reserve(2, units) else { unreachable!() };
            let reserve = Reserve { direction: Direction::Restore, ..reserve };
            return mill.append_entry(0, OWN_SIDE, Operation::Reserve(reserve)).unwrap();
        }
        "announce" => (OWN_SIDE, DocumentBody::Hold { amount, reason: HoldReason::Payment, invoices }),
        "release" => (OWN_SIDE, DocumentBody::Release(ReleaseTarget::Hold)),
        "dispute" => (OWN_SIDE, DocumentBody::Hold { amount, reason: HoldReason::Dispute, invoices }),
        "debit" => (OWN_SIDE, build_pending(CreditOrigin::OwnDebit)),
        "excess" => {
            let DocumentBody::PendingCredit(credit) = build_pending(CreditOrigin::OwnDebit) else { unreachable!() };
            let text = Some(format!("{} {REFERENCE}", crate::payments::statement::EXCESS_CAUSE));
            (OWN_SIDE, DocumentBody::PendingCredit(PendingCredit { text, ..credit }))
        }
        "hold" => (SUPPLIER, DocumentBody::Hold { amount, reason: HoldReason::Receivable, invoices }),
        "pending" => (SUPPLIER, build_pending(CreditOrigin::BankCredit)),
        "pending-credit" => (SUPPLIER, build_pending(CreditOrigin::CreditNote)),
        "credit" => (SUPPLIER, DocumentBody::CreditNote { amount, invoice, issue_date: None }),
        "exclude" => {
            (SUPPLIER, DocumentBody::Exclude { invoice: invoice.unwrap(), exclusion: Some(Exclusion::Assigned) })
        }
        "confirm" => (SUPPLIER, DocumentBody::Transfer { amount, invoices, announcement: reference, value_date: None }),
        "book" => (SUPPLIER, DocumentBody::BankPayment { amount, invoices, announcement: reference, value_date: day }),
        "acknowledge" => {
            (SUPPLIER, DocumentBody::Acknowledgement { announcement: REFERENCE.into(), payment: words[1..].join(" ") })
        }
        "post" => {
            mill.firm.today = parse_day(words[1]);
            (SUPPLIER, DocumentBody::PostedThrough { day: to_protocol_date(mill.firm.today), first_day: None })
        }
        "bank" => (SUPPLIER, DocumentBody::Source { source: Source::Bank, posted_through: Some(day.add_days(-1)) }),
        "import" => {
            let (issue_date, is_listed, due_date, open, exclusion) = (day.add_days(-13), false, None, None, None);
            let body = DocumentBody::ImportedInvoice { amount, issue_date, due_date, is_listed, open, exclusion };
            return mill.issue_document(0, SUPPLIER, Document { number: words[2].into(), body }).unwrap();
        }
        "day" => return mill.firm.today = parse_day(words[1]),
        "upgrade" => return mill.rules = EntryRules::LATEST,
        "attest" => (SUPPLIER, DocumentBody::PostedThrough { day, first_day: None }),
        "books" => (SUPPLIER, DocumentBody::Source { source: Source::Books, posted_through: None }),
        "state-credit" => (SUPPLIER, build_statement(ItemList::Receivables, day, amount, Amount(20_000))),
        "state-21" => {
            mill.firm.today = parse_day("21");
            (SUPPLIER, build_statement(ItemList::Receivables, to_protocol_date(mill.firm.today), Amount::ZERO, amount))
        }
        "state-14" | "state-15" => {
            let day = parse_day(&words[0][6..]);
            (SUPPLIER, build_statement(ItemList::Receivables, to_protocol_date(day), Amount::ZERO, amount))
        }
        "credit-21" => (SUPPLIER, build_statement(ItemList::Receivables, day.add_days(7), amount, Amount(20_000))),
        "payables-credit" => (OWN_SIDE, build_statement(ItemList::Payables, day.add_days(7), amount, Amount(20_000))),
        "dated" | "early" => {
            let value_date = Some(day.add_days(if words[0] == "dated" { 1 } else { -1 }));
            (SUPPLIER, DocumentBody::Transfer { amount, invoices, announcement: None, value_date })
        }
        "return" => {
            let body = DocumentBody::Invoice { amount, issue_date: Some(day.add_days(-13)), due_date: None };
            return mill.issue_document(0, SUPPLIER, Document { number: "return 1".into(), body }).unwrap();
        }
        "payables" => {
            let day = to_protocol_date(words.get(2).map_or(mill.firm.today, |word| parse_day(word)));
            (OWN_SIDE, build_statement(ItemList::Payables, day, Amount::ZERO, amount))
        }
        _ => return mill.run_step(step).unwrap(),
    };
    let number = if ["announce", "release"].contains(&words[0]) { REFERENCE } else { step };
    let document = Document { number: number.into(), body };
    if is_queued { queued.push(document) } else { mill.issue_document(0, issuer, document).unwrap() }
}

fn run_bill_script(script: &str) -> (Mill, Vec<Document>) {
    let (rules, script) = match script.split_once(": ") {
        Some(("version 6", steps)) => (EntryRules::VERSION_4, steps),
        Some(("version 9", steps)) => (EntryRules::Version9, steps),
        _ => (EntryRules::LATEST, script),
    };
    let (mut mill, mut queued) = (Mill::with_rules(rules), Vec::new());
    for step in ["bill A 100", "bill B 200", "bill C 300"].into_iter().chain(script.split_terminator("; ")) {
        run_bill_step(&mut mill, step, &mut queued);
    }
    (mill, queued)
}

fn plan_bills(mill: &Mill, queued: &[Document], references: &[String]) -> BillPlan {
    let view = AccountView { queued_documents: queued.into(), ..mill.list_views().remove(0) };
    let (due_by, max_amount) = (parse_day("2"), Amount::MAX);
    let selection = BillSelection {
        due_by,
        references,
        released: &[],
        max_amount,
        bill_amounts: None,
        obstacle: None,
        is_finished: false,
    };
    view.read(mill, |account| account.plan_bills(&selection)).unwrap()
}

/// Returns each bill as its number, its set-offs after `-`, what it gets, and each cause with its amount.
fn describe_bills(bills: &[Bill]) -> String {
    let describe_bill = |bill: &Bill| {
        let set_off = if bill.set_off > Amount::ZERO { format!("-{}", bill.set_off.0 / 100) } else { String::new() };
        let causes = bill.left_out.iter().map(|part| format!(" {:?} {}", part.cause, part.amount.0 / 100));
        format!("{}{set_off} {}{}", bill.number, bill.amount.0 / 100, String::from_iter(causes))
    };
    Vec::from_iter(bills.iter().map(describe_bill)).join(", ")
}

/// Saves the announcements of the plan. They must hold exactly what it shows of each bill, and leave nothing to a repeat.
fn check_announcements(mill: &Mill, queued: &[Document], plan: BillPlan) {
    let references = Vec::from_iter((0..plan.announcements.len()).map(|index| format!("run {index}")));
    for (number, body) in references.iter().cloned().zip(plan.announcements) {
        mill.issue_document(0, OWN_SIDE, Document { number, body }).unwrap();
    }
    let saved = plan_bills(mill, queued, &references);
    let list_amounts = |bills: &[Bill]| {
        let paid_bills = bills.iter().filter(|bill| bill.amount > Amount::ZERO);
        Vec::from_iter(paid_bills.map(|bill| (bill.number.clone(), bill.amount)))
    };
    assert_eq!(list_amounts(&saved.bills), list_amounts(&plan.bills));
    assert_eq!([saved.announcements, plan_bills(mill, queued, &[]).announcements], [[], []]);
}

#[test]
#[rustfmt::skip]
fn pays_only_what_nothing_else_pays() {
    for (script, expected) in [
        ("", "A 100, B 200, C 300"),
        ("peer-set-off 150", "B-50 150, C 300"),
        ("reserve 150; commit", "A-100 0, B-50 150, C 300"),
        ("reserve 150", "A 0 OpenLift 100, B 150 OpenLift 50, C 300"),
        ("reserve 150; commit; restore 70", "A-80 0 OpenLift 20, B 150 OpenLift 50, C 300"),
        ("reserve 150; unlock", "A 100, B 200, C 300"),
        ("grant 0; later-bill 150; reserve 150; unlock", "A 100, B 200, C 300"),
        ("grant 20; later-bill 100; reserve 150; unlock", "A 70 StalledLift 30, B 200, C 300"),
        ("grant 0; reserve 150; unlock", "A 0 StalledLift 100, B 150 StalledLift 50, C 300"),
        ("credit 50 B; dispute 40 A", "A 60 Disputed 40, B 150, C 300"),
        ("hold 10 A; hold 20 B", "A 90 Disputed 10, B 180 Disputed 20, C 300"),
        ("queued dispute 200 B", "A 100, B 0 Disputed 200, C 300"),
        ("import 40 D", "D 0 Unconfirmed 40, A 100, B 200, C 300"),
        ("import 40 D; attest", "D 40, A 100, B 200, C 300"),
        ("exclude 0 B", "A 100, B 0 Excluded 200, C 300"),
        ("announce 130 A B", "A 0 Announced 100, B 170 Announced 30, C 300"),
        ("bank; announce 300 A B; release", "A 100, B 200, C 300"),
        ("debit 200 B", "A 100, B 0 PendingCredit 200, C 300"),
        ("queued debit 200 B; confirm 200 B", "A 100, C 300"),
        ("debit 250 B", "A 50 PendingCredit 50, B 0 PendingCredit 200, C 300"),
        ("pending 120", "A 0 PendingCredit 100, B 180 PendingCredit 20, C 300"),
        ("announce 100 A; pending 100 SVWZ+REF", "A 0 Announced 100, B 200, C 300"),
        ("announce 100 A; release; pending 100 REF", "A 0 PendingCredit 100, B 200, C 300"),
        ("books; state-credit 130", "A 0 Credit 100, B 170 Credit 30, C 300"),
        ("announce 300 A B; confirm 300 REF", "C 300"),
        ("announce 300 A B; confirm 1 REF", "A 0 ShortConfirmation 99, B 0 ShortConfirmation 200, C 300"),
        ("bank; announce 200 B; book 1 REF", "A 100, B 0 ShortConfirmation 199, C 300"),
        ("announce 50; confirm 1 REF", "A 50 ShortConfirmation 49, B 200, C 300"),
        ("announce 100 A; confirm 100 C REF", "A 0 ShortConfirmation 100, B 200, C 200"),
        ("announce 100 A; confirm 100; acknowledge confirm 100", "A 0 ShortConfirmation 100, B 100, C 300"),
        ("confirm 60 B; announce 60 B; acknowledge confirm 60 B", "A 100, B 80 ShortConfirmation 60, C 300"),
        ("announce 60 B; confirm 60 B; acknowledge confirm 60 B", "A 100, B 140, C 300"),
        ("confirm 400 A C; announce 100 B; confirm 100; acknowledge confirm 100", "B 100"),
        ("announce 150 B; confirm 130 REF; credit 20 B", "A 100, B 50, C 300"),
        ("announce 150 B; confirm 130 REF; credit 30 B", "A 100, B 20 ShortConfirmation 20, C 300"),
        ("announce 60 B; confirm 60 REF", "A 100, B 140, C 300"),
        ("payables 150; confirm 50 B", "A 100, B 100 NotPayable 50, C 300"),
        ("payables 150; confirm 50 B; post 21; payables 150 21", "A 100, B 150, C 300"),
        ("bank; payables 150; book 50 B", "A 100, B 150, C 300"),
        ("payables 200; debit 100 B; confirm 100 B; post 21", "A 100, B 100, C 300"),
        ("books; payables 200; debit 100 B; state-21 100", "A 100, B 100, C 300"),
        ("payables 150; announce 150 B; confirm 150 REF", "A 100, B 0 NotPayable 50, C 300"),
        ("payables 150; announce 150 B; release; confirm 50 B", "A 100, B 100 NotPayable 50, C 300"),
        ("payables 150; debit 100 B; confirm 100 B; post 21", "A 100, B 50 NotPayable 50, C 300"),
        ("payables 200; announce 450 C B; confirm 450 REF", "A 100, B 50"),
        ("announce 150 B; confirm 150 REF; post 21; payables 50", "A 100, B 50, C 300"),
        ("attest; announce 60 A; credit 40 A; post 21", "A 0 Announced 60, B 200, C 300"),
        ("attest; announce 40 A; credit 60 A; post 21", "A 0 Announced 40, B 200, C 300"),
        ("books; announce 100 B; pending-credit 100 B; state-21 100", "A 100, B 0 Announced 100, C 300"),
        ("books; announce 100 B; pending-credit 30 B; state-21 70", "A 100, B 0 Announced 70, C 300"),
        ("books; announce 100 B; pending-credit 30 B; state-21 70; day 22; payables 70", "A 100, B 70, C 300"),
        ("attest; credit 20 A; announce 50 A; confirm 50 REF", "A 30, B 200, C 300"),
    ] {
        let (mill, queued) = run_bill_script(script);
        let plan = plan_bills(&mill, &queued, &[]);
        assert_eq!(describe_bills(&plan.bills), expected, "{script}");
        assert_eq!(plan.needs_finalization, script.contains("commit"), "{script}");
        check_announcements(&mill, &queued, plan);
    }
}

#[test]
#[rustfmt::skip]
fn account_caps_a_run_whatever_its_money_names() {
    for (script, expected) in [
        // Bugs 10401 and 10805.
        ("announce 100 A; credit 100 A", "B 100 ExcessAnnouncement 100, C 300"),
        ("announce 200 B; credit 30 B", "A 70 ExcessAnnouncement 30, B 0 Announced 170, C 300"),
        ("announce 100 A; credit 100 A; later-bill 60", "B 160 ExcessAnnouncement 40, C 300"),
        ("announce 100 A; credit 100 A; release", "B 200, C 300"),
        ("books; announce 200 B; state-14 0.01", "A 0 ExcessAnnouncement 100, B 0 Announced 0, C 0 ExcessAnnouncement 300"),
        ("books; announce 200 B; state-14 0.01; later-bill 200", "A 100, B 0 Announced 0, C 300"),
        ("books; announce 200 B; pending 200 REF; state-15 0.01", "A 100, B 0 Announced 0, C 300"),
        ("books; dispute 150 B; state-21 100", "A 50 ExcessDispute 50, B 0 Disputed 100, C 300"),
        // Bug 10423.
        ("early 100 A; debit 100 A", "B 100 PendingCredit 100, C 300"),
        ("early 100 A; pending 100 A; later-bill 500", "B 100 PendingCredit 100, C 300"),
        ("early 150 B; debit 200 B", "A 0 PendingCredit 100, B 0 PendingCredit 50, C 250 PendingCredit 50"),
        ("debit 100 A; debit 100.00 A", "A 0 PendingCredit 100, B 100 PendingCredit 100, C 300"),
        ("debit 100 A; pending 100 A", "A 0 PendingCredit 100, B 200, C 300"),
        ("debit 100 A; debit 100.00 A; confirm 100 A", "B 100 PendingCredit 100, C 300"),
        ("announce 100 A; debit 100 A; confirm 100 REF", "B 200, C 300"),
        ("announce 100 A; debit 70 A; confirm 100 REF", "B 130 PendingCredit 70, C 300"),
        ("announce 100 A; pending 100 REF; confirm 100 REF", "B 200, C 300"),
        // Bug 10424, while the announcement is open.
        ("announce 200 B; debit 100 A REF", "A 0 PendingCredit 100, B 0 Announced 200, C 300"),
        ("announce 200 B; pending 100 A REF", "A 0 PendingCredit 100, B 0 Announced 200, C 300"),
        ("announce 200 B; debit 200 B REF", "A 0 PendingCredit 100, B 0 Announced 200, C 200 PendingCredit 100"),
        ("announce 200 B; debit 203 B REF", "A 97 PendingCredit 3, B 0 Announced 200, C 300"),
        // Bugs 12803 and 12804: the confirmation does not book a second debit, or an excess.
        ("announce 100 A; debit 100 A REF; confirm 100 REF", "B 100 PendingCredit 100, C 300"),
        ("announce 100 A; excess 100 A REF; confirm 100 REF", "B 100 PendingCredit 100, C 300"),
        ("announce 100 A; excess 100 A REF; confirm 200 REF", "B 100, C 300"),
        ("announce 100 A; excess 150 A REF", "A 0 Announced 100, B 50 PendingCredit 150, C 300"),
        // Bug 13913.
        ("announce 100 A; debit 98 A REF; confirm 98 REF; credit 2 A", "B 200, C 300"),
        // Bug 10809.
        ("debit 100; dated 100 A", "B 200, C 300"),
        ("debit 100; confirm 100 A", "B 100 PendingCredit 100, C 300"),
        ("debit 100; dated 90 A", "A 0 PendingCredit 10, B 110 PendingCredit 90, C 300"),
        // Bugs 10414, 10415 and 11414.
        ("books; announce 100 A; day 21; credit-21 100", "A 0 Announced 100, B 200, C 300"),
        ("books; announce 100 A; state-credit 100", "A 0 Announced 100, B 100 Credit 100, C 300"),
        ("credit 50 B; day 21; payables-credit 50", "A 100, B 150, C 300"),
        ("credit 100 A; day 21; payables-credit 130", "B 170 Credit 30, C 300"),
        ("day 21; payables-credit 50; confirm 100 A", "B 150 Credit 50, C 300"),
        ("books; state-credit 50; payables 150", "A 100, B 150 NotPayable 50, C 300"),
        // Bugs 10418 and 10806.
        ("confirm 100 A; return 100; day 21; payables 200", "return 1 100, B 200, C 300"),
        ("return 100; day 21; payables 200", "return 1 0 NotPayable 100, A 100, B 200, C 300"),
        ("bank; import 40 D", "D 0 Unreleased 40, A 100, B 200, C 300"),
    ] {
        let (mill, queued) = run_bill_script(script);
        let plan = plan_bills(&mill, &queued, &[]);
        assert_eq!(describe_bills(&plan.bills), expected, "{script}");
        check_announcements(&mill, &queued, plan);
    }
}

/// Bug 13918. The later payment of C reviews the debit.
#[test]
fn debit_stays_pending_until_payments_cover_all_of_it() {
    for (steps, expected) in [("dated 100 A", 0), ("dated 95 B", 100), ("dated 50 A; credit 50 A", 100)] {
        let (mut mill, mut queued) = run_bill_script(&format!("debit 100; {steps}"));
        mill.firm.today = mill.firm.today.saturating_add(jiff::Span::new().days(60));
        run_bill_step(&mut mill, "confirm 300 C", &mut queued);
        assert_eq!(mill.list_views()[0].state.get_account(SUPPLIER).pending_amount, Amount(100 * expected), "{steps}");
    }
}

/// Bug 12707.
#[test]
fn credit_in_the_books_refuses_no_announcement() {
    run_bill_script("books; state-credit 2000; announce 100 A");
}

/// Checks that set-offs may pay only A and C.
fn check_b_is_not_clearable(bug_number: u32, script: &str) {
    let (mill, _) = run_bill_script(script);
    let amount = mill.list_views()[0].state.get_clearable_amount(OWN_SIDE, mill.get_time());
    assert_eq!(amount, Amount(40_000), "bug {bug_number}");
}

#[test]
fn part_that_the_payables_show_as_paid_is_not_set_off_after_a_later_payment() {
    check_b_is_not_clearable(7652, "payables 150; announce 150 B; confirm 150 REF");
    check_b_is_not_clearable(7652, "payables 150; announce 150 B; confirm 150 REF; payables 149");
    check_b_is_not_clearable(7652, "payables 150; announce 150 B; confirm 150 B; acknowledge confirm 150 B");
    check_b_is_not_clearable(7652, "attest; payables 150; announce 150 B; confirm 150 B; post 21");
    check_b_is_not_clearable(7652, "payables 150; debit 150 B; confirm 150 B; post 21");
}

#[test]
fn payables_bound_an_invoice_after_any_decrease_that_they_may_lack() {
    check_b_is_not_clearable(7652, "payables 150; debit 150; confirm 150 B; post 21");
    check_b_is_not_clearable(7652, "payables 150; confirm 150 B");
    check_b_is_not_clearable(7652, "payables 150; credit 150 B");
    check_b_is_not_clearable(7652, "confirm 150 B; post 21; payables 150 14");
    check_b_is_not_clearable(7652, "version 9: payables 150; debit 150; confirm 150 B; upgrade; post 21");
    check_b_is_not_clearable(7652, "version 6: confirm 150 B; upgrade; payables 150 14");
    assert_eq!(get_paid_amount("books; payables 150; state-21 50"), Amount::ZERO);
    assert_eq!(get_paid_amount("version 9: payables 150; debit 150; confirm 150 B; post 21"), Amount::ZERO);
    assert_eq!(get_paid_amount("version 6: queued payables 150; announce 150 B; confirm 150 REF"), Amount::ZERO);
}

#[test]
fn announced_part_is_not_set_off_after_a_credit_note_for_the_rest() {
    check_b_is_not_clearable(7654, "attest; announce 120 B; credit 80 B; post 21");
    check_b_is_not_clearable(7654, "credit 80 B; debit 120 B; post 21");
    check_b_is_not_clearable(7654, "debit 120 B; post 21; credit 80 B");
}

/// Returns what a run pays of B after `script`.
fn get_paid_amount(script: &str) -> Amount {
    let (mill, queued) = run_bill_script(script);
    plan_bills(&mill, &queued, &[]).bills.iter().find(|bill| bill.number == "B").unwrap().amount
}

#[test]
fn statement_ends_an_announcement_only_together_with_the_payables() {
    for (announced_amount, open_amount) in [(120, 120), (80, 80), (120, 80), (100, 100)] {
        let script = format!("books; announce {announced_amount} B; state-21 {open_amount}");
        assert_eq!(get_paid_amount(&script), Amount::ZERO, "bug 7654: {script}");
    }
    assert_eq!(get_paid_amount("books; announce 120 B; state-21 80; payables 80 19"), Amount::ZERO);
    assert_eq!(get_paid_amount("books; announce 120 B; state-21 80; day 22; payables 80"), Amount(8_000));
    assert_eq!(get_paid_amount("books; announce 120 B; state-21 80; release"), Amount(8_000));
    assert_eq!(get_paid_amount("books; announce 100 B; state-21 100; day 22; payables 0.01"), Amount(1));
}

#[test]
fn entries_of_version_9_keep_their_meaning() {
    let (mill, _) = run_bill_script("version 9: payables 150; confirm 50 B");
    assert_eq!(mill.list_views()[0].state.get_clearable_amount(OWN_SIDE, mill.get_time()), Amount(55_000));
    assert_eq!(get_paid_amount("version 9: books; announce 120 B; state-21 80"), Amount(8_000));
    assert_eq!(get_paid_amount("version 9: books; announce 120 B; state-21 120"), Amount::ZERO);
}

#[test]
fn splits_more_bills_than_one_announcement_names() {
    let mut mill = Mill::new();
    (0..=MAX_NAMED_INVOICES).for_each(|index| mill.run_step(&format!("bill N{index} 1")).unwrap());
    let plan = plan_bills(&mill, &[], &[]);
    assert_eq!((plan.announcements.len(), plan.bills.iter().map(|bill| bill.amount).sum()), (2, Amount(10_100)));
    check_announcements(&mill, &[], plan);
}
