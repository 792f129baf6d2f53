//! Named logins: roles, passwords, revocation and authors.

use std::fs;
use std::io::{Read, Write};
use std::net::TcpStream;
use std::path::Path;

use rustix::process::Signal;
use serde_json::{Value, json};
use sinbrook_client::{Client, ClientError};

use crate::support::{TestNode, get_error, launch_pair, wait_for_agreement, wait_until};

const PASSWORD: &str = "caf\u{e9} and barley";

fn connect_client(node: &TestNode, token: &Value) -> Client {
    Client::new(&node.config.get_api_url(), token.as_str().unwrap())
}

fn add_token(node: &TestNode, name: &str, role: &str) -> Value {
    node.run_json(&["login", "add", name, "--role", role, "--token"])["secret"].take()
}

fn post_without_token(node: &TestNode, path: &str, body: Value) -> Result<Value, ClientError> {
    connect_client(node, &json!("")).post(path, &body)
}

/// Returns the first session of a new person.
fn add_person(node: &TestNode, name: &str, role: &str) -> Value {
    let token = node.run_json(&["login", "add", name, "--role", role])["secret"].take();
    post_without_token(node, "/v1/setup", json!({"setup_token": token, "name": name, "password": PASSWORD})).unwrap()
}

fn sign_in(node: &TestNode, name: &str, password: &str) -> Result<Value, ClientError> {
    post_without_token(node, "/v1/session", json!({"name": name, "password": password}))
}

fn get_access_status(node: &TestNode, token: &Value) -> u16 {
    connect_client(node, token)
        .get::<Value>("/v1/access", &[])
        .map_or_else(|error| get_error::<()>(Err(error)).0, |_| 200)
}

/// Sends the head of a request whose body has `byte_count` bytes.
fn start_request(node: &TestNode, method: &str, path: &str, token: &Value, byte_count: usize) -> TcpStream {
    let (mut stream, token) = (TcpStream::connect(node.config.api_address).unwrap(), token.as_str().unwrap());
    let headers = format!("authorization: Bearer {token}\r\ncontent-length: {byte_count}\r\nexpect: 100-continue");
    write!(stream, "{} {path} HTTP/1.1\r\nhost: node\r\n{headers}\r\n\r\n", method.to_uppercase()).unwrap();
    stream
}

fn read_status(stream: &mut TcpStream) -> u16 {
    let mut bytes = [0; "HTTP/1.1 100 Continue\r\n\r\n".len()];
    stream.read_exact(&mut bytes).unwrap();
    str::from_utf8(&bytes[9..12]).unwrap().parse().unwrap()
}

#[test]
fn every_route_refuses_each_role_below_its_own() {
    let node = TestNode::launch("Bakery");
    let roles = ["read_only", "clerk", "owner"];
    let tokens = roles.map(|role| add_token(&node, role, &role.replace('_', "-")));
    let document: Value = node.client.get("/v1/openapi.json", &[]).unwrap();
    let mut public_paths = Vec::new();
    for (template, operations) in document["paths"].as_object().unwrap() {
        for (method, operation) in operations.as_object().unwrap() {
            let path = template.replace(['{', '}'], "");
            let call_route = |token: &Value| read_status(&mut start_request(&node, method, &path, token, 0));
            if call_route(&json!(node.config.api_token[1..])) != 401 {
                public_paths.push(template);
                continue;
            }
            let required_index = roles.iter().position(|role| operation["x-role"] == *role);
            let required_index = required_index.unwrap_or_else(|| panic!("{method} {template} is not in roles.rs"));
            assert!(required_index > 0 || method == "get" || ["/v1/password", "/v1/session"].contains(&&*path));
            let is_sensitive = [
                "backup",
                "id/bank-details",
                "accounts/batch",
                "phrase",
                "logins",
                "audit",
                "authors",
                "limits",
                "key/",
                "-key",
                "block",
            ];
            assert!(required_index == 2 || !is_sensitive.iter().any(|word| path.contains(word)), "{method} {path}");
            // `x-role` comes from the table under test, so this list is the independent bound of a clerk's changes.
            let clerk_segments = "account-code bank-statements documents exclusions finalize imports invoices outbox \
                                  payment-runs posted-through refusals store transfers";
            let has_clerk_segment = path.split('/').any(|part| clerk_segments.split(' ').any(|other| other == part));
            assert!(required_index != 1 || has_clerk_segment, "{method} {path}");
            for (index, token) in tokens.iter().enumerate().chain([(0, &json!(node.config.read_only_api_token))]) {
                let status = call_route(token);
                assert!(
                    status != 401 && (status == 403) == (index < required_index),
                    "{method} {path} {index}: {status}"
                );
            }
        }
    }
    assert_eq!(public_paths, ["/health", "/v1/firms", "/v1/openapi.json", "/v1/session", "/v1/setup"]);
    for (method, path) in [("get", "/v1/invitations?include%5Ftext=true"), ("post", "/v1/documents?raise_limit=true")] {
        assert_eq!(read_status(&mut start_request(&node, method, path, &tokens[1], 0)), 403);
    }
}

