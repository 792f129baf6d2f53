//! Payment runs on real nodes. `sinbrook_reconciliation::payments` has the scenarios of single bills.

use std::collections::BTreeMap;
use std::fs;
use std::io::read_to_string;

use rustix::process::Signal;
use serde_json::{Value, json};
use sinbrook_client::{Client, ClientError};
use sinbrook_protocol::{Amount, TrustlineId};
use sinbrook_service::payment_runs::{PaymentRun, RunResult, RunState, RunSummary};

use crate::answers::{list_field, stop_peer};
use crate::data_directory::{read_files, reset_directory};
use crate::disk_faults::DiskFaults;
use crate::recovery::{has_attention_item, store_record, take_ledger};
use crate::rollbacks::wait_until_recovered;
use crate::support::{TestNode, format_day, get_error, open_trustline, wait_for_agreement, wait_until};

const IBAN: &str = "DE89370400440532013000";
const OTHER_IBAN: &str = "GB82WEST12345698765432";

fn get_path(node: &TestNode, name: &str) -> String {
    node.data_directory.with_file_name(name).to_str().unwrap().into()
}

/// Opens a trustline on which `payer` has approved the account of `supplier`.
fn add_supplier(payer: &TestNode, supplier: &TestNode) -> TrustlineId {
    supplier.run_json(&["bank-details", "--iban", IBAN, "--holder", &format!("{} & Söhne", supplier.config.name)]);
    let id = open_trustline(payer, supplier);
    wait_until("the details have arrived", || list_field(payer, "/v1/supplier-accounts", "state")[0] == "new");
    payer.run_json(&["approve-account", &supplier.config.name, "--yes"]);
    id
}

/// Returns a bakery that owes a mill 100 for M-1 and 50 for M-2, which are due, and 7 for M-3, which is not.
fn launch_firms(mut bakery: TestNode) -> (TestNode, TestNode, TrustlineId) {
    bakery.save_config_and_start();
    add_bills(bakery, TestNode::launch("Mill"))
}

fn add_bills(bakery: TestNode, mill: TestNode) -> (TestNode, TestNode, TrustlineId) {
    bakery.run_json(&["bank-details", "--iban", OTHER_IBAN, "--holder", "J. Smith"]);
    let id = add_supplier(&bakery, &mill);
    for (number, amount, offset_days) in [("M-1", "100", -31), ("M-2", "50", 0), ("M-3", "7", 1)] {
        mill.run_json(&["invoice", "Bakery", number, amount, "--due-date", &format_day(offset_days)]);
    }
    wait_until("the mill has the bakery's details", || list_field(&mill, "/v1/supplier-accounts", "state")[0] == "new");
    wait_for_agreement(&bakery, &mill, id);
    (bakery, mill, id)
}

fn build_request() -> Value {
    json!({"due_by": format_day(0)})
}

fn post_run(payer: &TestNode) -> Result<RunResult, ClientError> {
    payer.client.post("/v1/payment-runs", &build_request())
}

/// Returns the total of the file, and the causes of what is left out.
fn describe_result(result: &RunResult) -> String {
    let parts = result.suppliers.iter().flat_map(|supplier| &supplier.bills).flat_map(|bill| &bill.left_out);
    let mut causes = Vec::from_iter(parts.map(|part| format!(" {:?}", part.cause)));
    causes.dedup();
    format!("{}{}", result.run.as_ref().map_or(Amount::ZERO, |run| run.total), causes.concat())
}

fn make_run(payer: &TestNode) -> String {
    describe_result(&post_run(payer).unwrap())
}

fn read_file(payer: &TestNode, run_id: &str) -> Result<String, ClientError> {
    Ok(read_to_string(payer.client.get_stream(&format!("/v1/payment-runs/{run_id}/file"), &[])?).unwrap())
}

fn list_ready_runs(payer: &TestNode) -> Vec<PaymentRun> {
    let runs = payer.client.list_all::<RunSummary>("/v1/payment-runs", &[]).unwrap().into_iter();
    let read_run = |run: RunSummary| payer.client.get(&format!("/v1/payment-runs/{}", run.id), &[]).unwrap();
    runs.filter(|run| run.state == RunState::Ready).map(read_run).collect()
}

