//! A node that may be behind its recovery record acts on nothing stale, and a late holder revives nothing.

use std::fs;

use rustix::process::Signal;
use serde_json::{Value, json};
use sinbrook_client::Client;
use sinbrook_protocol::TrustlineId;
use sinbrook_store::config::Config;
use sinbrook_store::local_settings::LocalSettings;
use sinbrook_store::transfer_archive::{TRANSFERS_FILE_NAME, read_known_rows};

use crate::answers::{list_field, restore_backup, write_backup};
use crate::data_directory::{read_files, reset_directory};
use crate::format::{extract_archive, load_node};
use crate::invitations::{create_invitation, launch_without_listener};
use crate::keys::replace_key;
use crate::recovery::store_record;
use crate::rollbacks::wait_until_recovered;
use crate::support::{TestNode, format_day, get_error, open_trustline, wait_for_agreement, wait_until};

const IBANS: [&str; 2] = ["DE89370400440532013000", "GB82WEST12345698765432"];

/// A running mill, its only holder, and a customer.
struct Firms {
    mill: TestNode,
    holder: TestNode,
    customer: TestNode,
    /// That of the mill and the customer.
    trustline: TrustlineId,
}

impl Firms {
    fn launch() -> Self {
        let (mut mill, [holder, customer]) = (TestNode::create("Mill"), ["Holder", "Customer"].map(TestNode::launch));
        mill.config.recovery_holder_count = Some(1);
        mill.save_config_and_start();
        open_trustline(&holder, &mill);
        store_record(&mill);
        let trustline = open_trustline(&customer, &mill);
        Self { mill, holder, customer, trustline }
    }

    fn store_record(&self) {
        wait_until("the holder is current", || {
            self.mill.run_json(&["recovery", "--store"])["holders"][0]["current"] == true
        });
    }

    /// Stops the holder once it is current, and starts the mill from `backup`.
    fn restore_without_holder(&mut self, backup: &str) {
        self.store_record();
        self.holder.stop(Signal::TERM);
        restore_backup(&mut self.mill, backup);
        self.mill.start();
    }

    fn start_holder(&mut self) {
        self.holder.start();
        wait_until_recovered(&self.mill);
        wait_for_agreement(
            &self.mill,
            &self.holder,
            TrustlineId::from_keys(self.mill.public_key, self.holder.public_key),
        );
    }
}

fn add_owner_token(node: &TestNode, name: &str) -> Client {
    let login = node.run_json(&["login", "add", name, "--role", "owner", "--token"]);
    Client::new(&node.config.get_api_url(), login["secret"].as_str().unwrap())
}

#[test]
fn restored_node_refuses_each_change_that_it_would_derive_from_its_state() {
    let mut firms = Firms::launch();
    firms.restore_without_holder(&write_backup(&firms.mill));
    let client = &firms.mill.client;
    for path in ["accounts/import", "bank-statements", "imports", "imports/batch", "transfers/1/resolution"] {
        assert_eq!(get_error(client.post::<Value>(&format!("/v1/{path}"), &())), (503, "catching_up".into()), "{path}");
    }
    for (path, request) in [
        ("source", json!({"source": "books"})),
        ("posted-through", json!({})),
        ("clearing", json!({"default_set_off": {"delay_hours": 1}})),
    ] {
        assert_eq!(get_error(client.put::<Value>(&format!("/v1/{path}"), &request)).0, 503, "{path}");
    }
    assert_eq!(firms.mill.post_invoice(firms.trustline, "1", "5.00").unwrap(), "queued");
    firms.start_holder();
    firms.mill.run_json(&["source", "books"]);
}

#[test]
fn restore_suspends_the_logins_and_invitations_of_its_backup_until_a_holder_answers() {
    let mut firms = Firms::launch();
    let [kept, revoked] = ["kept", "revoked"].map(|name| add_owner_token(&firms.mill, name));
    let invitation = firms.mill.run_json(&["invite"])["invitation"].take();
    firms.store_record();
    let backup = write_backup(&firms.mill);
    firms.mill.run_json(&["login", "revoke", "revoked"]);
    firms.restore_without_holder(&backup);
    assert_eq!([&kept, &revoked].map(|client| get_error(client.get::<Value>("/v1/access", &[])).0), [503; 2]);
    firms.start_holder();
    kept.get::<Value>("/v1/access", &[]).unwrap();
    assert_eq!(get_error(revoked.get::<Value>("/v1/access", &[])).0, 401);
    TestNode::launch("Kiosk").run_json(&["accept", invitation.as_str().unwrap(), "--yes"]);
}

