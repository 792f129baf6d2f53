//! Shows that the oracle can fail: each mutation changes what the product is told, or what it answers.

use serde_json::{Value, json};

use crate::backend::{AccountView, Backend, Request, Response};
use crate::memory::MemoryBackend;
use crate::world::{Cents, Day, SetOffs};
use crate::{create_memory_history, run_seeds};

#[derive(Clone, Copy)]
enum Mutation {
    /// Documents of this kind are confirmed, and dropped.
    DropDocuments(&'static str),
    /// The same for imports whose query has this text.
    DropImports(&'static str),
    /// Files lose their rows with the second text if their query has the first.
    DropRows(&'static str, &'static str),
    /// The queries of imports get this prefix of `set_offs_through`, which moves its value to an ignored parameter.
    AttestSetOffs(&'static str),
    ChangeView(fn(&mut AccountView)),
}

struct MutatedBackend(MemoryBackend, Mutation);

impl Backend for MutatedBackend {
    fn send_request(&mut self, firm: usize, request: &Request) -> Response {
        let mut request = request.clone();
        match (&mut request, self.1) {
            (Request::Document(_, body), Mutation::DropDocuments(kind)) if body["kind"] == kind => {
                return Ok(json!({"state": "saved"}));
            }
            (Request::Import(query, file) | Request::BankStatement(query, file), Mutation::DropRows(option, text))
                if query.contains(option) =>
            {
                *file = file.split_inclusive('\n').filter(|row| !row.contains(text)).collect();
            }
            (Request::Import(query, _), Mutation::DropImports(text)) if query.contains(text) => return Ok(Value::Null),
            (Request::Import(query, _), Mutation::AttestSetOffs(export)) => {
                let export = if export == "all" { self.0.export_set_offs(firm).0.to_string() } else { export.into() };
                *query = query.replace("set_offs_through=", &format!("set_offs_through={export}&ignored="));
            }
            _ => {}
        }
        self.0.send_request(firm, &request)
    }

    fn read_link(&mut self, link: usize) -> [AccountView; 2] {
        let mut views = self.0.read_link(link);
        if let Mutation::ChangeView(change_view) = self.1 {
            views.iter_mut().for_each(change_view);
        }
        views
    }

    fn interrupt_request(&mut self, _: usize, _: &Request, _: usize) {}

    fn list_transfers(&mut self, firm: usize) -> Vec<Value> {
        self.0.list_transfers(firm)
    }

    fn export_set_offs(&mut self, firm: usize) -> (u64, [SetOffs; 6]) {
        self.0.export_set_offs(firm)
    }

    fn sum_lifts(&mut self, link: usize) -> Cents {
        self.0.sum_lifts(link)
    }

    fn start_day(&mut self, day: Day) {
        self.0.start_day(day);
    }

    fn run_lifts(&mut self) {
        self.0.run_lifts();
    }

    fn set_online(&mut self, firm: usize, is_online: bool) {
        self.0.set_online(firm, is_online);
    }
}

#[test]
fn oracle_detects_each_mutation() {
    const ACCOUNT: &str = "clearable exceeds the account's bound";
    const INVOICE: &str = "clearable exceeds an invoice's bound";
    const BALANCE: &str = "balance is wrong";
    let mutations = [
        ("announcements are lost", Mutation::DropDocuments("announcement"), INVOICE),
        ("disputes are lost", Mutation::DropDocuments("dispute"), INVOICE),
        ("typed payments are lost", Mutation::DropDocuments("payment"), BALANCE),
        ("exports lack their credit", Mutation::DropRows("side=receivables&complete", "Payment,"), BALANCE),
        ("payables are lost", Mutation::DropImports("side=payables"), INVOICE),
        ("lists lack their credit notes", Mutation::DropRows("", "Credit Note,"), BALANCE),
        ("the debtor's debits are lost", Mutation::DropRows("", ",-"), INVOICE),
        ("unbooked set-offs are attested", Mutation::AttestSetOffs("all"), BALANCE),
        ("booked set-offs are not attested", Mutation::AttestSetOffs("none"), BALANCE),
        ("a cent more is clearable", Mutation::ChangeView(|view| view.clearable += view.clearable.min(1)), ACCOUNT),
        (
            "whole remainders are clearable",
            Mutation::ChangeView(|view| {
                view.invoices.values_mut().for_each(|invoice| invoice.clearable = invoice.remainder)
            }),
            INVOICE,
        ),
        ("the excess over a limit is lost", Mutation::ChangeView(|view| view.over_limit = 0), BALANCE),
        (
            "set-offs pay the first invoice",
            Mutation::ChangeView(|view| {
                view.set_offs.by_invoice = [(0, view.set_offs.total)].into_iter().filter(|part| part.1 > 0).collect()
            }),
            "set-offs exceed an invoice's bound",
        ),
    ];
    let mut undetected = Vec::new();
    for (name, mutation, expected_kind) in mutations {
        let results = run_seeds(30, 1, |seed, random| {
            let (settings, backend) = create_memory_history(seed, random);
            (settings, MutatedBackend(backend, mutation))
        });
        println!("{name}: {:?}", Vec::from_iter(results.failures.iter().map(|(kind, seeds)| (kind, seeds.len()))));
        undetected.extend((!results.failures.contains_key(expected_kind)).then_some(name));
    }
    assert!(undetected.is_empty(), "{undetected:?}");
}