#[test]
fn clerk_withdraws_only_documents_that_a_clerk_may_issue() {
    let ([node, mut peer], trustline) = launch_pair();
    let clerk = connect_client(&node, &add_token(&node, "clerk", "clerk"));
    peer.stop(Signal::TERM);
    wait_until("the peer is offline", || !node.get_trustline(trustline).unwrap().connected);
    assert_eq!(node.post_invoice(trustline, "1", "5.00").unwrap(), "queued");
    node.run_json(&["limit", &trustline.to_string(), "--granted-limit", "0"]);
    node.run_json(&["bank-details", "--iban", "DE89370400440532013000"]);
    let list_queued = || node.client.get::<Value>("/v1/outbox", &[]).unwrap()["items"].as_array().unwrap().clone();
    wait_until("the bank details are queued", || list_queued().len() == 3);
    for item in list_queued() {
        let path = format!("/v1/trustlines/{trustline}/outbox/{}?force=true", item["id"].as_str().unwrap());
        if item["kind"] == "invoice" {
            clerk.delete(&path).unwrap();
        } else {
            assert_eq!(get_error(clerk.delete(&path)), (403, "forbidden".into()));
            node.client.delete(&path).unwrap();
        }
    }
}

#[test]
fn password_change_reset_and_revocation_end_access_at_once() {
    let node = TestNode::launch("Bakery");
    let first = add_person(&node, "Zo\u{eb} B", "clerk");
    let second = sign_in(&node, "ZO\u{cb} b", &PASSWORD.replace('\u{e9}', "e\u{301}")).unwrap();
    let change_password = |current: &str, password: &str| {
        let change = json!({"current_password": current, "password": password});
        connect_client(&node, &second["token"]).put::<Value>("/v1/password", &change)
    };
    let long_password = "x".repeat(100);
    assert_eq!(
        [change_password("wrong", PASSWORD), change_password(PASSWORD, "short")].map(|result| get_error(result).0),
        [422; 2]
    );
    let third = change_password(PASSWORD, &long_password).unwrap();
    assert_eq!([&first, &second, &third].map(|session| get_access_status(&node, &session["token"])), [401, 401, 200]);
    assert_eq!(get_error(sign_in(&node, "Zo\u{eb} B", &long_password[1..])).0, 401);

    let link = node.run_json(&["login", "reset", "zo\u{eb} b"])["secret"].take();
    assert_eq!([&third["token"], &link].map(|token| get_access_status(&node, token)), [401; 2]);
    let use_link =
        |name| post_without_token(&node, "/v1/setup", json!({"setup_token": link, "name": name, "password": PASSWORD}));
    assert_eq!(get_error(use_link("Owner")).0, 422);
    let fourth = use_link("Zo\u{eb} B").unwrap();
    assert_eq!(get_error(use_link("Zo\u{eb} B")).0, 401);
    connect_client(&node, &fourth["token"]).delete("/v1/session").unwrap();
    assert_eq!(get_access_status(&node, &fourth["token"]), 401);

    for command in [&["login", "role", "erp", "clerk"][..], &["login", "revoke", "erp"]] {
        node.client.delete("/v1/logins/erp").ok();
        let (token, body) = (add_token(&node, "erp", "owner"), br#"{"enabled": false}"#);
        assert_eq!(get_error(connect_client(&node, &token).delete("/v1/logins/ERP")).0, 409);
        let mut stream = start_request(&node, "put", "/v1/clearing", &token, body.len());
        assert_eq!(read_status(&mut stream), 100);
        node.run_json(command);
        stream.write_all(body).unwrap();
        assert_eq!((read_status(&mut stream), node.get_status().clearing), (401, true));
    }
}

#[test]
fn failed_attempts_of_others_leave_the_owner_its_browser_and_its_phrase() {
    let node = TestNode::launch("Bakery");
    let device_key = add_person(&node, "anna", "owner")["device_key"].take();
    assert!((0..10).all(|_| get_error(sign_in(&node, "anna", "wrong")).0 == 401));
    let sign_in_from = |key| {
        post_without_token(&node, "/v1/session", json!({"name": "anna", "password": PASSWORD, "device_key": key}))
    };
    assert_eq!(get_error(sign_in_from(json!("forged"))), (429, "too_many_attempts".into()));
    sign_in_from(device_key).unwrap();
    assert_eq!(get_error(sign_in(&node, "anna", &"x".repeat(9000))).0, 413);
    let use_phrase = |phrase| {
        post_without_token(&node, "/v1/setup", json!({"recovery_phrase": phrase, "name": "anna", "password": PASSWORD}))
    };
    assert_eq!(get_error(use_phrase(TestNode::create("Mill").phrase.clone())).0, 401);
    assert_eq!(get_access_status(&node, &use_phrase(node.phrase.clone()).unwrap()["token"]), 200);
}

/// Replaces the files of `target` whose names start with `prefix` by those of `source`.
fn replace_files(source: &Path, target: &Path, prefix: &str) {
    let list_names = |directory| fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().file_name());
    let has_prefix = |name: &std::ffi::OsString| name.to_str().unwrap().starts_with(prefix);
    list_names(target).filter(has_prefix).for_each(|name| fs::remove_file(target.join(name)).unwrap());
    list_names(source).filter(has_prefix).for_each(|name| _ = fs::copy(source.join(&name), target.join(name)).unwrap());
}