#[test]
fn late_holder_revives_no_login_or_invitation_after_a_confirmed_restore() {
    let mut firms = Firms::launch();
    let backup = write_backup(&firms.mill);
    let (earlier, _) = (add_owner_token(&firms.mill, "earlier"), firms.mill.run_json(&["invite"]));
    firms.restore_without_holder(&backup);
    firms.mill.run_json(&["clearing", "on"]);
    let later = add_owner_token(&firms.mill, "later");
    firms.start_holder();
    for _ in 0..2 {
        assert_eq!(get_error(earlier.get::<Value>("/v1/access", &[])).0, 401);
        assert_eq!(later.list_all::<Value>("/v1/invitations", &[]).unwrap(), [] as [Value; 0]);
        firms.mill.stop(Signal::KILL);
        firms.mill.start();
    }
}

#[test]
fn block_of_a_restored_node_covers_the_key_that_its_holder_returns() {
    let mut firms = Firms::launch();
    let backup = write_backup(&firms.mill);
    let replace_customer_key = |customer: &mut TestNode| {
        customer.stop(Signal::TERM);
        let key = replace_key(customer, &[]);
        customer.start();
        key
    };
    let (key, path) =
        (replace_customer_key(&mut firms.customer), format!("/v1/trustlines/{}/signing-key", firms.trustline));
    firms.mill.client.put::<Value>(&path, &json!({"signing_key": key})).unwrap();
    wait_for_agreement(&firms.mill, &firms.customer, firms.trustline);
    firms.restore_without_holder(&backup);
    firms.mill.run_json(&["block", "Customer"]);
    firms.start_holder();
    let view = json!(firms.mill.get_trustline(firms.trustline).unwrap());
    assert!(view["peer_signing_key"] == key && view["clearing"]["state"] == "key_blocked", "{view}");
    assert!(firms.mill.client.put::<Value>(&path, &json!({"signing_key": key})).is_err());

    let key = replace_customer_key(&mut firms.customer);
    firms.mill.client.put::<Value>(&path, &json!({"signing_key": key})).unwrap();
    wait_for_agreement(&firms.mill, &firms.customer, firms.trustline);
}

#[test]
fn logs_end_with_the_latest_source_and_account_after_a_late_holder() {
    let mut firms = Firms::launch();
    firms.mill.run_json(&["source", "books"]);
    firms.mill.run_json(&["bank-details", "--iban", IBANS[0]]);
    let backup = write_backup(&firms.mill);
    firms.mill.run_json(&["source", "typed"]);
    firms.mill.run_json(&["bank-details", "--iban", IBANS[1]]);
    // The late holder then also restarts the mill.
    firms.mill.stop(Signal::TERM);
    firms.mill.config.postal_address = Some("1 Mill Lane".into());
    firms.mill.save_config_and_start();
    let kiosk = TestNode::launch("Kiosk");
    let (trustline, get_iban) = (open_trustline(&firms.mill, &kiosk), || {
        kiosk.run_json(&["supplier-accounts"])["items"][0]["stated"]["iban"].clone()
    });
    wait_until("the kiosk has the account", || get_iban() == IBANS[1]);
    firms.restore_without_holder(&backup);
    firms.mill.run_json(&["clearing", "on"]);
    let list_sources = |mill: &TestNode| {
        let accounts = list_field(mill, "/v1/trustlines", "receivables");
        Vec::from_iter(accounts.as_array().unwrap().iter().map(|account| account["source"].clone()))
    };
    wait_until("the confirmed source is in each log", || list_sources(&firms.mill) == ["books"; 3]);
    firms.holder.start();
    wait_until("the mill has restarted", || firms.mill.read_log().matches("the node is running").count() == 2);
    wait_until("the later source is in each log", || list_sources(&firms.mill) == ["typed"; 3]);
    wait_for_agreement(&firms.mill, &kiosk, trustline);
    assert_eq!(get_iban(), IBANS[1]);
}

#[test]
fn old_copy_pays_nothing_and_shows_no_secret_to_a_login_until_a_holder_answers() {
    let mut firms = Firms::launch();
    let revoked = add_owner_token(&firms.mill, "revoked");
    firms.mill.run_json(&["bank-details", "--iban", IBANS[0]]);
    firms.customer.stop(Signal::TERM);
    firms.mill.stop(Signal::TERM);
    let files = read_files(&firms.mill);
    firms.mill.start();
    firms.mill.run_json(&["login", "revoke", "revoked"]);
    firms.store_record();
    firms.holder.stop(Signal::TERM);
    firms.mill.stop(Signal::TERM);
    reset_directory(&firms.mill, &files);
    firms.mill.start();
    let post_run = || firms.mill.client.post::<Value>("/v1/payment-runs", &json!({"due_by": format_day(0)}));
    assert_eq!(get_error(post_run()), (503, "catching_up".into()));
    revoked.put::<Value>("/v1/clearing", &json!({"enabled": true})).unwrap();
    post_run().unwrap();
    for path in ["/v1/recovery/phrase", "/v1/backup", "/v1/logins", "/v1/key/replace"] {
        assert_eq!(get_error(revoked.post::<Value>(path, &())).0, 503, "{path}");
    }
}

