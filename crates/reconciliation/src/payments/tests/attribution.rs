//! Which trustlines a row reaches, and with how much. The rows are those of `scenarios.rs`.

use super::assert_scenarios;

const RUN: &str = "SBK123456789000001";

#[test]
#[rustfmt::skip]
fn books_a_credit_only_for_an_exact_name() {
    assert_scenarios("name: Weber GmbH; source bank 2; invoice INV-101 1000; invoice M-1 50 @2", &[
        ("10521: another firm", "import 6 2: 6,Weber Catering AG,750,Order 5512", "1000/250 50/50 ?750"),
        ("a person", "import 6 2: 6,\"Weber, Anna\",750,INV-101", "1000/250 50/50 ?750"),
        ("a longer name", "import 6 2: 6,Anna Weber GmbH,750,Flour", "1000/250 50/50 ?750"),
        ("another legal form", "import 6 2: 6,Weber GmbH & Co. KG,750,Flour", "1000/250 50/50 ?750"),
        ("only in the text", "import 6 2: 6,,750,Weber Catering AG order 5512", "1000/250 50/50 ?750"),
        ("two names", "import 6 2: 6,,40,Weber and Baeckerei Mueller share", "1000/960 50/10 ?40 ?40"),
        ("with an address", "import 6 2: 6,WEBER GMBH HAUPTSTR. 1,750,Flour", "250/250 50/50"),
        ("12405: with a street", "import 6 2: 6,BAECKEREI MUELLER HAUPTSTR. 12,20,Flour / 6,WEBER HIGH STREET 1,750,Flour", "250/250 30/30"),
        ("after a code or an article", "import 6 2: 6,,20,XYZ BAECKEREI MUELLER / 6,THE BAECKEREI MUELLER,10,Flour", "1000/1000 20/20"),
        ("another firm with a street", "import 6 2: 6,Baeckerei Mueller Cafe Hauptstr. 12,20,Flour", "1000/1000 50/30 ?20"),
        ("joined to an address", "import 6 2: 6,Bäckerei MüllerWeber Strasse 1,50,Flour", "1000/1000"),
        ("a field of the text", "import 6 2: 6,,750,/NAME/Weber GmbH/REMI/Flour", "250/250 50/50"),
        ("after a label", "import 6 2: 6,,750,Transfer from Weber GmbH flour", "250/250 50/50"),
        ("in the text, with its invoice", "import 6 2: 6,,750,GIRO WEBER INV-101", "250/250 50/50"),
    ]);
}

#[test]
#[rustfmt::skip]
fn writes_no_debit_to_the_log_of_a_similar_name() {
    assert_scenarios("name: Weber GmbH; bill 1001 4000; invoice M-1 50 @2", &[
        ("10522: salary", "import: 6,Anna Weber,-3120,Salary", "-4000/-4000 50/50"),
        ("with a staff number", "import: 6,Anna Weber,-3120,Salary 1001", "-4000/-4000 50/50"),
        ("only in the text", "import: 6,,-3120,Salary Anna Weber", "-4000/-4000 50/50"),
        ("namesake of a customer", "import: 6,Mueller Baeckerei,-3120,Salary", "-4000/-4000 50/50"),
        ("with its invoice", "import: 6,,-3000,GIRO WEBER INVOICE 1001", "-4000/-1000 50/50"),
        ("12405: the exact sum", "import: 6,Weber Hannover,-4000,Order of 1001", "-4000/0 50/50"),
        ("a whole name and its bill", "bill 10417 30 @2; import: 6,Baeckerei Mueller Hannover,-20,Part of 10417", "-4000/-4000 20/40"),
        ("exact", "import: 6,,-3000,Payment to Weber GmbH", "-4000/-1000 50/50"),
    ]);
}

#[test]
#[rustfmt::skip]
fn asks_about_a_credit_that_may_refund_a_bill() {
    assert_scenarios("source bank 2; invoice 1001 200; invoice 5002 1000; bill 1001 300", &[
        ("10531", "import 5 2: 5,Corner Bakery,200,Invoice 1001; import 6: 6,Corner Bakery,300,Invoice 1001", "700/400 ?300"),
        ("by its word", "import 6 2: 6,Corner Bakery,200,Refund of invoice 1001", "900/700 ?200"),
    ]);
}