/// Checks that the open announcements are exactly the transfers of the files, and returns what they pay of each invoice.
fn check_files(payer: &TestNode) -> BTreeMap<String, Amount> {
    wait_until("the outbox is empty", || payer.get_status().pending_count == 0);
    let (mut expected, mut paid_amounts) = (BTreeMap::new(), BTreeMap::new());
    for payment in list_ready_runs(payer).into_iter().flat_map(|run| run.payments) {
        assert_eq!(expected.insert(payment.transfer.reference, json!(payment.transfer.amount)), None);
        payment
            .transfer
            .invoices
            .into_iter()
            .for_each(|item| *paid_amounts.entry(item.number).or_default() += item.amount);
    }
    let holds = payer.client.list_all::<Value>("/v1/holds", &[]).unwrap().into_iter();
    assert_eq!(
        BTreeMap::from_iter(holds.map(|hold| (hold["number"].as_str().unwrap().into(), hold["amount"].clone()))),
        expected
    );
    paid_amounts
}

#[test]
fn both_banks_statements_recognize_the_transfers_of_a_file() {
    let (bakery, mill, id) = &launch_firms(TestNode::create("Bakery"));
    mill.run_json(&["source", "bank", "--from", &format_day(0)]);
    mill.run_json(&["credit-note", "Bakery", "N-1", "20", "--invoice", "M-1"]);
    wait_for_agreement(bakery, mill, *id);
    let ageing = bakery.run_json(&["ageing"]);
    assert_eq!(
        ["not_due", "days_31_to_60", "total"].map(|name| &ageing["payable"][name]),
        ["57.00", "80.00", "137.00"]
    );
    assert_eq!(mill.run_json(&["ageing"])["receivable"], ageing["payable"]);
    let (today, path) = (&format_day(0), &get_path(bakery, "run.csv"));
    assert_eq!(bakery.run_json(&["payment-run", "--due-by", today, "--dry-run"])["total"], "130.00");
    assert!(bakery.run_failing(&["payment-run", "--due-by", today]).contains("--yes"));
    assert!(bakery.run_failing(&["payment-run", "--due-by", today, "--yes", "--output", "a.txt"]).contains(".xml"));
    assert_eq!(check_files(bakery), BTreeMap::new());

    let arguments = ["payment-run", "--due-by", today, "--yes", "--output", path];
    let run_id = bakery.run_json(&arguments)["run"]["id"].as_str().unwrap().to_owned();
    let (reference, content) = (format!("{run_id}00001"), fs::read_to_string(path).unwrap());
    let expected_row = format!("{today},Mill & Söhne,{IBAN},,,,,,130.00,EUR,{reference},\"{reference} M-1, M-2\",");
    assert_eq!(Vec::from_iter(content.lines().skip(1)), [expected_row]);
    assert!(bakery.run_failing(&arguments).contains("exists"));
    assert_eq!(make_run(bakery), "0.00 Announced");

    // Each bank shows the holder of the other account, which is not the name of the firm.
    let write_statement = |node: &TestNode, direction: &str, party: &str| {
        let entry = format!(
            "<Amt Ccy=\"EUR\">130.00</Amt><CdtDbtInd>{direction}</CdtDbtInd><Sts><Cd>BOOK</Cd></Sts>\
             <BookgDt><Dt>{today}</Dt></BookgDt><NtryDtls><TxDtls><Refs><EndToEndId>{reference}</EndToEndId></Refs>\
             <RltdPties>{party}</RltdPties><RmtInf><Ustrd>{reference} M-1, M-2</Ustrd></RmtInf></TxDtls></NtryDtls>"
        );
        let path = get_path(node, "statement.xml");
        let start = "<Document xmlns=\"urn:iso:std:iso:20022:tech:xsd:camt.053.001.08\"><BkToCstmrStmt><Stmt><Ntry>";
        fs::write(&path, format!("{start}{entry}</Ntry></Stmt></BkToCstmrStmt></Document>")).unwrap();
        path
    };
    let debit_path = write_statement(bakery, "DBIT", "<Cdtr><Pty><Nm>M. Holding</Nm></Pty></Cdtr>");
    let check_debit = || {
        let report = bakery.run_json(&["bank-statement", &debit_path]);
        assert_eq!(
            (&report["items"], &report["skipped"][0]["reason"]),
            (&json!([]), &json!("this firm has announced it"))
        );
    };
    check_debit();
    let credit_path = write_statement(mill, "CRDT", "<Dbtr><Pty><Nm>J. Smith</Nm></Pty></Dbtr>");
    for options in [&[][..], &["--posted-through", today]] {
        mill.run_json(&[&["bank-statement", &credit_path], options].concat());
        wait_for_agreement(bakery, mill, *id);
        assert_eq!(bakery.run_json(&["run-payments", &run_id])["payments"][0]["state"], "received");
        assert!(bakery.run_failing(&["cancel-payment", &run_id, "--yes"]).contains("has received"));
        assert_eq!(bakery.run_json(&["payment-run", "--due-by", &format_day(1), "--dry-run"])["total"], "7.00");
    }
    check_debit();
    let view = mill.get_trustline(*id).unwrap();
    assert_eq!((view.balance, view.peer.held), (Amount(700), Amount::ZERO));
    bakery.run_json(&["payment-file", &run_id, "--output", path]);
    assert_eq!(fs::read_to_string(path).unwrap(), content);
}

