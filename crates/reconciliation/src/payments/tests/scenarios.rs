//! The inputs of the bugs that lost money. Each row has a name, a script, and the result of `Mill::describe_state`.
//!
//! `import P FROM: ROWS` has both days of the attestation, and ` + ` separates its files.

use super::assert_scenarios;

const TYPED: &str = "invoice INV-1041 1000; invoice INV-1042 300";
const BANK: &str = "source bank 2; invoice INV-1041 1000; invoice INV-1042 300; import 5 2: 2,Landlord,-50,Rent";

#[test]
#[rustfmt::skip]
fn books_each_whole_day_once() {
    assert_scenarios(BANK, &[
        ("in full, whatever it names", "import 6: 6,Corner Bakery,450,INV-1042 / 6,CORNER BAKERY LTD,50,Flour", "800/800"),
        ("overpayment", "import 6: 6,Corner Bakery,1400,INV-1041", "-100/0"),
        ("equal rows of one day", "import 6: 6,Corner Bakery,200,INV-1041 / 6,Corner Bakery,200,INV-1041", "900/900"),
        ("changed-text", "import 6: 6,Corner Bakery,200,INV-1041; import 7: 6,,200,FROM CORNER BAKERY INV-1041 / 7,Corner Bakery,200,INV-1041", "900/900"),
        ("no attestation", "import: 6,Corner Bakery,200,INV-1041", "1300/1100"),
        ("unfinished day", "import 6: 6,Corner Bakery,100,A / 7,Corner Bakery,200,B", "1200/1000"),
        ("day is finished in another format", "import 6 6: 7,Corner Bakery,200,B; import 7: 7,Corner Bakery,200,Text B", "1100/1100"),
        ("gap", "import 8: 8,Corner Bakery,200,INV-1041", "1300/1100"),
        ("closed gap", "import 8: 8,Corner Bakery,200,INV-1041; import 8 6: 8,Corner Bakery,200,INV-1041", "1100/1100"),
        ("before the opening day", "import 6: 1,Corner Bakery,400,INV-1041 / 6,Corner Bakery,100,A", "1200/1200"),
        ("future day", "import 16: 6,Corner Bakery,100,A fails after today", "1300/1300"),
        ("314: a posted day lacked a row", "import 6: 6,Corner Bakery,200,A; import 6: 6,Corner Bakery,200,A / 6,Corner Bakery,200,A; record", "900/900"),
        ("two bank accounts", "import 6: 6,Corner Bakery,200,A + 6,Corner Bakery,100,B", "1000/1000"),
        ("second account comes late", "import 6: 6,Corner Bakery,200,A; import 6: 6,Corner Bakery,100,B", "1100/1000 ?100"),
        ("first account is not attested", "import: 6,Corner Bakery,200,A; import 6: 6,Corner Bakery,100,B; import 6: 6,Corner Bakery,200,A", "1200/1000 ?200"),
        ("two formats in one import", "import 6: 6,Corner Bakery,200,A + 6,Corner Bakery,200,Text A; dismiss", "1100/1100"),
        ("kill", "kill-after 1; import 7: 6,Corner Bakery,200,A / 7,Corner Bakery,200,A; import 7: 6,Corner Bakery,200,A / 7,Corner Bakery,200,A", "900/900"),
        ("kill, and another format", "kill-after 1; import 6: 6,Corner Bakery,200,A; import 6: 6,Corner Bakery,200,Text A", "1100/900 ?200"),
        ("665: recorded in parts", "import 6: 6,Holding,700,INV-1041; record 500; record; import 7: 6,Holding,700,INV-1041", "600/600"),
        ("378, 2172: precedes its invoice", "import 6: 6,Corner Bakery,400,INV-2001; invoice INV-2001 1000; import 7: 6,Corner Bakery,400,INV-2001", "1900/900"),
        ("213: equals a set-off", "set-off 400; import 6: 6,Corner Bakery,400,INV-1041", "500/500"),
        ("back-valued", "import 6: Booking date,Value date,Name,Amount,Text\n2027-01-06,2027-01-04,Corner Bakery,200,A", "1100/1100"),
        ("charge", "import 6: Date,Name,Amount,Fee,Text\n2027-01-06,Corner Bakery,285,15,INV-1042", "1000/1000"),
    ]);
}