#[test]
fn recover_takes_the_latest_edit_of_each_setting_from_the_partner_or_the_holder() {
    let mut firms = Firms::launch();
    let edit_config = |mill: &mut TestNode, edit: fn(&mut Config)| {
        mill.stop(Signal::TERM);
        edit(&mut mill.config);
        mill.save_config_and_start();
    };
    let wait_for_locator = |firms: &Firms| {
        // The locator precedes this invoice on the connection.
        wait_for_agreement(&firms.mill, &firms.customer, firms.trustline);
        firms.mill.post_invoice(firms.trustline, &firms.mill.config.name, "1").unwrap();
        wait_for_agreement(&firms.mill, &firms.customer, firms.trustline);
    };
    for is_holder_later in [true, false] {
        wait_for_locator(&firms);
        firms.store_record();
        if is_holder_later {
            firms.customer.stop(Signal::TERM);
            edit_config(&mut firms.mill, |config| {
                (config.name, config.clearing, config.backup_directory) =
                    ("Second".into(), false, Some("backups".into()));
            });
            firms.store_record();
        } else {
            firms.holder.stop(Signal::TERM);
            edit_config(&mut firms.mill, |config| (config.name, config.backup_directory) = ("Third".into(), None));
            wait_for_locator(&firms);
        }
        let Firms { mill, holder, customer, .. } = &mut firms;
        mill.stop(Signal::KILL);
        fs::remove_dir_all(&mill.data_directory).unwrap();
        if is_holder_later {
            customer.start()
        } else {
            holder.start()
        }
        let arguments = ["recover", "--partner", customer.config.advertised_address.as_deref().unwrap()];
        assert!(mill.build_command(&arguments).output().unwrap().status.success());
        mill.start();
        wait_until("the node has recovered", || {
            mill.client.get::<Value>("/v1/recovery", &[]).is_ok_and(|recovery| recovery["state"] == "running")
        });
        let Config { api_token, read_only_api_token, .. } = mill.config.clone();
        assert_eq!(
            Config { api_token, read_only_api_token, ..Config::load(&mill.data_directory).unwrap() },
            mill.config
        );
        assert_eq!((mill.get_status().name, mill.get_status().clearing), (mill.config.name.clone(), false));
    }
}

#[test]
fn settings_have_the_bank_rows_of_release_0_4_0() {
    let (archive, first_date) = (extract_archive(u8::MAX), Some(jiff::civil::date(2000, 1, 1)));
    let mut row_count = 0;
    for name in ["brewery", "orchard", "winery"] {
        let mut node = load_node(&archive, name);
        node.start();
        node.stop(Signal::TERM);
        let read_rows = || {
            let credits = LocalSettings::load(&node.data_directory).unwrap().unassigned_credits;
            (read_known_rows(&node.data_directory, first_date).unwrap(), credits)
        };
        let expected = read_rows();
        row_count += expected.0.0.len();
        fs::remove_file(node.data_directory.join(TRANSFERS_FILE_NAME)).ok();
        assert_eq!(read_rows(), expected, "{name}");
    }
    assert!(row_count > 0);
}

#[test]
fn owner_signs_in_with_its_next_password_after_a_lost_response_to_a_key_replacement() {
    let node = TestNode::launch("Mill");
    let start_session = |path, request| Client::new(&node.config.get_api_url(), "").post::<Value>(path, &request);
    let build_sign_in = |password| json!({"name": "Anna", "password": password});
    let request = json!({"recovery_phrase": node.phrase, "name": "Anna", "password": "rye and barley"});
    let connect = |session: Value| Client::new(&node.config.get_api_url(), session["token"].as_str().unwrap());
    let request_body = json!({"replaced_key": node.public_key, "password": "wheat and oats"});
    assert_eq!(get_error(node.client.post::<Value>("/v1/key/replace", &request_body)).0, 422);
    connect(start_session("/v1/setup", request).unwrap()).post::<Value>("/v1/key/replace", &request_body).unwrap();
    wait_until("the node has restarted", || node.read_log().matches("the node is running").count() == 2);
    assert_eq!(get_error(start_session("/v1/session", build_sign_in("rye and barley"))).0, 401);
    let owner = connect(start_session("/v1/session", build_sign_in("wheat and oats")).unwrap());
    assert_eq!(owner.get::<Value>("/v1/recovery", &[]).unwrap()["needs_phrase"], true);
    assert!(!owner.get::<Value>("/v1/audit", &[]).unwrap().to_string().contains("wheat"));
}