#[test]
fn pays_only_to_the_account_that_an_owner_has_approved() {
    let (bakery, mill, _) = &launch_firms(TestNode::create("Bakery"));
    assert!(mill.run_failing(&["bank-details", "--iban", "DE89370400440532013001"]).contains("checksum"));
    let change_account = |iban| {
        mill.run_json(&["bank-details", "--iban", iban]);
        wait_until("the change is reported", || has_attention_item(bakery, "changed_bank_details"));
        assert_eq!(make_run(bakery), "0.00 UnapprovedBankDetails");
    };
    change_account(OTHER_IBAN);
    assert!(bakery.run_failing(&["approve-account", "--all-new", "--yes"]).contains("no such supplier"));
    bakery.run_json(&["approve-account", "Mill", "--iban", IBAN, "--yes"]);
    assert!(!has_attention_item(bakery, "changed_bank_details"));
    let run_id = post_run(bakery).unwrap().run.unwrap().id;
    let content = read_file(bakery, &run_id).unwrap();
    assert!(content.contains(&format!("<CdtrAcct><Id><IBAN>{IBAN}<")), "{content}");

    bakery.run_json(&["cancel-payment", &run_id, "--yes"]);
    assert_eq!(get_error(read_file(bakery, &run_id)), (409, "hold_ended".into()));
    change_account("NL91ABNA0417164300");
    bakery.run_json(&["approve-account", "Mill", "--yes"]);
    assert_eq!(make_run(bakery), "150.00");
    assert_eq!(
        list_ready_runs(bakery)[0].payments[0].transfer.bank_details.iban.as_deref(),
        Some("NL91ABNA0417164300")
    );
}

#[test]
fn leaves_out_a_silent_supplier_and_cancels_one_payment() {
    let (bakery, mill, id) = &mut launch_firms(TestNode::create("Bakery"));
    let farm = TestNode::launch("Farm");
    farm.post_invoice(add_supplier(bakery, &farm), "F-1", "9").unwrap();
    wait_until("the bakery has the invoice", || bakery.get_status().totals.payable == Amount(16_600));
    mill.send_signal(Signal::STOP);
    let first = describe_result(&post_run(bakery).unwrap());
    assert!(["9.00 NotAnnounced", "9.00 Offline"].contains(&&*first), "{first}");
    mill.send_signal(Signal::CONT);
    assert_eq!(check_files(bakery), [("F-1".into(), Amount(900))].into());

    wait_for_agreement(bakery, mill, *id);
    let run_id = list_ready_runs(bakery).remove(0).summary.id;
    bakery.run_json(&["cancel-payment", &run_id, "--yes"]);
    assert_eq!(make_run(bakery), "159.00");
    let run = list_ready_runs(bakery).remove(0);
    let reference =
        &run.payments.iter().find(|item| item.transfer.peer.peer_name == "Mill").unwrap().transfer.reference;
    drop(farm);
    stop_peer(bakery, mill);
    assert_eq!(bakery.run_json(&["cancel-payment", &run.summary.id, reference, "--yes"])["state"], "partly_cancelled");
    assert_eq!(make_run(bakery), "0.00 Announced");
    mill.start();
    wait_for_agreement(bakery, mill, *id);
    assert_eq!(make_run(bakery), "150.00 Announced");
}

