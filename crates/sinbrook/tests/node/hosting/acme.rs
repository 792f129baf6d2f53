//! Certificates from an ACME server.

use std::net::TcpListener;
use std::path::Path;

use super::*;

/// Starts the ACME test server Pebble, for which every name leads to `host`.
fn start_authority(host: &TestHost, port: u16, certificate_directory: &Path) -> [OwnedProcess; 2] {
    let (ip_address, config_path) = (host.ip_address.to_string(), host.root.path().join("pebble.json"));
    let config = json!({"pebble": {
        "listenAddress": format!("127.0.0.1:{port}"), "tlsPort": HTTPS_PORT,
        "certificate": certificate_directory.join("self-signed.pem"), "privateKey": certificate_directory.join("self-signed.key"),
    }});
    fs::write(&config_path, config.to_string()).unwrap();
    let (mut name_server, mut authority) = (Command::new("pebble-challtestsrv"), Command::new("pebble"));
    let [dns_address, management_address] = [21453, 21455].map(|port| format!("{ip_address}:{port}"));
    name_server.args(["-defaultIPv4", &ip_address, "-dns01", &dns_address, "-management", &management_address]);
    name_server.args(["-defaultIPv6=", "-http01=", "-https01=", "-tlsalpn01="]);
    authority.args(["-dnsserver", &dns_address, "-config"]).arg(config_path);
    authority.envs([("PEBBLE_VA_NOSLEEP", "1"), ("PEBBLE_WFE_NONCEREJECT", "0")]);
    let processes = [name_server, authority]
        .map(|mut command| OwnedProcess(command.stdout(Stdio::null()).spawn().expect("install pebble")));
    wait_until("Pebble listens", || {
        TcpStream::connect(("127.0.0.1", port)).is_ok() && TcpStream::connect(&dns_address).is_ok()
    });
    processes
}

#[test]
fn obtains_a_certificate_for_each_new_firm_and_keeps_it() {
    let port = TcpListener::bind("127.0.0.1:0").unwrap().local_addr().unwrap().port();
    let url = format!("https://localhost:{port}/dir");
    let mut host = TestHost::create(&["--acme-email", "host@example.com", "--acme-directory-url", &url]);
    let certificate_directory = host.root.path().join("authority");
    let mut command = build_command(&["host", "init", "--domain", "localhost", "--host-directory"]);
    assert!(command.arg(&certificate_directory).output().unwrap().status.success());
    let authority = start_authority(&host, port, &certificate_directory);
    host.trusted_path = certificate_directory.join("self-signed.pem");
    host.start();
    let list_files = |path: &Path| Vec::from_iter(fs::read_dir(path).unwrap().map(|entry| entry.unwrap().path()));
    wait_until("the host has a certificate", || {
        let directories =
            list_files(&host.directory).into_iter().filter(|path| path.to_str().unwrap().contains("/acme-"));
        let mut paths = directories.flat_map(|path| list_files(&path));
        paths.find(|path| path.extension().unwrap() == "pem").map(|path| host.trusted_path = path).is_some()
    });
    host.add_firm("Mill");
    assert_eq!(host.send_request("mill.", "GET /health", "", "").0, 200);
    drop(authority);
    host.start();
    assert_eq!(["mill.", ""].map(|prefix| host.send_request(prefix, "GET /health", "", "").0), [200, 404]);
}
