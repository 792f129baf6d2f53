//! Runs the scenarios of `scenarios.txt`, whose first lines describe their steps.

mod fixture;

use sinbrook_formats::calendar::to_protocol_date;
use sinbrook_formats::numbers::hash_text;
use sinbrook_formats::test_support::{build_hold, build_invoice, build_payment};
use sinbrook_protocol::ledger::{DocumentBody, HoldReason, Setting, Source};
use sinbrook_protocol::{Amount, LinkId};

use self::fixture::{Mill, OWN_SIDE, PEER_NAMES, PEER_SIDE, get_date};

const CSV_HEADER: &str =
    "Type,Name,Number,Date,Due Date,Total,Open Amount,Original Invoice,Currency,Status,Payment Method";

/// A row such as `7 1000/600 date=3`.
struct RowSpecification<'a>(Vec<&'a str>);

impl RowSpecification<'_> {
    fn find_field(&self, name: &str) -> Option<&str> {
        self.0.iter().find_map(|word| word.strip_prefix(name)?.strip_prefix('='))
    }

    fn format_date(&self, name: &str, default_day: &str) -> String {
        self.find_field(name).unwrap_or(default_day).parse().map(|day| get_date(day).to_string()).unwrap_or_default()
    }

    fn get_amounts(&self) -> (&str, &str) {
        self.0[1].split_once('/').unwrap_or((self.0[1], self.0[1]))
    }

    fn format_csv_row(&self) -> String {
        let kind =
            [("CN", "Credit Note"), ("PAY", "Payment")].into_iter().find(|(prefix, _)| self.0[0].starts_with(prefix));
        let [invoice, currency, status, method] =
            ["for", "in", "status", "by"].map(|name| self.find_field(name).unwrap_or_default());
        let (name, (total, open)) = (self.find_field("to").unwrap_or("Nord"), self.get_amounts());
        let (kind, date, due_date) =
            (kind.map_or("Invoice", |kind| kind.1), self.format_date("date", "1"), self.format_date("due", "90"));
        format!("{kind},{name},{},{date},{due_date},{total},{open},{invoice},{currency},{status},{method}\n", self.0[0])
    }

    fn format_e_invoice(&self) -> String {
        let (total, open) = self.get_amounts();
        let prepaid = total.parse::<Amount>().unwrap() - open.parse().unwrap();
        let format_party = |role, name| {
            format!(
                "<Accounting{role}Party><Party><PartyName><Name>{name}</Name></PartyName></Party></Accounting{role}Party>"
            )
        };
        let format_optional = |name, start: &str, end: &str| {
            self.find_field(name).map(|text| format!("{start}{text}{end}")).unwrap_or_default()
        };
        [
            format!("<Invoice xmlns='urn:oasis:names:specification:ubl:schema:xsd:Invoice-2'><ID>{}</ID>", self.0[0]),
            format!("<IssueDate>{}</IssueDate><DueDate>{}</DueDate>", self.format_date("date", "1"), self.format_date("due", "90")),
            format!("<InvoiceTypeCode>{}</InvoiceTypeCode><DocumentCurrencyCode>EUR</DocumentCurrencyCode>", self.find_field("type").unwrap_or("380")),
            format_party("Supplier", "Mill") + &format_party("Customer", self.find_field("to").unwrap_or("Nord")),
            format_optional("note", "<Note>", "</Note>"),
            format_optional("by", "<PaymentMeans><PaymentMeansCode>", "</PaymentMeansCode></PaymentMeans>"),
            format_optional("for", "<BillingReference><InvoiceDocumentReference><ID>", "</ID></InvoiceDocumentReference></BillingReference>")
                .replace('&', "</ID></InvoiceDocumentReference><InvoiceDocumentReference><ID>"),
            format!("<LegalMonetaryTotal><PrepaidAmount>{prepaid}</PrepaidAmount><PayableAmount>{open}</PayableAmount></LegalMonetaryTotal></Invoice>"),
        ]
        .concat()
    }
}

fn build_files(text: &str) -> Vec<String> {
    let build_file = |text: &str| {
        let rows = text
            .split(';')
            .filter(|row| !row.trim().is_empty())
            .map(|row| RowSpecification(row.split_whitespace().collect()));
        match text.strip_prefix("ubl ") {
            Some(row) => RowSpecification(row.split_whitespace().collect()).format_e_invoice(),
            None if text.contains(',') => text.replace("; ", "\n") + "\n",
            None => format!("{CSV_HEADER}\n{}", rows.map(|row| row.format_csv_row()).collect::<String>()),
        }
    };
    text.split(" + ").map(str::trim).map(build_file).collect()
}