#[test]
#[rustfmt::skip]
fn prefers_the_reference_of_a_run_to_names_and_numbers() {
    let setup = format!("invoice 41 500; invoice 42 1000; invoice 43 1500 @2; announce {RUN} 1200 41 42; source bank 2");
    let import = |row: &str| format!("import 6 2: 6,{row}; open 41 0; open 42 300");
    let wrapped = format!("{} {}", RUN[..9].to_lowercase(), &RUN[9..]);
    assert_scenarios(&setup, &[
        ("10403: another peer holds the account", &[import(&format!("Bäckerei Müller,1200,{RUN}")), import(&format!("Bäckerei Müller,1200,{RUN}"))].join("; "), "300/300 1500/1500"),
        ("10404: short numbers", &import(&format!("Corner Bakery,1200,\"{RUN} 41, 42\"")), "300/300 1500/1500"),
        ("number of another trustline", &import(&format!("Holding,1200,{RUN} Invoice 43")), "300/300 1500/1500"),
        ("wrapped", &import(&format!("Holding,1200,{wrapped}")), "300/300 1500/1500"),
    ]);
    assert_scenarios(setup.trim_end_matches("; source bank 2"), &[
        ("10416: long text", &format!("import: 6,Corner Bakery,1200,{}{RUN}; record", "word ".repeat(40)), "300/300 1500/1500"),
        ("11307: typed", &format!("pay {RUN} 1200; open 41 0; confirm {RUN}"), "300/300 1500/1500"),
    ]);
    assert_scenarios(&format!("bill M-1 400; bill M-2 1500 @2; own-announce {RUN} 400 M-1"), &[
        ("another supplier holds the account", &format!("import: 9,Bäckerei Müller,-400,{RUN}"), "-400/0 -1500/-1500"),
    ]);
}

#[test]
#[rustfmt::skip]
fn skips_a_debit_only_if_an_announcement_has_its_money() {
    assert_scenarios("bill M-1 400; bill M-2 1000; own-announce T-77 400 M-1", &[
        ("10509: another amount", "import: 9,Corner Bakery,-600,T-77 M-2", "-1400/-400"),
        ("sent twice", "import: 8,Corner Bakery,-400,T-77 / 9,Corner Bakery,-400,T-77", "-1400/-600"),
        ("12803: twice, in two imports", "import: 8,Corner Bakery,-400,T-77; import: 9,Corner Bakery,-400,T-77", "-1400/-600"),
        ("12803: twice, in two files", "import: 8,Corner Bakery,-400,T-77 + 9,Corner Bakery,-400,T-77", "-1400/-600"),
        ("12803: then both again", "import: 9,Corner Bakery,-400,T-77; import: 8,Corner Bakery,-400,T-77 / 9,Corner Bakery,-400,T-77", "-1400/-600"),
        ("12803: a repeat", "import: 8,Corner Bakery,-400,T-77; import: 8,Corner Bakery,-400,T-77 / 9,Landlord,-5,Rent", "-1400/-1000"),
        ("12803: another format", "import: 8,Corner Bakery,-400,T-77; import: Date,Payee,Amount,Reference\n2027-01-08,CORNER BAKERY,-400,Paid T-77", "-1400/-1000"),
        ("overlapping files", "import: 9,Corner Bakery,-400,T-77 + 9,Corner Bakery,-400,T-77", "-1400/-1000"),
        ("after its confirmation", "peer-confirm T-77 400; import: 9,Corner Bakery,-400,T-77", "-1000/-1000"),
        ("12410: a cheque", "peer-confirm T-77 400; today 25; import: Date,Name,Amount,Text\n2027-01-18,Corner Bakery,-400,T-77", "-1000/-1000"),
        ("the next instalment", "peer-confirm T-77 400; today 25; import: Date,Name,Amount,Text\n2027-01-18,Corner Bakery,-400,T-77 M-2", "-1000/-600"),
        ("with a charge", "import: Date,Name,Amount,Fee,Text\n2027-01-09,Corner Bakery,-405,5,T-77", "-1400/-1000"),
        ("10424: copied later", "peer-confirm T-77 400; today 25; import: Date,Name,Amount,Text\n2027-01-22,Corner Bakery,-400,T-77", "-1000/-600"),
    ]);
    assert_scenarios(&format!("bill M-1 400; bill M-2 1000; own-announce {RUN} 400 M-1; peer-confirm {RUN} 400"), &[
        ("12804: twice its amount", &format!("import: 9,Corner Bakery,-800,{RUN}; import: 9,Corner Bakery,-800,{RUN}"), "-1000/-600"),
        ("12803: a second one with a fee", &format!("import: 8,Corner Bakery,-401,{RUN}; import: 9,Corner Bakery,-401,{RUN}"), "-1000/-598"),
    ]);
    assert_scenarios("invoice INV-1 1000; pay P 1000 INV-1", &[
        ("10526: return on an attested day", "posted-through 8; import: 6,Corner Bakery,-1000,Return INV-1", "0/0 ?-1000"),
        ("return on an exported day", "empty-export 15; source typed; import: 6,Corner Bakery,-1000,Return INV-1", "0/0"),
    ]);
}