#[test]
fn revoked_login_does_not_return_with_an_old_disk_a_backup_or_the_record() {
    let ([mut node, mut holder], _) = launch_pair();
    let [kept, revoked] = ["kept", "revoked"].map(|name| add_token(&node, name, "clerk"));
    add_person(&node, "anna", "owner");
    wait_until("the holder has the record", || {
        node.run_json(&["recovery", "--store"])["holders"][0]["current"] == true
    });
    let (old_copy, backup) = (tempfile::tempdir().unwrap(), node.data_directory.with_extension("backup"));
    node.run_json(&["backup", backup.to_str().unwrap()]);
    node.stop(Signal::TERM);
    replace_files(&node.data_directory, old_copy.path(), "");
    node.start();
    wait_until("the holder is current", || node.run_json(&["recovery"])["holders"][0]["current"] == true);
    node.run_json(&["login", "revoke", "revoked"]);
    for loss in ["ledger", "directory", "backup", "everything"] {
        node.stop(Signal::KILL);
        match loss {
            "ledger" => replace_files(old_copy.path(), &node.data_directory, "ledger.sqlite"),
            "directory" => replace_files(old_copy.path(), &node.data_directory, ""),
            _ => {
                fs::remove_dir_all(&node.data_directory).unwrap();
                let (path, address) = (backup.to_str().unwrap(), holder.config.advertised_address.as_deref().unwrap());
                let arguments =
                    if loss == "backup" { vec!["restore", path] } else { vec!["recover", "--partner", address] };
                assert!(node.build_command(&arguments).output().unwrap().status.success());
            }
        }
        // Only an old copy of the whole directory needs a holder to tell.
        if loss != "directory" {
            holder.stop(Signal::TERM);
        }
        node.start();
        assert_ne!(get_access_status(&node, &revoked), 200, "{loss}");
        if loss != "directory" {
            holder.start();
        }
        wait_until("the other logins work", || get_access_status(&node, &kept) == 200);
        assert_eq!(get_access_status(&node, &revoked), 401, "{loss}");
        sign_in(&node, "anna", PASSWORD).unwrap();
    }
    node.stop(Signal::TERM);
    node.run_json(&["replace-key", "--yes"]);
    node.start();
    assert_eq!([get_access_status(&node, &kept), get_error(sign_in(&node, "anna", PASSWORD)).0], [401; 2]);
}