#[test]
fn kill_at_any_write_and_a_repeat_put_each_bill_into_one_file() {
    let mut bakery = TestNode::create("Bakery");
    let faults = DiskFaults::install(&mut bakery);
    let (bakery, mill, id) = &mut launch_firms(bakery);
    let mut kill_count = 0;
    // Each transaction has at least three writes and syncs.
    for index in (0..).step_by(3) {
        let (result, is_killed) = faults.inject_fault("kill", index, "ledger.sqlite", || post_run(bakery));
        assert!(is_killed || result.is_ok());
        // The restart also resets the count of calls.
        bakery.stop(Signal::KILL);
        bakery.start();
        wait_for_agreement(bakery, mill, *id);
        post_run(bakery).unwrap();
        assert_eq!(
            check_files(bakery),
            [("M-1".into(), Amount(10_000)), ("M-2".into(), Amount(5_000))].into(),
            "{index}"
        );
        bakery.run_json(&["cancel-payment", &list_ready_runs(bakery)[0].summary.id, "--yes"]);
        if !is_killed {
            break;
        }
        kill_count += 1;
    }
    assert!(kill_count >= 5, "only {kill_count} kills were injected");
}

#[test]
fn lost_or_old_disk_pays_no_bill_again() {
    let (bakery, mill, id) = &mut launch_firms(TestNode::create("Bakery"));
    bakery.stop(Signal::TERM);
    let old_files = read_files(bakery);
    bakery.start();
    wait_for_agreement(bakery, mill, *id);
    store_record(bakery);
    let run_id = post_run(bakery).unwrap().run.unwrap().id;
    let content = read_file(bakery, &run_id).unwrap();
    store_record(bakery);
    for is_empty in [false, true] {
        bakery.stop(Signal::KILL);
        reset_directory(bakery, &old_files);
        is_empty.then(|| take_ledger(bakery));
        bakery.start();
        assert!(post_run(bakery).ok().is_none_or(|result| result.run.is_none()));
        wait_until_recovered(bakery);
        wait_for_agreement(bakery, mill, *id);
        assert_eq!((make_run(bakery), read_file(bakery, &run_id).unwrap()), ("0.00 Announced".into(), content.clone()));
    }
}

/// Stops `supplier`, and kills `payer` while its run of `request` waits for that announcement, once `has_started`.
fn interrupt_run(payer: &mut TestNode, supplier: &TestNode, request: &Value, has_started: impl Fn(&TestNode) -> bool) {
    supplier.send_signal(Signal::STOP);
    std::thread::scope(|scope| {
        scope.spawn(|| payer.client.post::<Value>("/v1/payment-runs", request).ok());
        wait_until("the run has started", || has_started(payer));
        payer.send_signal(Signal::KILL);
    });
    payer.wait_for_exit();
}

fn has_queued_announcement(payer: &TestNode) -> bool {
    list_field(payer, "/v1/outbox", "kind")[0] == "announcement"
}

fn wait_for_holders(node: &TestNode, holder_count: usize) {
    wait_until("the holders have the record", || {
        let status: Value = node.client.post("/v1/recovery/store", &()).unwrap();
        status["holders"].as_array().unwrap().iter().filter(|holder| holder["current"] == true).count() == holder_count
    });
}

/// The disk of an interrupted run is also an old disk of a finished one, so no later run may pay its bills.
#[test]
fn finishes_an_interrupted_run_once_its_suppliers_have_answered() {
    for holder_count in [0, 2] {
        let mut bakery = TestNode::create("Bakery");
        bakery.config.recovery_holder_count = Some(holder_count);
        let (bakery, mill, id) = &mut launch_firms(bakery);
        let mut farm = TestNode::launch("Farm");
        let farm_id = add_supplier(bakery, &farm);
        farm.post_invoice(farm_id, "F-1", "9").unwrap();
        wait_for_agreement(bakery, &farm, farm_id);
        wait_for_holders(bakery, holder_count);
        interrupt_run(bakery, &farm, &build_request(), |_| mill.get_trustline(*id).unwrap().peer.held > Amount::ZERO);
        farm.stop(Signal::KILL);
        bakery.start();
        wait_for_agreement(bakery, mill, *id);
        let run_id = list_field(bakery, "/v1/payment-runs", "id")[0].as_str().unwrap().to_owned();
        assert!(post_run(bakery).unwrap().run.is_none(), "{holder_count} holders");
        assert_eq!(get_error(read_file(bakery, &run_id)), (409, "conflict".into()));
        farm.start();
        wait_for_agreement(bakery, &farm, farm_id);
        wait_for_holders(bakery, holder_count);
        assert!(post_run(bakery).unwrap().run.is_none_or(|run| run.total == Amount(900)));
        assert!(read_file(bakery, &run_id).unwrap().contains("M-1, M-2"));
        let expected = [("F-1", 900), ("M-1", 10_000), ("M-2", 5_000)];
        assert_eq!(check_files(bakery), expected.map(|(number, cents)| (number.into(), Amount(cents))).into());
    }
}

