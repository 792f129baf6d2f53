//! Three real nodes, which get the requests through their APIs and find their lifts themselves.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::process::Command;
use std::time::{Duration, Instant};

use rustix::process::Signal;
use serde_json::{Value, json};
use sinbrook_client::Client;
use tempfile::{NamedTempFile, TempDir};

use crate::backend::{AccountView, Backend, InvoiceView, Request, Response};
use crate::support::{TestNode, open_trustline, wait_until};
use crate::world::*;

/// The offsets of the fields in the control file of `preload.c`.
const ELAPSED_OFFSET: u64 = 0;
pub const FIRST_TIME_OFFSET: u64 = 8;
const VICTIM_OFFSET: u64 = 16;
const WRITE_COUNT_OFFSET: u64 = 24;
/// How long a history waits for a lift while the whole loop is clearable. The lift may also come later.
const LIFT_TIMEOUT: Duration = Duration::from_millis(300);

/// Compiles `preload.c`, and returns the directory that has it as `preload.so`.
pub fn compile_preload() -> TempDir {
    let (directory, source_path) =
        (tempfile::tempdir().unwrap(), concat!(env!("CARGO_MANIFEST_DIR"), "/tests/model/preload.c"));
    let arguments = ["-shared", "-fPIC", "-O1", source_path, "-o", "preload.so"];
    assert!(Command::new("cc").args(arguments).current_dir(&directory).status().unwrap().success());
    directory
}

fn get_cents(value: &Value) -> Cents {
    parse_cents(value.as_str().unwrap())
}

pub struct ProcessBackend {
    nodes: [TestNode; 3],
    /// By link: the id of its trustline.
    ids: Vec<String>,
    control: NamedTempFile,
    elapsed_seconds: i64,
    absent_firm: Option<usize>,
    is_clearing: bool,
    /// By link: the time and the fields of the trustline at which the views were read.
    views: [Option<(Value, [AccountView; 2])>; 3],
}

impl ProcessBackend {
    pub fn launch(preload_directory: &Path) -> Self {
        let (nodes, control, (ids, views)) =
            (FIRM_NAMES.map(TestNode::create), NamedTempFile::new().unwrap(), Default::default());
        let mut backend = Self { nodes, ids, control, elapsed_seconds: 0, absent_firm: None, is_clearing: true, views };
        let first_time: jiff::Timestamp = format!("{}T08:00:00Z", get_date(0)).parse().unwrap();
        backend.write_control(FIRST_TIME_OFFSET, first_time.as_second() - jiff::Timestamp::now().as_second());
        backend.write_control(WRITE_COUNT_OFFSET, 0);
        for node in &mut backend.nodes {
            node.environment = vec![
                ("LD_PRELOAD", preload_directory.join("preload.so")),
                ("MODEL_CONTROL_PATH", backend.control.path().into()),
            ];
            node.start();
        }
        let open_link = |&(creditor, debtor): &(usize, usize)| {
            open_trustline(&backend.nodes[creditor], &backend.nodes[debtor]).to_string()
        };
        backend.ids = ACCOUNTS[..3].iter().map(open_link).collect();
        (0..3).for_each(|firm| backend.write_backup(firm));
        backend
    }

    fn write_control(&self, offset: u64, value: i64) {
        File::write_all_at(self.control.as_file(), &value.to_ne_bytes(), offset).unwrap();
    }

    /// The nodes notice a step of their clocks in the turn that a request causes.
    fn set_clocks(&mut self, elapsed_seconds: i64) {
        self.elapsed_seconds = elapsed_seconds;
        self.write_control(ELAPSED_OFFSET, elapsed_seconds);
        for firm in (0..3).filter(|firm| self.absent_firm != Some(*firm)) {
            self.nodes[firm].client.get::<Value>("/health", &[]).unwrap();
        }
    }

    fn format_path(&self, link: usize, suffix: &str) -> String {
        format!("/v1/trustlines/{}{suffix}", self.ids[link])
    }

    /// Returns the trustline at firm `link`, if both ends have the same log and no unsaved document.
    fn read_agreed_trustline(&self, link: usize) -> Option<Value> {
        let read_end = |firm: usize| {
            let view: Value = self.nodes[firm].client.get(&self.format_path(link, ""), &[]).ok()?;
            (view["synced"] == true && view["pending_count"] == 0).then_some(view)
        };
        let peer_view = read_end(ACCOUNTS[link].1)?;
        read_end(link).filter(|view| {
            view["head_hash"] == peer_view["head_hash"] && (self.is_clearing || view["reserved"] == "0.00")
        })
    }

    fn wait_for_links(&mut self) {
        let is_connected =
            |link: &usize| self.absent_firm.is_none_or(|firm| firm != *link && firm != ACCOUNTS[*link].1);
        for link in (0..3).filter(is_connected) {
            wait_until("both ends agree", || self.read_agreed_trustline(link).is_some());
        }
    }