/// Runs an import, and returns its error or the state or error code of each item. With `checks_prefixes`, it asserts that
/// a kill after any document raises no clearable amount beyond both ends, and that a repeat then gives the same result.
fn run_import(mill: &mut Mill, files: &[String], query: &str, checks_prefixes: bool) -> String {
    let mut plan = match mill.plan_files(files, query) {
        Ok(plan) => plan,
        Err(error) => return error.to_string(),
    };
    let read_all = |mill: &mut Mill| [0, 1].map(|index| mill.read_amounts(index, PEER_SIDE));
    let (old_amounts, mut killed_mills) = (read_all(mill), Vec::new());
    (mill.firm.source, mill.has_chosen_source) =
        (plan.summary.source, mill.has_chosen_source || plan.summary.source != Source::Typed);
    mill.has_collection_answer |= query.contains("collected_customers");
    for (link, document) in std::mem::take(&mut plan.documents) {
        mill.submit_document(link, document);
        killed_mills.extend(checks_prefixes.then(|| mill.clone()));
    }
    let new_amounts = read_all(mill);
    for mut killed in killed_mills {
        for (index, [_, clearable]) in read_all(&mut killed).into_iter().enumerate() {
            assert!(
                clearable <= old_amounts[index][1].max(new_amounts[index][1]),
                "{clearable} is clearable after a kill"
            );
        }
        let result = run_import(&mut killed, files, query, false);
        // The typed source keeps a killed import's credit notes pending until its next attestation.
        let is_repaired = |([debt, clearable], expected): ([Amount; 2], [Amount; 2])| {
            debt == expected[0]
                && (clearable == expected[1] || (mill.firm.source == Source::Typed && clearable < expected[1]))
        };
        assert!(
            read_all(&mut killed).into_iter().zip(new_amounts).all(is_repaired),
            "the repeat after a kill gives {result}"
        );
    }
    let is_repeated = checks_prefixes && mill.firm.source == Source::Books && query.contains("complete=true");
    let repeat = is_repeated.then(|| mill.plan_files(files, query).unwrap().documents);
    assert_eq!(Vec::from_iter(repeat.unwrap_or_default()), [], "a repeat issues documents");
    let is_online = mill.logs.get_mut()[0].outbox.is_none();
    let nord = plan.summary.accounts.iter().find(|account| account.peer_name == "Nord" && is_online);
    assert!(nord.is_none_or(|account| account.new_balance == new_amounts[0][0]), "the preview differs: {nord:?}");
    let reports = plan.into_reports(&[]);
    let warnings = reports.iter().flat_map(|report| &report.warnings);
    let warnings = String::from_iter(warnings.map(|warning| format!(" warning: {warning}")));
    let items = reports.into_iter().flat_map(|report| report.items);
    let states =
        items.map(|item| item.outcome.error.map_or_else(|| format!("{:?}", item.outcome.state), |error| error.code));
    states.collect::<Vec<_>>().join(" ").to_lowercase() + &warnings
}