#[test]
#[rustfmt::skip]
fn counts_the_second_attempt_of_a_failed_debit_once() {
    let import = |files: &[&[(u8, &str)]]| {
        let format_row = |(day, status): &(u8, &str)| format!("\n2027-01-0{day},Corner Bakery,-400,T-77 M-1,{status}");
        let format_file = |rows: &&[_]| format!("import: Date,Name,Amount,Text,Status{}", String::from_iter(rows.iter().map(format_row)));
        Vec::from_iter(files.iter().map(format_file)).join("; ")
    };
    let (booked, failed) = ((8, "Booked"), (8, "Failed"));
    assert_scenarios("bill M-1 400; bill M-2 1000", &[
        ("13901", &import(&[&[failed], &[failed, booked], &[failed], &[failed, booked]]), "-1400/-1000"),
        ("13902", &import(&[&[booked], &[failed], &[failed, booked]]), "-1400/-1000"),
    ]);
    assert_scenarios("bill M-1 400; bill M-2 1000; own-announce T-77 400 M-1", &[
        ("13903", &import(&[&[booked], &[failed, (9, "Booked")], &[failed, (9, "Booked")]]), "-1400/-1000"),
        ("the first file has no booked row", &import(&[&[failed], &[(9, "Booked")]]), "-1400/-1000"),
        ("two booked attempts", &import(&[&[booked], &[failed, booked, (9, "Booked")]]), "-1400/-600"),
        ("another debit has failed", &import(&[&[booked], &[(7, "Failed"), (9, "Booked")]]), "-1400/-600"),
    ]);
}

#[test]
#[rustfmt::skip]
fn closes_the_window_of_an_early_payer_that_attests_no_runs() {
    assert_scenarios("no-runs; source bank 2; invoice INV-1 1000; invoice INV-2 300", &[
        ("nothing is paid", "import 9 2: 6,Landlord,-5,Rent", "1300/1300"),
        ("a deposit", "import 9 2: 6,Corner Bakery,400,INV-1", "900/900"),
        ("10516", "import 9 2: 6,Corner Bakery,1000,INV-1", "300/0"),
    ]);
}

#[test]
#[rustfmt::skip]
fn asks_about_a_credit_that_names_a_skipped_invoice() {
    assert_scenarios("source bank 2; skipped-note INV-1; invoice INV-2 600", &[
        ("10519", "import 9 2: 6,Corner Bakery,400,INV-1; dismiss", "600/600"),
        ("posted since", "invoice INV-1 400; import 9 2: 6,Corner Bakery,400,INV-1", "600/600"),
    ]);
}

#[test]
#[rustfmt::skip]
fn lists_and_records_each_cent_of_a_row_once() {
    assert_scenarios("source bank 2; invoice INV-1 1100; invoice INV-2 900 @2", &[
        ("10512: more than it names", "import 6 2: 6,Holding,2500,INV-1 INV-2", "1100/0 900/0 ?1600 ?1400"),
        ("10542: twice", "import 6 2: 6,Holding,900,INV-1 INV-2; record 900; record 900 @2 fails other payments leave", "200/200 900/0 ?900"),
        ("through a rest", "import 6 2: 6,Holding,900,INV-1 INV-2; record 500; record 400 @2; record fails other payments leave", "600/200 500/0 ?400 ?500"),
        ("two equal rows", "import 6 2: 6,Holding,400,INV-1 INV-2 / 6,Holding,400,INV-1 INV-2; record 400; record 400 @2", "700/300 500/100 ?400 ?400"),
        ("equal rows of two firms", "import 6 2: 6,Holding,400,INV-1 / 6,Holding,400,INV-2; record; record @2", "700/700 500/500"),
        ("10501, 10536: for another firm", "import 6 2: 6,Holding,1000,INV-1; move 400 @2; move 400 @2; move 400 fails resolved; open INV-2 500 @2; dismiss-largest", "1100/500 500/500 ?600"),
    ]);
    assert_scenarios("import: 6,Holding,900,INV20270417 INV20270418", &[
        ("10513: no hyphens", "invoice INV-2027-0417 1000", "1000/100 ?900"),
        ("later invoices of two firms", "invoice INV-2027-0417 900; invoice INV-2027-0418 900 @2; record; record @2 fails other payments leave", "0/0 900/0 ?900"),
    ]);
}