#[test]
fn run_on_a_lost_ledger_reports_the_restore_instead_of_missing_bank_details() {
    let (bakery, mill, _) = &mut launch_firms(TestNode::create("Bakery"));
    mill.stop(Signal::KILL);
    bakery.stop(Signal::KILL);
    take_ledger(bakery);
    bakery.start();
    assert_eq!(get_error(post_run(bakery).map(drop)), (503, "catching_up".into()));
}

#[test]
fn refuses_an_execution_date_after_which_the_money_arrives_too_late() {
    let (bakery, ..) = &launch_firms(TestNode::create("Bakery"));
    let request = json!({"due_by": format_day(0), "execution_date": format_day(5)});
    assert_eq!(get_error(bakery.client.post::<Value>("/v1/payment-runs", &request)), (422, "invalid".into()));
}

#[test]
fn old_disk_does_not_resume_a_run_whose_file_it_has_lost() {
    let mut bakery = TestNode::create("Bakery");
    bakery.config.recovery_holder_count = Some(1);
    bakery.save_config_and_start();
    let holder = TestNode::launch("Farm");
    open_trustline(&bakery, &holder);
    wait_for_holders(&bakery, 1);
    bakery.stop(Signal::TERM);
    let (bakery, mill, id) = &mut launch_firms(bakery);
    interrupt_run(bakery, mill, &build_request(), has_queued_announcement);
    let old_files = read_files(bakery);
    mill.send_signal(Signal::CONT);
    bakery.start();
    wait_for_agreement(bakery, mill, *id);
    wait_for_holders(bakery, 1);
    wait_until("the announcement is saved", || bakery.get_status().pending_count == 0);
    assert_eq!(make_run(bakery), "0.00 Announced");
    let run_id = list_ready_runs(bakery).remove(0).summary.id;
    mill.run_json(&["invoice", "Bakery", "M-4", "1", "--due-date", &format_day(1)]);
    wait_for_agreement(bakery, mill, *id);

    drop(holder);
    bakery.stop(Signal::KILL);
    reset_directory(bakery, &old_files);
    bakery.start();
    wait_until("the rollback is detected", || has_attention_item(bakery, "restored"));
    assert_eq!(get_error(post_run(bakery).map(drop)), (503, "catching_up".into()));
    bakery.run_json(&["clearing", "on"]);
    wait_for_agreement(bakery, mill, *id);
    // The supplier replaces the holder and is current, so only the restore shows that a file may be lost.
    bakery.run_json(&["write-off", "Farm"]);
    wait_for_holders(bakery, 1);
    assert_eq!(make_run(bakery), "0.00 Announced");
    assert_eq!(get_error(read_file(bakery, &run_id)), (409, "conflict".into()));
    bakery.run_json(&["cancel-payment", &run_id, "--yes"]);
    assert_eq!(make_run(bakery), "150.00");
}

/// The copy has the announcement, the holder misses the file, and no log grows, so nothing shows the rollback.
#[test]
fn undetected_rollback_to_the_middle_of_a_run_pays_no_bill_again() {
    let mut pairs = std::iter::repeat_with(|| ["Bakery", "Mill"].map(TestNode::create));
    let [mut bakery, mut mill] =
        pairs.find(|[sequencer, follower]| sequencer.public_key < follower.public_key).unwrap();
    bakery.config.recovery_holder_count = Some(1);
    bakery.save_config_and_start();
    let mut holder = TestNode::launch("Farm");
    open_trustline(&bakery, &holder);
    wait_for_holders(&bakery, 1);
    mill.start();
    let (bakery, mill, id) = &mut add_bills(bakery, mill);
    mill.send_signal(Signal::STOP);
    let (old_files, run_id) = std::thread::scope(|scope| {
        let run = scope.spawn(|| post_run(bakery).unwrap().run.unwrap());
        wait_until("the announcement is stored", || has_queued_announcement(bakery));
        bakery.send_signal(Signal::STOP);
        let old_files = read_files(bakery);
        holder.stop(Signal::KILL);
        [&*mill, bakery].iter().for_each(|node| node.send_signal(Signal::CONT));
        (old_files, run.join().unwrap().id)
    });
    let content = read_file(bakery, &run_id).unwrap();

    bakery.stop(Signal::KILL);
    reset_directory(bakery, &old_files);
    holder.start();
    bakery.start();
    wait_for_agreement(bakery, mill, *id);
    wait_for_holders(bakery, 1);
    assert_eq!(make_run(bakery), "0.00 Announced", "bug 7655");
    assert_eq!(read_file(bakery, &run_id).unwrap(), content);
}