#[test]
#[rustfmt::skip]
fn keeps_equal_credits_of_two_bank_accounts_apart() {
    let [first, second, short] = ["DE89370400440532013000", "DE02120300000000202051", "532013000"]
        .map(|account| format!("Date,Own account,Name,Amount,Text\n2027-01-06,{account},Corner Bakery,200,A"));
    assert_scenarios(BANK, &[
        ("one import", &format!("import 6: {first} + {second}; import 6: {second} + {first}"), "900/900"),
        ("second account comes late", &format!("import 6: {first}; import 6: {second}; import 6: {second}"), "1100/900 ?200"),
        ("first account is not attested", &format!("import: {first}; import 6: {second}"), "1100/900 ?200"),
        ("one account, another text", &format!("import 6: {first}; import 6: {first}B"), "1100/1100"),
        ("a file without accounts", &format!("import 6: {first}; import 6: 6,Corner Bakery,200,A"), "1100/1100"),
        ("a number may be that of the IBAN", &format!("import 6: {first} + {short}"), "1100/900 ?200"),
        ("a late number", &format!("import 6: {first}; import 6: {short}"), "1100/900 ?200"),
        ("other invoices", "import 6: 6,Corner Bakery,200,INV-1041; import 6: 6,Corner Bakery,200,INV-1042", "1100/900 ?200"),
    ]);
}

#[test]
#[rustfmt::skip]
fn asks_about_a_skipped_credit_before_the_invoice_that_it_names() {
    assert_scenarios("invoice INV-1041 1000; import: 6,Holding,300,INV-2001 INV-2002", &[
        ("question", "invoice INV-2001 400", "1400/1100 ?300"),
        ("recorded", "invoice INV-2001 400; record; import: 6,Holding,300,INV-2001 INV-2002", "1100/1100"),
        ("imported again", "invoice INV-2001 400; import: 6,Holding,300,INV-2001 INV-2002", "1400/1100 ?300"),
        ("two invoices", "invoice INV-2001 100; invoice INV-2002 200", "1300/1000 ?300"),
        ("another invoice", "invoice INV-2003 400", "1400/1400"),
    ]);
}