#[test]
#[rustfmt::skip]
fn counts_each_of_many_named_invoices() {
    let numbers = Vec::from_iter((1..=220).map(|index| format!("INV-{index}")));
    let issue_all = |command| String::from_iter(numbers.iter().map(|number| format!("; {command} {number} 10")));
    let row = format!("6,Corner Bakery,2200,{}", numbers.join(" "));
    let (import, check) = (format!("import 6 2: {row}"), "open OLD-1 500; open INV-220 0");
    assert_scenarios(&format!("source bank 2; invoice OLD-1 500{}", issue_all("invoice")), &[
        ("11103", &format!("{import}; {import}; {check}"), "500/500"),
        ("pending first", &format!("import: {row}; {import}; {check}"), "500/500"),
        ("killed", &format!("kill-after 1; {import}; {import}; {check}"), "500/500"),
    ]);
    assert_scenarios(&format!("import: {}", row.replace("Corner Bakery", "Holding")), &[
        ("a skipped credit", "invoice INV-99 3000", "3000/800 ?2200"),
    ]);
}

#[test]
#[rustfmt::skip]
fn keeps_a_typed_payment_across_a_change_of_the_source() {
    assert_scenarios("invoice INV-1 1000; source books; pay! TX-77 300 INV-1", &[
        ("10505: attested", "source typed; posted-through 15; record; pay! TX-77 300 INV-1", "700/700"),
        ("entered again", "source typed; pay TX-77 300 INV-1; posted-through 15", "700/700"),
        ("11205: exported", "empty-export 15; source typed; pay! TX-77 300 INV-1; pay! tx77 300 INV-1", "0/0"),
    ]);
    assert_scenarios("source bank 2; invoice INV-1 1000; pay TX-77 300 INV-1", &[
        ("from bank", "source typed; posted-through 15", "1000/700 ?300"),
        ("a question already", "import 15 2: 6,Landlord,-5,A; source typed; today 16; posted-through 16", "1000/700 ?300"),
    ]);
}

#[test]
#[rustfmt::skip]
fn posts_only_the_days_before_a_gap() {
    let file = "Date,Name,Amount,Balance,Text\n2027-01-05,Corner Bakery,100,100,A\n2027-01-06,Landlord,-10,90,B\n";
    let (missing, last) = ("2027-01-07,Corner Bakery,500,590,C\n", "2027-01-08,Corner Bakery,20,610,D");
    assert_scenarios("source bank 2; invoice INV-1 1000", &[
        ("10706", &format!("import 8 2: {file}{last}"), "900/880"),
        ("closed", &format!("import 8 2: {file}{last}; import 8: {file}{missing}{last}"), "380/380"),
        ("its days are posted", &format!("import 8 2: {file}{missing}{last}; import 9: {file}{last}\n2027-01-09,Corner Bakery,1,611,E"), "379/379"),
    ]);
}

#[test]
#[rustfmt::skip]
fn asks_about_a_row_that_a_payment_by_hand_may_have() {
    let import = |day, text| format!("today 28; import {day} 15: Date,Name,Amount,Text\n2027-01-{day},Corner Bakery,400,{text}");
    assert_scenarios("source bank 2; invoice INV-1 400; invoice INV-2 1000; import 13 2: 2,Landlord,-5,A", &[
        ("10530: recorded reduction", &format!("cap INV-1 0; import 14 14: 7,Landlord,-5,A; record; {}", import(18, "Cheque INV-1")), "1000/600 ?400"),
        ("late cheque", &format!("import 14 14: 7,Landlord,-5,A; pay! P 400 INV-1; {}", import(27, "INV-1")), "1000/600 ?400"),
        ("another invoice", &format!("import 14 14: 7,Landlord,-5,A; pay! P 400 INV-1; {}", import(18, "INV-2")), "600/600"),
        ("much later", &format!("import 14 14: 7,Landlord,-5,A; pay! P 400; {}", import(27, "Flour")), "600/600"),
    ]);
}