#[test]
fn concurrent_runs_among_lifts_pay_exactly_what_is_not_set_off() {
    let (bakery, mill, mill_id) = &launch_firms(TestNode::create("Bakery"));
    let cafe = &TestNode::launch("Cafe");
    let [cafe_id, third_id] = [bakery, mill].map(|node| open_trustline(node, cafe));
    let get_set_off = || {
        let view = mill.get_trustline(*mill_id).unwrap();
        (view.cleared + view.provisional, view.provisional)
    };
    for round in 0..12 {
        let old_set_off = get_set_off().0;
        for (creditor, id, amount) in [(mill, *mill_id, "30"), (bakery, cafe_id, "11"), (cafe, third_id, "11")] {
            creditor.post_invoice(id, &format!("R-{round}"), amount).unwrap();
        }
        if round % 3 == 0 {
            wait_until("a lift has committed", || get_set_off().0 > old_set_off);
        }
        std::thread::scope(|scope| [(); 2].map(|()| drop(scope.spawn(|| post_run(bakery).unwrap()))));
    }
    bakery.run_json(&["clearing", "off"]);
    wait_until("the lifts have finished", || bakery.get_status().reservation_count == 0);
    wait_for_agreement(bakery, mill, *mill_id);
    bakery.client.post::<Value>("/v1/payment-runs", &json!({"due_by": format_day(1)})).unwrap();
    let paid_amounts = check_files(bakery);
    let invoices = bakery.client.list_all::<Value>("/v1/invoices", &[("direction", "payable")]).unwrap();
    for invoice in &invoices {
        let paid_amount = paid_amounts.get(invoice["number"].as_str().unwrap()).copied().unwrap_or_default();
        assert_eq!(
            (&invoice["remainder"], &invoice["provisional"]),
            (&json!(paid_amount), &json!("0.00")),
            "{invoice}"
        );
    }
    wait_for_agreement(bakery, mill, *mill_id);
    assert_eq!(get_set_off(), (Amount(51_700) - paid_amounts.into_values().sum(), Amount::ZERO));
}

/// Kills the bakery during `request`, once the mill has its announcement and a farm has not. Returns that stopped farm.
fn interrupt_run_of_two_suppliers(
    bakery: &mut TestNode,
    mill: &TestNode,
    id: TrustlineId,
    request: &Value,
) -> TestNode {
    let mut farm = TestNode::launch("Farm");
    let farm_id = add_supplier(bakery, &farm);
    farm.post_invoice(farm_id, "F-1", "9").unwrap();
    wait_for_agreement(bakery, &farm, farm_id);
    interrupt_run(bakery, &farm, request, |_| mill.get_trustline(id).unwrap().peer.held > Amount::ZERO);
    farm.stop(Signal::KILL);
    bakery.start();
    wait_for_agreement(bakery, mill, id);
    farm
}

fn restart_supplier(payer: &TestNode, supplier: &mut TestNode) {
    supplier.start();
    let id = serde_json::from_value(list_field(supplier, "/v1/trustlines", "id")[0].clone()).unwrap();
    wait_for_agreement(payer, supplier, id);
}