#[test]
#[rustfmt::skip]
fn asks_about_a_row_that_proves_no_payment() {
    let cancelled = "Date,Name,Amount,Text,Status\n2027-01-06,Corner Bakery,200,A,Cancelled";
    assert_scenarios(BANK, &[
        ("another payer", "import 6: 6,Holding,300,INV-1042", "1300/1000 ?300"),
        ("another payer, last digits", "import 6: 6,J. Smith,100,Invoice 1042; record", "1200/1200"),
        ("dismissed for good", "import 6: 6,Holding,300,INV-1042; dismiss; import 7: 6,Holding,300,INV-1042", "1300/1300"),
        ("partial recording", "import 6: 6,Holding,550,INV-1041; record 200", "1100/750 ?350"),
        ("excessive recording", "import 6: 6,Holding,550,INV-1041; record 600 fails exceeds", "1300/750 ?550"),
        ("670: its invoice follows", "import 6: 6,Holding,120,INV-7; invoice INV-7 120; import 6: 6,Holding,120,INV-7; record", "1300/1300"),
        ("its invoice follows, and no import", "import 6: 6,Holding,120,INV-7; invoice INV-7 120", "1420/1180 ?120"),
        ("truncated name", "invoice M-1 90 @2; import 6: 6,MUELLER BAECKEREI,90,Flour", "1300/1300 90/0 ?90"),
        ("transliterated-payer", "import 6: 6,BAECKEREI MUELLER,90,Mehl", "1300/1300 -90/0"),
        ("memo-row", "import 7: Date,Name,Amount,Text,Type\n2027-01-06,Corner Bakery,200,A,Authorization\n2027-01-07,Corner Bakery,200,A,Payment\n2027-01-07,Bank,-5,A,Fee; dismiss", "1100/1100"),
        ("csv-batch", "import 6: Date;Text;Detail;Credit\n2027-01-06;Sammelgutschrift;;350.00\n;Corner Bakery INV-1041;200.00;\n;Tenant;150.00;; record 200; dismiss", "1100/1100"),
        ("inverted-signs", "import 6: Date,Name,Text,Amount,Type\n2027-01-06,Corner Bakery,INV-1042,-300,Credit\n2027-01-06,Power,Bill,80,Debit", "1300/1000 ?300"),
        ("equal bank reference", "import 7: Date,Transaction ID,Name,Amount,Text\n2027-01-06,B7,Corner Bakery,200,A\n2027-01-07,B7,Corner Bakery,200,A; dismiss", "1100/1100"),
        ("foreign credit", "import 6: 6,Corner Bakery,300 USD,INV-1041; record fails give the amount", "1300/300 ?300"),
        ("recorded foreign credit", "import 6: 6,Corner Bakery,300 USD,Flour; record 280", "1020/1020"),
        ("cancelled later", &format!("import 6: 6,Corner Bakery,200,A; import 6: {cancelled}; import 6: {cancelled}; returned"), "1300/1100"),
        ("cancelled at once", &format!("import 6 6: {cancelled}"), "1300/1300"),
    ]);
}

#[test]
#[rustfmt::skip]
fn attributes_by_identifiers_alone() {
    let setup = |numbers: [&str; 2]| format!("source bank 2; invoice {} 500; invoice {} 250 @2", numbers[0], numbers[1]);
    assert_scenarios(&setup(["INV-1041", "INV-1042"]), &[
        ("2176", "import 6 2: 6,Corner Bakery,600,INV-1041/INV-1042; record fails several firms; record 500; dismiss; record 100 @2", "0/0 150/0 ?150"),
        ("2176: last digits", "import 6 2: 6,Corner Bakery,600,Invoices 1041 1042", "500/0 250/0 ?600 ?250"),
        ("2176: only the other's", "import 6 2: 6,Corner Bakery,100,Invoice 1042", "500/400 250/150 ?100 ?100"),
        ("shared transfer", "import 6 2: 6,Holding,750,INV-1041 INV-1042; record 500; record 250 @2", "0/0"),
        ("own reference", "import 6 2: 6,Corner Bakery,300,Standing order 1042", "200/200 250/250"),
        ("number of a pending credit", "pay P 40 INV-2001; import 6 2: 6,Holding,100,INV-2001", "500/360 250/250 ?100"),
        ("amount alone", "import 6 2: 6,Somebody,250,Thanks", "500/500 250/250"),
    ]);
    assert_scenarios(&setup(["1041", "1042"]), &[
        ("2176: bare, in part", "import 6 2: 6,Corner Bakery,600,1041 1042", "500/0 250/0 ?600 ?250"),
        ("customer-number", "import 6 2: 6,Corner Bakery,120,Customer no. 1042 invoice 1041", "380/380 250/250"),
    ]);
    assert_scenarios(&setup(["7", "8"]), &[
        ("short number", "import 6 2: 6,Holding,100,Invoice 8 / 6,Holding,50,7", "500/450 250/150 ?50 ?100"),
        ("count", "import 6 2: 6,Corner Bakery,100,8 bags of flour", "400/400 250/250"),
    ]);
    assert_scenarios(&setup(["A-7", "A-7"]), &[
        ("payer's own number", "import 6 2: 6,Corner Bakery,100,A-7", "400/400 250/250"),
        ("number of several trustlines", "import 6 2: 6,Holding,100,A-7", "500/400 250/150 ?100 ?100"),
    ]);
}