#[test]
#[rustfmt::skip]
fn reports_each_debit_to_a_supplier_once() {
    let dated = "Booking date,Value date,Name,Amount,Text\n2027-01-09,2027-01-08,Corner Bakery,-400,Bill M-1";
    let other = "Booking date,Name,Amount,Memo\n2027-01-09,";
    let batch = "Date,Name,Text,Detail,Amount\n2027-01-09,Corner Bakery,Transfers,,-3520\n,,M-2,100.00,\n,,Salary,3420.00,";
    assert_scenarios("bill M-1 1000; bill M-2 100", &[
        ("12105: two formats", "import: 9,Corner Bakery,-400,M-1; import: Booking date,Name,Amount,Memo\n2027-01-09,CORNER BAKERY LTD,-400,Bill M-1", "-1100/-700"),
        ("another value date", &format!("import: 9,Corner Bakery,-400,M-1; import: {dated}; import: {dated}"), "-1100/-700"),
        ("two transfers", "import: 9,Corner Bakery,-400,M-1; import: 9,Corner Bakery,-400,M-1 / 9,Corner Bakery,-400,M-1 rest", "-1100/-300"),
        ("two days", "import: 8,Corner Bakery,-400,M-1; import: 9,Corner Bakery,-400,M-1", "-1100/-300"),
        ("12116: batch", &format!("import: {batch}"), "-1100/-1000"),
        ("first with the name", &format!("import: 9,Corner Bakery,-400,M-1; import: {other}Factor plc,-400,M-1; import: {other}Factor plc,-400,M-1"), "-1100/-700"),
        ("first without the name", &format!("import: 9,Factor plc,-400,M-1; import: {other}Corner Bakery,-400,M-1"), "-1100/-700"),
        ("12404: another amount", &format!("import: 9,,-400,Transfer M-1; import: {other},-600,Transfer M-1"), "-1100/-100"),
        ("12412: two debits in two formats", &format!("import: 9,Corner Bakery,-100,M-1 / 9,Corner Bakery,-50,M-1; import: {other},-100,M-1\n2027-01-09,,-50,M-1"), "-1100/-950"),
        ("12419: one format", "import: 9,Corner Bakery,-200,Part A; import: 9,Corner Bakery,-200,Part B", "-1100/-700"),
        ("12120: word for a return", "import: 9,Corner Bakery,-400,M-1 abzgl. Storno 5", "-1100/-700"),
        ("word for a refund", "import: 9,Corner Bakery,-400,Flour less refund; dismiss", "-1100/-700"),
    ]);
    assert_scenarios("invoice A-1 50", &[
        ("12417: number of both firms", "bill A-1 1000; import: 9,Corner Bakery,-40,Returned payment A-1; dismiss", "-950/-950"),
        ("no number", "import: 9,Corner Bakery,-400,Zuviel gezahlt; dismiss; bill M-1 1000", "-950/-950"),
        ("12110: before its bill", "import: 9,Corner Bakery,-400,M-1; dismiss; bill M-1 1000", "-950/-550"),
        ("12406: recorded as a refund", "import: 9,Corner Bakery,-400,M-1; returned; bill M-1 1000", "-550/-950"),
        ("a refund", "import: 9,Corner Bakery,-400,Refund; dismiss; bill M-1 1000", "-950/-950"),
    ]);
}

#[test]
#[rustfmt::skip]
fn asks_about_a_cancelled_credit_in_any_order_of_the_files() {
    let (booked, cancelled) = ("6,Corner Bakery,200,A", "Date,Name,Amount,Text,Status\n2027-01-06,Corner Bakery,200,A,Cancelled");
    assert_scenarios("source bank 2; invoice INV-1 1000", &[
        ("12115", &format!("import 6 2: {cancelled} + {booked}"), "800/800 ?-200"),
        ("other order", &format!("import 6 2: {booked} + {cancelled}"), "800/800 ?-200"),
    ]);
}