    /// Returns the number and the set-offs of an export of all days. One for the read-only token has no number.
    fn read_export(&self, firm: usize, client: &Client) -> (Option<u64>, [SetOffs; 6]) {
        let query = [("layout", "quickbooks"), ("allow_provisional", "true"), ("allow_stale", "true")];
        let (file, headers) = client.get_export("/v1/notices/export", &query).unwrap();
        let mut set_offs: [SetOffs; 6] = Default::default();
        for row in csv::Reader::from_reader(file).into_records().map(Result::unwrap) {
            let Some(peer) = FIRM_NAMES.iter().position(|name| row[6].starts_with(name)) else { continue };
            let (firms, sign) = if row[2].contains("Receivable") { ((firm, peer), 1) } else { ((peer, firm), -1) };
            let invoice = parse_number(&row[5]).filter(|_| row[5].starts_with("INV") || row[5].starts_with("RET"));
            let account = ACCOUNTS.iter().position(|other| *other == firms).unwrap();
            set_offs[account]
                .add_part(invoice.map(|(_, index)| index), sign * (parse_cents(&row[4]) - parse_cents(&row[3])));
        }
        (headers.number, set_offs)
    }

    fn build_views(&self, link: usize, trustline: &Value) -> [AccountView; 2] {
        let node = &self.nodes[link];
        let client = Client::new(&format!("http://{}", node.config.api_address), &node.config.read_only_api_token);
        let (mut set_offs, invoices) = (
            self.read_export(link, &client).1,
            client.list_all::<Value>("/v1/invoices", &[("trustline_id", &self.ids[link])]).unwrap(),
        );
        let over_limit =
            get_cents(&trustline["receivables"]["over_limit"]) - get_cents(&trustline["payables"]["over_limit"]);
        [(link, 1, "receivables"), (link + 3, -1, "payables")].map(|(account, sign, field)| {
            let read_invoice = |item: &Value| {
                let (_, index) = parse_number(item["number"].as_str()?).filter(|(other, _)| *other == account)?;
                let (remainder, held_amount, causes) =
                    (get_cents(&item["remainder"]), get_cents(&item["held_amount"]), item["causes"].as_array()?);
                let [is_excluded, is_raised] =
                    ["excluded", "increase"].map(|cause| causes.iter().any(|part| part["cause"] == cause));
                let clearable =
                    remainder - held_amount - causes.iter().map(|part| get_cents(&part["amount"])).sum::<Cents>();
                Some((index, InvoiceView { remainder, clearable, is_held: held_amount > 0, is_excluded, is_raised }))
            };
            AccountView {
                balance: sign * get_cents(&trustline["balance"]),
                over_limit: sign * over_limit,
                clearable: get_cents(&trustline[field]["clearable"]),
                provisional: (sign * get_cents(&trustline["provisional"])).max(0),
                reserved: 0,
                has_reservation: trustline["reserved"] != "0.00" || trustline["unlocked"] != "0.00",
                unlocked: get_cents(&trustline["unlocked"]).abs(),
                invoices: invoices.iter().filter_map(read_invoice).collect(),
                other_open_amount: (invoices.iter())
                    .filter(|item| {
                        field.starts_with(item["direction"].as_str().unwrap()) && read_invoice(item).is_none()
                    })
                    .map(|item| get_cents(&item["remainder"]))
                    .sum(),
                set_offs: std::mem::take(&mut set_offs[account]),
            }
        })
    }

    fn get_backup_path(&self, firm: usize) -> String {
        self.nodes[firm].data_directory.with_extension("backup").to_str().unwrap().into()
    }
}

impl Backend for ProcessBackend {
    fn send_request(&mut self, firm: usize, request: &Request) -> Response {
        let client = &self.nodes[firm].client;
        let response = match request.clone() {
            Request::Import(query, file) => client.post_bytes(&format!("/v1/imports?{query}"), &[], file.as_bytes()),
            Request::BankStatement(query, file) => {
                client.post_bytes(&format!("/v1/bank-statements?{query}"), &[], file.as_bytes())
            }
            Request::Document(link, mut body) => {
                body["trustline_id"] = json!(self.ids[link]);
                client.post("/v1/documents", &body)
            }
            Request::Resolution(id, resolution) => client.post(
                &format!("/v1/transfers/{id}/resolution"),
                &json!({"resolution": resolution, "decision": "record"}),
            ),
            Request::ReleaseExclusion(link, invoice) => client.post(
                "/v1/exclusions",
                &json!({"trustline_id": self.ids[link], "invoices": [invoice], "excluded": false}),
            ),
            Request::Source(source, first_day) => {
                client.put("/v1/source", &json!({"source": source, "from": first_day.map(get_date)}))
            }
            Request::PostedThrough(day) => client.put("/v1/posted-through", &json!({"day": get_date(day)})),
            Request::Limit(link, limit) => client.put(
                &self.format_path(link, "/limits"),
                &json!({"granted_limit": format_cents(limit), "accepted_limit": format_cents(limit)}),
            ),
            Request::Corrections(link, is_allowed) => {
                client.put(&self.format_path(link, "/set-off"), &json!({"corrections": is_allowed}))
            }
            Request::Finalize(link) => client.post(&self.format_path(link, "/finalize"), &json!({})),
            Request::PaymentRun(_) => unreachable!("only histories in memory suspend the windows"),
        };
        response.map_err(|error| error.to_string())
    }