#[test]
#[rustfmt::skip]
fn asks_about_each_debit_to_a_customer() {
    assert_scenarios(BANK, &[
        ("return", "import 7: 6,Corner Bakery,300,INV-1042 / 7,Corner Bakery,-300,Returned INV-1042; returned", "1300/1000"),
        ("payment after a return", "import 8: 6,Corner Bakery,300,INV-1042 / 7,,-300,RETURNED CHEQUE INV-1042 / 8,Corner Bakery,300,INV-1042; returned", "1000/700"),
        ("return in two formats", "import 6: 6,Corner Bakery,-300,Return; returned; import 6: 6,Corner Bakery,-300,Returned item", "1600/1300"),
        ("276: unmarked refund", "credit-note N 100; import 6: 6,Corner Bakery,-100,Thanks; returned", "1300/1200"),
        ("2177: names an unpaid invoice", "import 6: 6,Corner Bakery,-250,INV-1041", "1300/1300 ?-250"),
        ("2111, 4103: credit is dismissed", "import 7: 6,Holding,300,INV-1042 / 7,Corner Bakery,-310,Return; dismiss; returned 300", "1600/1300"),
        ("2184: beside an equal payment", "bill S-1 500; import 7: 6,Corner Bakery,-500,S-1 / 7,Corner Bakery,-500,Returned direct debit; returned", "1300/1300"),
        ("wages", "import 6: 6,A. Baker,-1042,Wages 1042", "1300/1300"),
    ]);
}

#[test]
#[rustfmt::skip]
fn keeps_what_this_firm_has_paid_out_of_set_offs() {
    assert_scenarios("bill M-1 400; bill M-2 100", &[
        ("5005", "import: 9,Corner Bakery,-400,M-1; peer-set-off 101 fails exceeds", "-500/-100"),
        ("5005: repeated", "import: 9,Corner Bakery,-300,M-1; import: 9,Corner Bakery,-300,M-1", "-500/-200"),
        ("5005: set off already", "peer-set-off 400; import: 9,Corner Bakery,-400,M-1", "-100/0"),
        ("without a number", "import: 9,Corner Bakery,-150,December", "-500/-350"),
        ("through a factor", "import: 9,Factor plc,-900,M-1", "-500/-100"),
        ("announced", "own-announce T-77 400 M-1; import: 9,Corner Bakery,-400,T-77", "-500/-100"),
        ("two-way trade", "invoice A-1 1000; import: 9,Corner Bakery,-400,M-1", "500/900"),
        ("two-way trade, no number", "invoice A-1 1000; import: 9,Corner Bakery,-400,December", "500/900 ?-400"),
        ("2118, 2183: supplier's refund", "source bank 2; import 6 2: 6,Corner Bakery,100,Thanks; record fails never invoiced; dismiss", "-500/-500"),
        ("5008", "pay P 100 fails never invoiced; credit-note N 100 fails never invoiced; pay! P 100", "-600/-600"),
    ]);
}