#[test]
fn restore_that_no_holder_completes_suspends_and_then_ends_earlier_logins() {
    let mut node = TestNode::launch("Bakery");
    let token = add_token(&node, "erp", "clerk");
    node.stop(Signal::KILL);
    replace_files(tempfile::tempdir().unwrap().path(), &node.data_directory, "ledger.sqlite");
    node.start();
    let later_token = add_token(&node, "later", "clerk");
    assert_eq!([&token, &later_token].map(|token| get_access_status(&node, token)), [503, 200]);
    node.run_json(&["clearing", "on"]);
    assert_eq!([&token, &later_token].map(|token| get_access_status(&node, token)), [401, 200]);
}

#[test]
fn author_is_as_durable_as_its_document_and_stays_with_its_firm() {
    let ([mut node, peer], id) = launch_pair();
    let [first, second] =
        ["first author", "second author"].map(|name| connect_client(&node, &add_token(&node, name, "clerk")));
    let post_invoice = |client: &Client, number: &str, amount: &str| {
        client.post::<Value>("/v1/invoices", &json!({"trustline_id": id, "number": number, "amount": amount}))
    };
    post_invoice(&first, "A-1", "5").unwrap();
    post_invoice(&second, "a-01", "5").unwrap();
    post_invoice(&second, "A-1", "6").unwrap_err();
    post_invoice(&second, "refused", "2000000").unwrap_err();
    let file = format!("customer,number,amount\n{},imported,7\n", peer.config.name);
    second.post_bytes::<Value>("/v1/imports", &[], file.as_bytes()).unwrap();
    post_invoice(&first, "last", "5").unwrap();
    node.stop(Signal::KILL);
    node.start();
    wait_for_agreement(&node, &peer, id);

    let list_authors =
        |page: Value| Vec::from_iter(page["items"].as_array().unwrap().iter().map(|item| item["author"].clone()));
    for (number, expected) in
        [("a1", &["first author"][..]), ("refused", &[]), ("imported", &["second author"]), ("last", &["first author"])]
    {
        assert_eq!(list_authors(node.run_json(&["audit", &peer.config.name, number])), expected, "{number}");
    }
    let page = node.run_json(&["audit", "--limit", "2"]);
    let refusal = node.run_json(&["audit", "--cursor", page["next_cursor"].as_str().unwrap()])["items"][0].take();
    assert_eq!(list_authors(page), ["first author", "second author"]);
    assert_eq!((&refusal["values"]["number"], &refusal["failed"]), (&json!("refused"), &json!(true)));
    for entry in fs::read_dir(&peer.data_directory).unwrap() {
        assert!(
            !String::from_utf8_lossy(&fs::read(entry.unwrap().path()).unwrap_or_default()).contains("first author")
        );
    }
}