    fn interrupt_request(&mut self, firm: usize, request: &Request, step_count: usize) {
        self.write_control(WRITE_COUNT_OFFSET, 1 + (step_count * step_count) as i64);
        self.write_control(VICTIM_OFFSET, self.nodes[firm].get_pid().as_raw_nonzero().get().into());
        self.send_request(firm, request).ok();
        self.nodes[firm].stop(Signal::KILL);
        self.write_control(VICTIM_OFFSET, 0);
        self.nodes[firm].start();
    }

    fn list_transfers(&mut self, firm: usize) -> Vec<Value> {
        self.nodes[firm].client.list_all("/v1/transfers", &[]).unwrap()
    }

    fn export_set_offs(&mut self, firm: usize) -> (u64, [SetOffs; 6]) {
        let (number, set_offs) = self.read_export(firm, &self.nodes[firm].client);
        (number.unwrap(), set_offs)
    }

    fn read_link(&mut self, link: usize) -> [AccountView; 2] {
        wait_until("both ends agree, and no entry follows while the lists are read", || {
            let Some(trustline) = self.read_agreed_trustline(link) else { return false };
            let fields = ["head_hash", "receivables", "payables"].map(|field| &trustline[field]);
            let key = json!([self.elapsed_seconds, fields]);
            if self.views[link].as_ref().is_some_and(|(old_key, _)| *old_key == key) {
                return true;
            }
            let views = self.build_views(link, &trustline);
            let is_current =
                self.read_agreed_trustline(link).is_some_and(|view| view["head_hash"] == trustline["head_hash"]);
            self.views[link] = is_current.then_some((key, views));
            is_current
        });
        self.views[link].clone().unwrap().1
    }

    fn sum_lifts(&mut self, link: usize) -> Cents {
        let entries: Vec<Value> = self.nodes[link].client.list_all(&self.format_path(link, "/entries"), &[]).unwrap();
        let is_committed = |reserve: &&Value| {
            reserve["kind"] == "reserve"
                && entries
                    .iter()
                    .any(|settle| settle["lift_id"] == reserve["lift_id"] && settle["outcome"] == "committed")
        };
        let is_decrease =
            |reserve: &Value| (reserve["creditor"] == FIRM_NAMES[link]) == (reserve["direction"] == "cancel");
        entries
            .iter()
            .filter(is_committed)
            .map(|reserve| get_cents(&reserve["amount"]) * if is_decrease(reserve) { 1 } else { -1 })
            .sum()
    }

    fn start_day(&mut self, day: Day) {
        self.set_clocks(i64::from(day) * 86_400);
    }

    fn run_lifts(&mut self) {
        let deadline = Instant::now() + LIFT_TIMEOUT;
        while self.absent_firm.is_none()
            && Instant::now() < deadline
            && (0..3).all(|link| self.read_link(link)[0].clearable > 0)
        {
            std::thread::sleep(LIFT_TIMEOUT / 10);
        }
    }

    fn set_clearing(&mut self, firm: usize, is_enabled: bool) {
        self.nodes[firm].client.put::<Value>("/v1/clearing", &json!({"enabled": is_enabled})).unwrap();
        self.is_clearing = is_enabled;
        self.wait_for_links();
    }

    fn set_online(&mut self, firm: usize, is_online: bool) {
        self.absent_firm = (!is_online).then_some(firm);
        if is_online {
            return self.nodes[firm].start();
        }
        self.nodes[firm].stop(Signal::KILL);
    }

    fn write_backup(&mut self, firm: usize) {
        fs::remove_file(self.get_backup_path(firm)).ok();
        self.nodes[firm].run_json(&["backup", &self.get_backup_path(firm)]);
    }

    fn replace_disk(&mut self, firm: usize, is_empty: bool) {
        let (backup_path, node) = (self.get_backup_path(firm), &mut self.nodes[firm]);
        node.stop(Signal::KILL);
        if is_empty {
            ["", "-wal", "-shm"]
                .iter()
                .for_each(|suffix| _ = fs::remove_file(node.data_directory.join(format!("ledger.sqlite{suffix}"))));
        } else {
            fs::remove_dir_all(&node.data_directory).unwrap();
            node.run_json(&["restore", &backup_path]);
            node.reload_files();
        }
        node.start();
        self.set_clearing(firm, true);
    }
}