#[test]
#[rustfmt::skip]
fn books_typed_money_only_with_the_source_typed() {
    assert_scenarios(TYPED, &[
        ("respelled reference", "pay TX-77 300; pay tx_77 300; pay TX77 200 fails another amount", "1000/1000"),
        ("row is pending", "import: 6,Corner Bakery,300,INV-1042", "1300/1000 ?300"),
        ("row and typed payment", "pay P 300 INV-1042; import: 6,Corner Bakery,300,INV-1042; dismiss", "1000/1000"),
        ("unrelated payment of its amount", "import: 6,Corner Bakery,250,INV-1041; pay Cash 250 INV-1042", "1050/800 ?250"),
        ("posted day ends a row", "import: 6,Corner Bakery,300,A; pay P 300; posted-through 6; import: 6,Corner Bakery,300,B", "1000/1000"),
        ("posted day ends no row that was never entered", "import: 6,Corner Bakery,300,A; posted-through 6", "1300/1000 ?300"),
        ("nor one beside a payment for another invoice", "import: 6,Corner Bakery,300,INV-1042; pay P 50 INV-1041; posted-through 6; record", "950/950"),
        ("nor one beside a recorded row", "import: 5,Corner Bakery,100,A / 6,Corner Bakery,300,B; record; posted-through 6", "1200/900 ?300"),
        ("nor does the source bank", "import: 6,Corner Bakery,300,A; source bank 7", "1300/1000 ?300"),
        ("row follows its posted day", "posted-through 6; import: 6,Corner Bakery,300,A; record; import: 6,Corner Bakery,300,B", "1000/1000"),
        ("entered row follows its posted day", "pay P 300; posted-through 6; import: 6,Corner Bakery,300,A", "1000/1000"),
        ("import posts no unrecorded row", "import: 5,Corner Bakery,100,A; import 6: 6,Corner Bakery,300,B", "1300/900 ?100 ?300"),
        ("row quotes an announcement", "announce T-77 300; import: 6,Corner Bakery,300,T-77; record", "1000/1000"),
        ("confirmation after a credit note", "announce T 300 INV-1042; credit-note N 100 INV-1042; confirm T", "900/900"),
        ("confirmation after a payment", "announce T 300 INV-1042; pay P 290 INV-1042; confirm T fails may record; duplicate T", "1010/1010"),
        ("confirmation after an unnamed payment", "announce T 500; pay P 485; confirm T 485 fails may record; duplicate T", "815/815"),
        ("confirmation after other money", "announce T 300 INV-1042; pay P 300 INV-1041; confirm T", "700/700"),
        ("confirmation after an instalment", "announce T 300 INV-1042; pay P 100 INV-1042; confirm T 200", "1000/1000"),
        ("mistyped confirmation", "announce T 300; confirm T 3000 fails over twice", "1300/1000"),
        ("payment beside a dispute", "dispute D 300 INV-1041; announce T 700 INV-1041; pay P 700 INV-1041; duplicate T", "600/300"),
    ]);
    assert_scenarios(BANK, &[
        ("typed payment is pending", "pay P 300 INV-1042; pay P 300 INV-1042", "1300/1000"),
        ("typed payment and its row", "pay P 300 INV-1042; import 15: 6,Corner Bakery,300,INV-1042; dismiss; pay P 300 INV-1042", "1000/1000"),
        ("typed payment without a row", "pay P 300; import 15 6: 6,Landlord,-5,A; record", "1000/1000"),
        ("cash", "pay! P 300; pay P 300", "1000/1000"),
        ("credit note", "credit-note N 100 INV-1042", "1200/1200"),
        ("reduced row without a credit", "cap INV-1041 600; import 7 6: 6,Corner Bakery,300,INV-1042", "1000/600 ?400"),
        ("dismissed reduction", "cap INV-1041 600; import 7 6: 6,Landlord,-5,A; dismiss; cap INV-1041 600; import 8: 8,Landlord,-5,A", "1300/1300"),
        ("reduced row and its credit", "cap INV-1042 0 6; import 7: 6,Corner Bakery,300,Flour", "1000/1000"),
        ("reduced row and a later credit", "cap INV-1042 0; import 7: 6,Corner Bakery,300,Flour", "1000/700 ?300"),
        ("reduced row and its set-off", "set-off 400; cap INV-1041 600; import 7 6: 6,Landlord,-5,A", "900/900"),
        ("row quotes an announcement", "announce T-77 300; import 6: 6,Corner Bakery,300,T-77", "1000/1000"),
        ("267, 2147: other money", "announce T 300 INV-1042; import 6: 6,Corner Bakery,300,INV-1042 / 6,Corner Bakery,100,A", "900/600"),
        ("2141: beside a question", "announce T 600; import 6: 6,Holding,500,INV-1041", "1300/200 ?500"),
    ]);
    assert_scenarios(&format!("{TYPED}; source books"), &[
        ("credit note that an export has", "credit-note N 100; empty-export 15; source typed; credit-note N 100", "0/0"),
        ("credit note that no export has", "empty-export 14; credit-note N 100; source typed; credit-note N 100", "-100/-100 ?100"),
        ("nothing is booked", "pay! P 300; credit-note N 100; import: 6,Corner Bakery,300,A / 7,Corner Bakery,-50,Refund", "1300/0"),
        ("no posted day", "import 6: 6,Corner Bakery,300,A fails complete export", "1300/0"),
    ]);
}