#[test]
#[rustfmt::skip]
fn leaves_books_only_with_an_export_of_all_booked_credits() {
    assert_scenarios("invoice INV-1 1000", &[
        ("10504", "source bank 2; import 9 2: 8,Corner Bakery,500,A; empty-export 6; source bank 7 fails 01-08; empty-export 8; source bank 9", "0/0"),
        ("credit note", "credit-note N 100; source books; empty-export 14; source typed fails 01-15", "0/0"),
        ("booked after the export", "empty-export 6; source typed; pay P 100; source books; source typed", "-100/0"),
    ]);
}

#[test]
#[rustfmt::skip]
fn asks_about_rows_that_only_their_amount_or_bank_reference_identifies() {
    let build_file = |reference| format!("Date,Transaction ID,Name,Amount,Text\n2027-01-06,{reference},Corner Bakery,200,A");
    let [first, second] = ["B7", "B8"].map(build_file);
    assert_scenarios("source bank 2; invoice INV-1 1000", &[
        ("11407: anonymous return", "import 6 2: 6,Corner Bakery,200,A; import 7: 7,,-200,RETURNED CHEQUE; returned", "1000/800"),
        ("in the file of its payment", "import 7 2: 6,Corner Bakery,200,A / 7,,-200,RETURNED CHEQUE", "800/800 ?-200"),
        ("another amount", "import 7 2: 6,Corner Bakery,200,A / 7,,-70,RETURNED CHEQUE", "800/800"),
        ("11509: equal credit of another file", &format!("import 6 2: {first}; import 6: {second}; import 6: {first}"), "800/600 ?200"),
        ("in another format", &format!("import 6 2: 6,Corner Bakery,200,A; import 6: {second}"), "800/800"),
    ]);
}

#[test]
#[rustfmt::skip]
fn books_money_that_is_entered_by_hand_exactly_once() {
    assert_scenarios("invoice INV-1 400; invoice INV-2 1000", &[
        ("11506: typed twice", "pay P 400 INV-1; pay Q 400 INV-1 fails same money", "1000/1000"),
        ("typed and recorded", "pay P 400 INV-1; import: 9,Corner Bakery,400,INV-1; record fails same money; dismiss", "1000/1000"),
        ("confirmed", "pay P 400 INV-1; pay! Q 400 INV-1", "600/600"),
        ("instalments", "pay P 500 INV-2; pay Q 500 INV-2", "400/400"),
    ]);
    let row = "Booking date,Value date,Name,Amount,Text\n2027-01-07,2027-01-06,Holding,600,INV-1";
    assert_scenarios("empty-export 6; empty-export 6 @2; source bank 7; invoice INV-1 1000; invoice INV-2 600 @2", &[
        ("12112: valued within the export", &format!("import 7 7: {row}; move 600 @2; open INV-2 0 @2; dismiss"), "1000/0"),
    ]);
}

#[test]
#[rustfmt::skip]
fn takes_a_new_name_or_an_account_holder_only_with_a_number() {
    assert_scenarios("source bank 2; invoice INV-101 1000; rename: Hotel Krone", &[
        ("12131", "import 6 2: 6,Hotel Krone,750,INV-555", "1000/250 ?750"),
        ("a debit", "import 6 2: 6,Hotel Krone,-750,Rooms", "1000/1000"),
        ("with its invoice", "import 6 2: 6,Hotel Krone,750,INV-101", "250/250"),
        ("the former name", "import 6 2: 6,Corner Bakery,750,Flour", "250/250"),
    ]);
    assert_scenarios("bill 1001 1000; holder: Jo Smith", &[
        ("12130", "import: 6,Jo Smith,-1000,Invoice 1001", "-1000/0"),
        ("without a number", "import: 6,Jo Smith,-1000,Salary", "-1000/-1000"),
    ]);
}

#[test]
#[rustfmt::skip]
fn lets_only_money_that_a_file_can_have_explain_its_row() {
    assert_scenarios("source bank 2; invoice INV-1 500; invoice INV-2 1000; import 5 2: 2,Landlord,-5,A", &[
        ("12125: a later credit", "cap INV-1 0 6; import 7 6: 8,Corner Bakery,1000,Flour", "1500/0 ?500"),
        ("12126: a set-off", "set-off 300; cap INV-1 100 6; import 7 6: 6,Landlord,-5,A", "1200/800 ?400"),
    ]);
}
