//! A request runs to its end although its client disconnects.

use std::io::Write;
use std::net::TcpStream;

use super::files::{Transaction, write_csv};
use super::fixture::Mill;
use crate::support::wait_until;

#[test]
fn statement_is_booked_and_held_in_full_after_its_client_disconnects() {
    let mill = Mill::launch_with_invoices(&[("INV-1", 5000), ("INV-2", 300)]);
    let mut transactions = vec![Transaction::new(1, 1, "INV-1"); 2000];
    transactions.push(Transaction::new(2, 310, "INV-2"));
    let (body, config) = (write_csv(&transactions), &mill.node.config);
    let mut stream = TcpStream::connect(config.api_address).unwrap();
    let headers = format!("Host: node\r\nAuthorization: Bearer {}\r\nContent-Length: {}", config.api_token, body.len());
    write!(stream, "POST /v1/bank-statements HTTP/1.1\r\n{headers}\r\n\r\n{body}").unwrap();
    wait_until("the first payment is saved", || mill.node.get_trustline(mill.trustline).unwrap().balance.0 < 530_000);
    drop(stream);
    wait_until("every row is booked or held", || mill.get_debts() == (3300, 2990));
}