#[test]
#[rustfmt::skip]
fn ends_the_holds_of_earlier_releases_only_by_a_later_posted_day() {
    assert_scenarios(TYPED, &[
        ("663, 669: other money", "derived-hold import_1 400 INV-1041; source bank 2; import 6 2: 6,Corner Bakery,1000,INV-1041", "300/0"),
        ("229, 664: its payment", "derived-hold import_1 300 INV-1042; source bank 2; import 15 2: 6,Corner Bakery,300,INV-1041; dismiss", "1000/1000"),
        ("nothing is booked for it", "derived-hold import_1 300 INV-1042; source bank 2; import 15 2: 6,Landlord,-5,A", "1300/1000 ?300"),
        ("6103: typed within the bank's days", "pay P 600 INV-1041; source bank 5; import 7 5: 6,Corner Bakery,300,INV-1041 / 7,Corner Bakery,300,A / 7,Corner Bakery,50,B", "650/50 ?300 ?300"),
        ("6106: pending, beside an equal row", "pay P 300 INV-1041; source bank 5; import 5 5: 6,Corner Bakery,300,INV-1041; import 7 6: 6,Corner Bakery,300,INV-1041 / 6,Corner Bakery,300,INV-1042", "700/400 ?300"),
        ("455: before the opening day", "source bank 5; import 6 4: 4,Corner Bakery,400,INV-1041", "1300/1300"),
    ]);
}

#[test]
#[rustfmt::skip]
fn posted_day_ends_news_of_money_only_if_enough_is_booked() {
    // The customer has paid 400 in cash, which nobody enters.
    assert_scenarios(BANK, &[
        ("5101: later money", "cap INV-1041 600; import 7: 6,Corner Bakery,100,Flour", "1200/800 ?400"),
        ("earlier money", "cap INV-1041 500 7; import 8: 6,Corner Bakery,100,INV-1041", "1200/800 ?400"),
        ("the rest is paid", "cap INV-1041 600; import 7: 6,Corner Bakery,600,INV-1041", "700/300 ?400"),
        ("other money closes it", "cap INV-1041 600; import 7: 6,Corner Bakery,1000,Flour", "300/0 ?400"),
        ("the rest is set off", "cap INV-1041 600; set-off 600; import 7 6: 6,Landlord,-5,A", "700/300 ?400"),
        ("a larger set-off is not booked", "set-off 500; cap INV-1041 600; import 7 6: 6,Landlord,-5,A", "800/400 ?400"),
        ("smaller question", "cap INV-1041 600; import 7: 6,Holding,50,INV-1041", "1300/850 ?50 ?400"),
        ("recorded", "cap INV-1041 600; import 7: 6,Corner Bakery,100,Flour; record; cap INV-1041 500; import 8: 8,Landlord,-5,A", "800/800"),
    ]);
    assert_scenarios(BANK, &[
        ("two instalments", "cap INV-1041 600 7; import 8: 6,Corner Bakery,100,INV-1041 / 7,Corner Bakery,300,A", "900/900"),
        ("round sum", "cap INV-1041 0 6; cap INV-1042 200 6; import 8: 6,Corner Bakery,1100,A / 8,Corner Bakery,50,B", "150/150"),
        ("booked set-off and a payment", "set-off 100; cap INV-1041 600 6; import 7: 6,Corner Bakery,300,INV-1041", "900/900"),
        ("its question", "cap INV-1041 600 6; import 7: 6,Holding,400,INV-1041", "1300/900 ?400"),
        ("later file", "cap INV-1041 600; cap INV-1041 600 9; import 7 6: 6,Landlord,-5,A", "1300/900"),
    ]);
    assert_scenarios(TYPED, &[
        ("smaller payment", "import: 6,Corner Bakery,300,A; pay P 50; posted-through 6", "1250/950 ?300"),
        ("one payment for two rows", "import: 5,Corner Bakery,300,A / 6,Corner Bakery,300,B; pay P 300; posted-through 6", "1000/700 ?300"),
        ("the same after its day", "pay P 300; posted-through 6; import: 5,Corner Bakery,300,A / 6,Corner Bakery,300,B", "1000/700 ?300"),
        ("sum of two rows", "import: 5,Corner Bakery,100,A / 6,Corner Bakery,200,B; pay P 300; posted-through 6", "1000/1000"),
    ]);
}