fn run_step(mill: &mut Mill, step: &str, last_result: &mut String) {
    let (command, files) = step.split_once(':').unwrap_or((step, ""));
    let words: Vec<_> = command.split_whitespace().collect();
    let parse_units = |index: usize| words[index].parse::<i64>().unwrap();
    let number = words.get(1).copied().unwrap_or_default();
    let mut issue = |side, number: &str, body| mill.issue_document(0, side, number, body).unwrap();
    match words[..] {
        ["import" | "export", ..] => {
            let format_parameter = |word: &&str| match word.parse() {
                Ok(day) => format!("posted_through={}", get_date(day)),
                Err(_) if word.contains('=') => word.to_string(),
                Err(_) => format!("{word}=true"),
            };
            let parameters =
                words[1..].iter().map(format_parameter).chain([format!("complete={}", words[0] == "export")]);
            *last_result = run_import(mill, &build_files(files), &parameters.collect::<Vec<_>>().join("&"), true);
        }
        ["reports", ..] => {
            let states = last_result.split(" warning: ").next().unwrap();
            assert!(states.contains(&step["reports ".len()..]), "the import reports {last_result:?}")
        }
        [name, "owes", debt, "clearable", clearable] => {
            let index = PEER_NAMES.iter().position(|peer_name| *peer_name == name);
            let amounts = mill.read_amounts(index.unwrap_or(0), if index.is_some() { PEER_SIDE } else { OWN_SIDE });
            assert_eq!(
                amounts,
                [debt, clearable].map(|text| text.parse().unwrap()),
                "the last import reports {last_result:?}"
            );
        }
        ["invoice", ..] => issue(OWN_SIDE, number, build_invoice(parse_units(2), 90)),
        ["bill", ..] => issue(PEER_SIDE, number, build_invoice(parse_units(2), 90)),
        ["payment", _, _, ref invoices @ ..] => issue(OWN_SIDE, number, build_payment(parse_units(2), invoices, None)),
        ["credit-note", _, _, ref invoice @ ..] => {
            let (amount, invoice) = (Amount(parse_units(2) * 100), invoice.first().map(|text| text.to_string()));
            let issue_date = Some(to_protocol_date(get_date(10)));
            issue(OWN_SIDE, number, DocumentBody::CreditNote { amount, invoice, issue_date })
        }
        ["dismiss", prefix, key] => {
            let key = if prefix == "void" { hash_text(key) } else { key.replace('_', " ") };
            issue(OWN_SIDE, &format!("{} {key}", prefix.replace('_', " ")), DocumentBody::Dismissal)
        }
        ["warns", ..] => {
            assert!(last_result.contains(&format!("warning: {}", &step["warns ".len()..])), "{last_result}")
        }
        ["reports-only", ..] => {
            assert_eq!(last_result.split(" warning: ").next().unwrap(), words[1..].join(" "), "{last_result}")
        }
        ["dispute", _, _, ref invoices @ ..] => {
            issue(PEER_SIDE, number, build_hold(parse_units(2), HoldReason::Dispute, invoices))
        }
        ["collects-all"] => (mill.has_collection_answer, mill.collects_all_customers) = (true, true),
        ["release", ..] => issue(OWN_SIDE, step, DocumentBody::Exclude { invoice: number.into(), exclusion: None }),
        ["approve", _, _] => issue(
            PEER_SIDE,
            step,
            DocumentBody::ApproveIncrease { invoice: number.into(), amount: Amount(parse_units(2) * 100) },
        ),
        ["limit", _] => {
            issue(OWN_SIDE, step, DocumentBody::Amend(vec![Setting::GrantedLimit(Amount(parse_units(1) * 100))]))
        }
        ["note", ..] => issue(OWN_SIDE, &step.replace("HASH7", &hash_text("7")[..10]), DocumentBody::Amend(Vec::new())),
        ["bank-days", _, _] => {
            let [first_day, day] = [1, 2].map(|index| to_protocol_date(get_date(parse_units(index) as i32)));
            issue(OWN_SIDE, step, DocumentBody::PostedThrough { day, first_day: Some(first_day) });
        }
        ["rename-deli", name] => {
            mill.issue_document(1, PEER_SIDE, step, DocumentBody::Amend(vec![Setting::Name(name.into())])).unwrap()
        }
        ["code", name, code] => {
            for (log, peer_name) in mill.logs.get_mut().iter_mut().zip(PEER_NAMES) {
                log.account_code = (peer_name == name).then(|| code.into());
            }
        }
        ["source", name] => {
            mill.firm.source = serde_json::from_value(name.into()).unwrap();
            (mill.has_chosen_source, mill.firm.bank_from) = (true, Some(get_date(1)));
        }
        ["day", _] => mill.firm.today = get_date(parse_units(1) as i32),
        ["set-off", _] => mill.set_off(parse_units(1)),
        ["windows"] => mill.set_payment_runs(false),
        ["book-set-offs"] => mill.book_set_offs(),
        ["version", _] => mill.logs.get_mut()[0].ledger_version = parse_units(1) as u16,
        ["set-offs", state] => issue(OWN_SIDE, step, DocumentBody::Amend(vec![Setting::SetOffEnabled(state == "on")])),
        ["offline"] => mill.logs.get_mut()[0].outbox = Some(Vec::new()),
        ["online"] => mill.logs.get_mut()[0]
            .outbox
            .take()
            .into_iter()
            .flatten()
            .for_each(|document| mill.submit_document(LinkId(0), document)),
        _ => panic!("the step is unknown"),
    }
}