#[test]
fn repeated_request_id_starts_no_second_run_beside_an_interrupted_one() {
    let (bakery, mill, id) = &mut launch_firms(TestNode::create("Bakery"));
    let request = json!({"due_by": format_day(0), "request_id": "friday"});
    let mut farm = interrupt_run_of_two_suppliers(bakery, mill, *id, &request);
    mill.run_json(&["invoice", "Bakery", "M-4", "1", "--due-date", &format_day(0)]);
    wait_for_agreement(bakery, mill, *id);
    assert_eq!(get_error(bakery.client.post::<Value>("/v1/payment-runs", &request)), (409, "conflict".into()));
    restart_supplier(bakery, &mut farm);
    let run = bakery.client.post::<RunResult>("/v1/payment-runs", &request).unwrap().run.unwrap();
    assert_eq!(Vec::from_iter(list_ready_runs(bakery).into_iter().map(|run| run.summary.id)), [run.id]);
}

#[test]
fn read_only_preview_finishes_no_interrupted_run() {
    let (bakery, mill, id) = &mut launch_firms(TestNode::create("Bakery"));
    let mut farm = interrupt_run_of_two_suppliers(bakery, mill, *id, &build_request());
    restart_supplier(bakery, &mut farm);
    wait_until("the outbox is empty", || bakery.get_status().pending_count == 0);
    let reader = Client::new(&bakery.config.get_api_url(), &bakery.config.read_only_api_token);
    for (client, expected_count) in [(&reader, 0), (&bakery.client, 1)] {
        client.get::<Value>("/v1/due-bills", &[("due_by", &format_day(0))]).unwrap();
        assert_eq!(list_ready_runs(bakery).len(), expected_count);
    }
}

#[test]
fn interrupted_run_gets_no_file_for_a_bill_that_is_paid_or_excluded_since() {
    for is_paid in [true, false] {
        let (bakery, mill, id) = &mut launch_firms(TestNode::create("Bakery"));
        let mut farm = interrupt_run_of_two_suppliers(bakery, mill, *id, &build_request());
        let run_id = list_field(bakery, "/v1/payment-runs", "id")[0].as_str().unwrap().to_owned();
        if is_paid {
            let (path, today) = (get_path(bakery, "statement.csv"), format_day(0));
            fs::write(&path, format!("booking_date,reference,amount,counterparty\n{today},M-1,-100.00,Mill\n"))
                .unwrap();
            bakery.run_json(&["bank-statement", &path]);
        } else {
            mill.run_json(&["exclude", "Bakery", "M-1"]);
        }
        wait_for_agreement(bakery, mill, *id);
        restart_supplier(bakery, &mut farm);
        post_run(bakery).unwrap();
        assert_eq!(get_error(read_file(bakery, &run_id)), (409, "conflict".into()), "is_paid is {is_paid}");
        bakery.run_json(&["cancel-payment", &run_id, "--yes"]);
        wait_for_agreement(bakery, mill, *id);
        post_run(bakery).unwrap();
        let paid_amounts = check_files(bakery);
        assert_eq!((paid_amounts.get("M-1"), paid_amounts["M-2"]), (None, Amount(5_000)));
    }
}

fn read_account(payer: &TestNode) -> Value {
    payer.client.list_all::<Value>("/v1/supplier-accounts", &[]).unwrap().remove(0)
}

fn state_account(payer: &TestNode, supplier: &TestNode, iban: &str) {
    let old_revision = read_account(payer)["revision"].clone();
    supplier.run_json(&["bank-details", "--iban", iban]);
    wait_until("the details have arrived", || read_account(payer)["revision"] != old_revision);
}

#[test]
fn owner_rejects_only_the_statement_that_it_has_seen() {
    let (bakery, mill, id) = &launch_firms(TestNode::create("Bakery"));
    state_account(bakery, mill, OTHER_IBAN);
    let seen = read_account(bakery);
    state_account(bakery, mill, "NL91ABNA0417164300");
    let path = format!("/v1/trustlines/{id}/bank-details?revision={}", seen["revision"]);
    assert_eq!(get_error(bakery.client.put::<Value>(&path, &seen["stated"])), (409, "conflict".into()), "bug 11308");
    bakery.run_json(&["approve-account", "Mill", "--iban", IBAN, "--yes"]);
    assert_eq!(read_account(bakery)["state"], "approved");
    [OTHER_IBAN, "NL91ABNA0417164300"].into_iter().for_each(|iban| state_account(bakery, mill, iban));
    assert_eq!(make_run(bakery), "0.00 UnapprovedBankDetails", "bug 10410");
}