#[test]
fn void_invoice_takes_its_returned_payment_out_of_set_offs() {
    let script = "import 7: 6,Corner Bakery,300,INV-1042 / 7,Corner Bakery,-300,Returned INV-1042; returned; \
                  import 12: 8,Landlord,-5,Rent; cap INV-1042 0";
    let released = script.replace("cap INV-1042 0", "release-return");
    assert_scenarios(BANK, &[("bug 5102", script, "1300/1000"), ("released by the owner", &released, "1300/1300")]);
    let upgrade = "invoice return_2027-01-07_50.00_0123456789abcdef 50; invoice return_5 5; convert-returns";
    let released = format!("{upgrade}; release-return; convert-returns");
    assert_scenarios(TYPED, &[("6102: earlier release", upgrade, "1355/1305"), ("released", &released, "1355/1355")]);
}

#[test]
#[rustfmt::skip]
fn books_one_transfer_once_although_two_formats_date_it_differently() {
    let script = "import 7: Value date,Name,Amount,Text\n2027-01-06,Corner Bakery,500,INV-1041 + \
                  Booking date,Name,Amount,Text\n2027-01-07,Corner Bakery,500,INV-1041";
    assert_scenarios(BANK, &[
        ("5104: one import", script, "800/300 ?500"),
        ("repeat", &format!("{script}; dismiss; {script}"), "800/800"),
        ("pending first", &format!("{}; {script}", script.replace("import 7", "import")), "800/300 ?500"),
        ("overlapping import", "import 6: 6,Corner Bakery,500,A; import 7: 6,Landlord,-5,B / 7,Corner Bakery,500,A", "800/300 ?500"),
        ("daily files of one format", "import 7: 6,Corner Bakery,500,A + 7,Corner Bakery,500,A", "300/300"),
        ("daily imports", "import 6: 6,Corner Bakery,500,A; import 7: 7,Corner Bakery,500,A", "300/300"),
    ]);
}

#[test]
#[rustfmt::skip]
fn books_one_transfer_once_after_a_format_change_without_overlap() {
    let [value, booking] = ["Value", "Booking"].map(|kind| format!("{kind} date,Name,Amount,Text\n2027-01-0"));
    let (first, credit) = (format!("import 6: {value}6,Corner Bakery,500,INV-1041"), "Corner Bakery,500,INV-1041");
    assert_scenarios(BANK, &[
        ("5104", &format!("{first}; import 7: {booking}7,{credit}"), "800/300 ?500"),
        ("second file of the new format", &format!("{first}; import 7: {booking}7,Landlord,-5,A; import 8: {booking}8,{credit}"), "800/300 ?500"),
        ("same format", &format!("{first}; import 7: {value}7,{credit}"), "300/300"),
    ]);
}