#[test]
fn leaves_the_right_amounts_in_each_scenario() {
    let mut failures = Vec::new();
    for scenario in include_str!("scenarios.txt").split("\n\n").skip(1) {
        let (mut mill, mut last_result) = (Mill::new(), String::new());
        let mut steps =
            scenario.lines().filter(|line| !line.starts_with('#')).flat_map(|line| match line.starts_with("note") {
                true => vec![line],
                false => line.split(" | ").collect(),
            });
        let has_failed = |step: &&str| {
            std::panic::catch_unwind(std::panic::AssertUnwindSafe(|| run_step(&mut mill, step, &mut last_result)))
                .is_err()
        };
        failures.extend(steps.find(has_failed).map(|step| format!("{}: {step}", scenario.lines().next().unwrap())));
    }
    assert!(failures.is_empty(), "{failures:#?}");
}

#[test]
fn posts_no_more_than_the_open_amount_before_a_statement() {
    let (mut mill, files) = (Mill::new(), build_files("1 1000/600"));
    for (link, document) in mill.plan_files(&files, "complete=true&posted_through=2027-01-09").unwrap().documents {
        mill.submit_document(link, document);
        assert!(mill.read_amounts(0, PEER_SIDE)[0] <= Amount(60_000), "bug 12414");
    }
}

#[test]
fn states_an_open_refund_beside_its_credit_note() {
    let rows = "Name,Type,Number,Open Balance; Nord,Invoice,1,1000; Nord,Credit Memo,C1,-300; Nord,Check,55,300";
    let mut mill = Mill::new();
    run_import(&mut mill, &build_files(rows), "complete=true&posted_through=2027-01-09", false);
    assert_eq!(mill.read_amounts(0, PEER_SIDE)[0], Amount(100_000), "bug 5103");
}

#[test]
fn states_an_account_that_takes_several_entries() {
    let mut mill = Mill::new();
    for (open, expected) in [(10, 30_000), (4, 12_000)] {
        let rows: Vec<_> =
            (0..3000).map(|number| format!("{number} 10/{open} due={}", 50 + number * 37 % 40)).collect();
        run_import(&mut mill, &build_files(&rows.join(";")), "complete=true&posted_through=2027-01-09", false);
        assert_eq!(mill.read_amounts(0, PEER_SIDE)[0], Amount(expected * 100));
    }
}

#[test]
fn separates_each_attestation_from_the_documents_before_it() {
    let files = build_files("1 1000; 2 300 by=Card; 3 50 to=Deli");
    for query in ["posted_through=2027-01-09", "complete=true&posted_through=2027-01-09"] {
        let mut documents = Mill::new().plan_files(&files, query).unwrap().documents;
        let attestations = documents.extract_documents(|link, is_attesting| is_attesting && link == LinkId(0));
        let rest = documents.extract_documents(|_, is_attesting| !is_attesting);
        let [(_, index)] = attestations.list_indexes()[..] else { panic!("{attestations:?}") };
        assert!(rest.list_indexes().iter().all(|(link, other)| (*link == LinkId(0)) == (*other < index)));
        assert_eq!(rest.filter(|(_, document)| document.get_invoice().is_some()).count(), 3);
        let is_attestation = |body| matches!(body, DocumentBody::Statement(_) | DocumentBody::PostedThrough { .. });
        assert_eq!(
            attestations.chain(documents).filter(|(_, document)| is_attestation(document.body.clone())).count(),
            2
        );
    }
}

#[test]
fn attests_no_account_whose_pending_credit_is_rejected() {
    // The prefix of the pending credit makes its number too long.
    let files = build_files(&format!("1 1000; CN{} 300 for=9; 2 50 to=Deli", "X".repeat(195)));
    let mut mill = Mill::new();
    let result = run_import(&mut mill, &files, "posted_through=2027-01-09", false);
    assert_eq!(result.split(" warning: ").next(), Some("new invalid new"));
    assert_eq!([0, 1].map(|index| mill.read_amounts(index, PEER_SIDE)[1]), [Amount::ZERO, Amount(5000)]);
}