#[test]
fn restored_directory_writes_no_export_and_takes_no_unknown_token_for_a_revoked_one() {
    let mut firms = Firms::launch();
    let backup = write_backup(&firms.mill);
    let later = add_owner_token(&firms.mill, "later");
    firms.restore_without_holder(&backup);
    assert_eq!(get_error(later.get::<Value>("/v1/access", &[])).0, 503);
    firms.mill.stop(Signal::TERM);
    assert!(firms.mill.run_failing(&["backup", "--move", &format!("{backup}.export")]).contains("cannot move yet"));
    assert!(firms.mill.data_directory.join("holders.json").exists());
}

#[test]
fn init_beside_a_ledger_keeps_the_settings_that_it_has_no_option_for() {
    let mut node = TestNode::create("Mill");
    (node.config.clearing, node.config.recovery_holder_count) = (false, Some(1));
    node.save_config_and_start();
    node.stop(Signal::TERM);
    fs::remove_file(node.data_directory.join("config.toml")).unwrap();
    let address = node.config.api_address.to_string();
    let arguments = ["init", "--name", "Mill AG", "--currency", "EUR", "--no-listen", "--api-address", &address];
    assert!(node.build_command(&arguments).output().unwrap().status.success());
    node.start();
    let config = Config::load(&node.data_directory).unwrap();
    assert_eq!((&*config.name, config.listen_address), ("Mill AG", None));
    assert_eq!((config.clearing, config.recovery_holder_count), (false, Some(1)));
}

#[test]
fn no_inverted_bit_in_the_copy_of_the_decisions_changes_a_setting() {
    let mut firms = Firms::launch();
    firms.mill.run_json(&["write-off", "Customer"]);
    firms.mill.run_json(&["write-off", "Customer", "--undo"]);
    firms.mill.stop(Signal::TERM);
    let (directory, path) = (&firms.mill.data_directory, firms.mill.data_directory.join("decisions.jsonl"));
    let (expected, bytes) = (LocalSettings::load(directory).unwrap(), fs::read(&path).unwrap());
    // The lines are independent, so one file tests every bit.
    let line = bytes.split_inclusive(|&byte| byte == b'\n').next().unwrap();
    let invert_bit = |index: usize| {
        let mut line = line.to_vec();
        line[index / 8] ^= 1 << (index % 8);
        line
    };
    fs::write(&path, Vec::from_iter((0..8 * line.len()).flat_map(invert_bit))).unwrap();
    drop(sinbrook_store::database::Store::open(directory).unwrap());
    assert_eq!(LocalSettings::load(directory).unwrap(), expected);
}

#[test]
fn acceptance_of_a_backup_waits_until_a_holder_has_told_whether_it_has_ended() {
    let (mut inviter, mut node) = (launch_without_listener("Mill"), TestNode::launch("Bakery"));
    let invitation =
        create_invitation(&inviter, &["--peer-address", node.config.advertised_address.as_deref().unwrap()]);
    inviter.stop(Signal::TERM);
    assert_eq!(node.run_json(&["accept", &invitation, "--yes"])["state"], "waiting");
    let backup = write_backup(&node);
    restore_backup(&mut node, &backup);
    node.start();
    inviter.start();
    wait_until("an offer is refused", || inviter.read_log().contains("cannot offer an invitation"));
    assert_eq!(node.get_status().trustline_count + inviter.get_status().trustline_count, 0);
}

#[test]
fn no_day_is_attested_on_a_log_that_has_not_caught_up_since_a_restore() {
    let mut firms = Firms::launch();
    let backup = write_backup(&firms.mill);
    firms.customer.stop(Signal::TERM);
    firms.restore_without_holder(&backup);
    firms.start_holder();
    let arguments = ["source", "bank", "--from", &format_day(0)];
    assert!(firms.mill.run_failing(&arguments).contains("Customer: this node was restored"));
    let output = firms.mill.build_command(&["posted-through", &format_day(-1)]).output().unwrap();
    assert!(format!("{output:?}").contains("Customer: this node was restored"), "{output:?}");
    assert_eq!(firms.mill.get_trustline(firms.trustline).unwrap().pending_count, 0);
    firms.customer.start();
    wait_for_agreement(&firms.mill, &firms.customer, firms.trustline);
    firms.mill.run_json(&arguments);
}