#[test]
fn pays_only_the_bills_and_the_account_of_its_preview() {
    let (bakery, mill, id) = &launch_firms(TestNode::create("Bakery"));
    let details = read_account(bakery)["approved"].clone();
    let supplier =
        json!({"trustline_id": id, "max_amount": "150", "bills": {"M-1": "100", "M-2": "50"}, "bank_details": details});
    let request = json!({"due_by": format_day(0), "suppliers": [supplier]});
    let make_selected_run = || describe_result(&bakery.client.post("/v1/payment-runs", &request).unwrap());
    mill.run_json(&["invoice", "Bakery", "M-0", "500", "--due-date", &format_day(-40)]);
    wait_for_agreement(bakery, mill, *id);
    bakery.run_json(&["approve-account", "Mill", "--iban", OTHER_IBAN, "--yes"]);
    assert_eq!(make_selected_run(), "0.00 OtherBankDetails");
    bakery.run_json(&["approve-account", "Mill", "--yes"]);
    assert_eq!(make_selected_run(), "150.00 NotSelected");
    assert_eq!(Vec::from_iter(check_files(bakery).into_keys()), ["M-1", "M-2"], "bug 11304");
}

#[test]
fn records_the_download_of_a_file_and_refuses_an_outdated_one() {
    let (bakery, mill, id) = &launch_firms(TestNode::create("Bakery"));
    let run = post_run(bakery).unwrap().run.unwrap();
    assert!(!run.is_downloaded);
    state_account(bakery, mill, OTHER_IBAN);
    assert_eq!(get_error(read_file(bakery, &run.id)), (409, "conflict".into()), "bug 11309");
    bakery.run_json(&["approve-account", "Mill", "--iban", IBAN, "--holder", "Mill & Söhne", "--yes"]);
    let content = read_file(bakery, &run.id).unwrap();
    assert!(list_ready_runs(bakery)[0].summary.is_downloaded, "bug 11313");
    mill.run_json(&["credit-note", "Bakery", "N-1", "20", "--invoice", "M-1"]);
    wait_for_agreement(bakery, mill, *id);
    assert!(list_ready_runs(bakery)[0].payments[0].is_outdated, "bug 11309");
    assert_eq!(read_file(bakery, &run.id).unwrap(), content);
    bakery.run_json(&["release", "Mill", &format!("{}00001", run.id)]);
    assert_eq!(list_field(bakery, "/v1/payment-runs", "state")[0], "cancelled", "bug 11305");
}

#[test]
fn answer_all_keeps_a_typed_invoice_of_a_later_customer_out_of_its_runs() {
    let (bakery, mill) = (TestNode::launch("Bakery"), TestNode::launch("Mill"));
    let cafe = TestNode::launch("Cafe");
    open_trustline(&cafe, &mill);
    let path = get_path(&mill, "sales.csv");
    fs::write(&path, format!("Customer,Invoice Number,Invoice Date,Total\nCafe,C-1,{},5.00\n", format_day(0))).unwrap();
    mill.run_json(&["import", &path, "--collected-customers", "all"]);
    let (bakery, ..) = &add_bills(bakery, mill);
    assert_eq!(make_run(bakery), "0.00 Excluded");
}

#[test]
fn lists_overdue_amounts_that_runs_leave_out_with_a_command_that_ends_them() {
    let (bakery, mill, id) = &launch_firms(TestNode::create("Bakery"));
    let list_items = || bakery.client.list_all::<Value>("/v1/attention", &[("kind", "unpaid_bills")]).unwrap();
    bakery.run_json(&["dispute", "Mill", "D-2", "--invoice", "M-2", "--amount", "10"]);
    assert_eq!(list_items(), Vec::<Value>::new());
    mill.run_json(&["exclude", "Bakery", "M-1"]);
    wait_for_agreement(bakery, mill, *id);
    assert_eq!(list_items(), Vec::<Value>::new(), "bug 12708");
    assert_eq!(make_run(bakery), "40.00 Excluded Disputed");
    let item = list_items().remove(0);
    assert_eq!([&item["number"], &item["amount"]], ["M-1", "100.00"]);
    assert!(item["message"].as_str().unwrap().contains("exclude CUSTOMER \"M-1\" --release"), "{item}");
    mill.run_json(&["exclude", "Bakery", "M-1", "--release"]);
    wait_for_agreement(bakery, mill, *id);
    assert_eq!(make_run(bakery), "100.00 Announced Disputed");
    assert_eq!(list_items(), Vec::<Value>::new());
}
