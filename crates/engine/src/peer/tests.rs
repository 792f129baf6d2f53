//! Tests of a connection's framing, limits and precedence over a loopback socket.

use std::net::{TcpListener, TcpStream};
use std::sync::Arc;
use std::time::{Duration, Instant};

use mio::{Events, Interest, Poll, Token};
use rustls::{ClientConfig, ClientConnection, ServerConnection};
use sinbrook_protocol::ledger::Rejection;
use sinbrook_protocol::wire::{Frame, LedgerMessage, MAX_FRAME_BYTES, Message};
use sinbrook_protocol::{Identity, Signer};
use tokio_rustls::{TlsAcceptor, TlsConnector};

use super::handshake::into_connection;
use super::messages::{Stream, read_message, write_message};
use super::tls;
use crate::transport::{Connection, ConnectionPath, Packet, Selection};

/// Only bounds a failing test.
const EVENT_TIMEOUT: Duration = Duration::from_secs(30);

/// Returns the sockets and TLS states of a dialer with `client_config`, and of a listener, after their handshake.
fn run_handshake(client_config: ClientConfig, listener: &Identity) -> [(TcpStream, rustls::Connection); 2] {
    let socket = TcpListener::bind("127.0.0.1:0").unwrap();
    let mut outbound = TcpStream::connect(socket.local_addr().unwrap()).unwrap();
    let (mut inbound, address) = socket.accept().unwrap();
    let mut client = ClientConnection::new(Arc::new(client_config), address.ip().into()).unwrap();
    let mut server = ServerConnection::new(Arc::new(tls::build_configs(listener).1)).unwrap();
    std::thread::scope(|scope| {
        scope.spawn(|| client.complete_io(&mut outbound).unwrap());
        server.complete_io(&mut inbound).unwrap();
    });
    [(outbound, client.into()), (inbound, server.into())]
}

/// Returns the sockets and TLS states of the dialing and the listening end.
pub fn connect_tls_pair() -> [(TcpStream, rustls::Connection); 2] {
    let [dialer, listener] = [[1; 32], [2; 32]].map(Identity::from_seed);
    let ends = run_handshake(tls::build_configs(&dialer).0, &listener);
    assert_eq!(tls::get_peer_key(&ends[0].1), Ok(listener.get_public_key()));
    assert_eq!(tls::get_peer_key(&ends[1].1), Ok(dialer.get_public_key()));
    ends
}

/// Returns the dialing and the listening end.
fn connect_pair(selection: Option<Selection>) -> [Connection; 2] {
    connect_tls_pair().map(|(socket, tls)| {
        socket.set_nonblocking(true).unwrap();
        Connection::new(mio::net::TcpStream::from_std(socket), tls, Vec::new(), selection, ConnectionPath::Accepted)
            .unwrap()
    })
}

#[test]
fn refuses_a_peer_that_names_no_protocol() {
    let [dialer, listener] = [[1; 32], [2; 32]].map(Identity::from_seed);
    let mut client_config = tls::build_configs(&dialer).0;
    client_config.alpn_protocols.clear();
    for (_, tls) in run_handshake(client_config, &listener) {
        assert_eq!(tls::get_peer_key(&tls), Err(rustls::Error::NoApplicationProtocol));
    }
}

fn build_frame(byte_count: usize) -> Packet {
    let messages = vec![Message::Ledger(LedgerMessage::Reject {
        nonce: 1,
        rejection: Rejection::Invalid("x".repeat(byte_count)),
    })];
    Packet::Frame(Frame { messages, ..Frame::default() })
}

/// Sends `frames`, and reads them in pieces of at most `read_bytes`. Like the engine, it reads only after an event
/// or a result that asks for more.
fn transfer_frames(frames: &[Packet], read_bytes: usize) -> std::io::Result<Vec<Packet>> {
    let [mut sender, mut receiver] = connect_pair(None);
    frames.iter().for_each(|frame| sender.queue_message(frame, &mut Vec::new()).unwrap());
    let (mut received, mut buffer) = (Vec::new(), vec![0; read_bytes]);
    let (mut poll, mut events) = (Poll::new()?, Events::with_capacity(2));
    poll.registry().register(sender.get_socket(), Token(0), Interest::WRITABLE)?;
    poll.registry().register(receiver.get_socket(), Token(1), Interest::READABLE)?;
    while received.len() < frames.len() {
        sender.flush()?;
        poll.poll(&mut events, Some(EVENT_TIMEOUT))?;
        assert!(!events.is_empty(), "read_socket left input that no event announces");
        let mut has_more = events.iter().any(|event| event.is_readable());
        while has_more {
            has_more = receiver.read_socket(&mut buffer)?;
            receiver.drain_packets(|frame| received.push(frame))?;
        }
    }
    Ok(received)
}

#[test]
fn reassembles_frames_from_reads_of_any_size() {
    let frames = [0, 20_000, 3, 100].map(build_frame);
    for read_bytes in [1, 7, 4096, 1 << 18] {
        assert!(transfer_frames(&frames, read_bytes).unwrap() == frames, "read_bytes = {read_bytes}");
    }
    let large_frames = [MAX_FRAME_BYTES - 100, 5, MAX_FRAME_BYTES - 100].map(build_frame);
    assert!(transfer_frames(&large_frames, 1 << 18).unwrap() == large_frames);
}

#[tokio::test]
async fn keeps_the_whole_and_the_partial_records_that_the_handshake_has_read_ahead() {
    let (client_config, server_config) = tls::build_configs(&Identity::from_seed([1; 32]));
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let outbound = tokio::net::TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
    let (inbound, address) = listener.accept().await.unwrap();
    let (client, server) = tokio::join!(
        TlsConnector::from(Arc::new(client_config)).connect(address.ip().into(), outbound.into()),
        TlsAcceptor::from(Arc::new(server_config)).accept(inbound.into())
    );
    let (mut sender, mut receiver) = (Stream::from(client.unwrap()), Stream::from(server.unwrap()));
    // One read of rustls ends within the last frame.
    let frames = [1, 100, 10_000].map(build_frame);
    for frame in &frames {
        write_message(&mut sender, frame).await.unwrap();
    }
    let mut received = vec![read_message::<Packet>(&mut receiver).await.unwrap()];
    let mut connection = into_connection(receiver, None, ConnectionPath::Accepted).unwrap();
    let deadline = Instant::now() + EVENT_TIMEOUT;
    while received.len() < frames.len() && Instant::now() < deadline {
        connection.read_socket(&mut [0; 1000]).unwrap();
        connection.drain_packets(|packet| received.push(packet)).unwrap();
    }
    assert!(received == frames);
}

/// The socket is polled edge-triggered, so input would stay unread after a wrong `false`.
#[test]
fn read_reports_whether_the_socket_has_more_input() {
    let [mut sender, mut receiver] = connect_pair(None);
    let frame = build_frame(1_000);
    sender.queue_message(&frame, &mut Vec::new()).unwrap();
    sender.flush().unwrap();
    while receiver.get_socket().peek(&mut [0]).is_err() {}
    let (mut received, mut buffer) = (Vec::new(), [0; 100]);
    let read_count = (1..100).find(|_| !receiver.read_socket(&mut buffer).unwrap());
    receiver.drain_packets(|packet| received.push(packet)).unwrap();
    assert!(received == [frame] && read_count == Some(11), "{read_count:?} reads");
}

#[test]
fn refuses_an_oversized_frame() {
    let error = transfer_frames(&[build_frame(MAX_FRAME_BYTES)], 4096).map(drop).unwrap_err();
    assert!(error.to_string().contains("the maximum is"), "{error}");
}

#[test]
fn bounds_the_output_to_a_peer_that_does_not_read() {
    let [mut sender, _receiver] = connect_pair(None);
    let frame = build_frame(1 << 20);
    let result = (0..64).try_for_each(|_| sender.queue_message(&frame, &mut Vec::new()).and_then(|()| sender.flush()));
    assert!(result.unwrap_err().to_string().contains("unread"));
}

#[test]
fn follower_keeps_the_later_selection_in_either_order_of_arrival() {
    let first = Selection::start_run().get_next();
    let [earlier, later, restarted] =
        [first, first.get_next(), Selection::start_run()].map(|selection| connect_pair(Some(selection)));
    for (earlier_index, later_index) in [(0, 1), (1, 0)] {
        assert!(later[later_index].supersedes(&earlier[earlier_index]));
        assert!(!earlier[earlier_index].supersedes(&later[later_index]));
    }
    assert!(restarted[1].supersedes(&later[0]));
}

#[test]
fn sequencer_replaces_its_connection_only_with_an_inbound_one() {
    let [outbound, inbound] = connect_pair(None);
    for current in connect_pair(Some(Selection::start_run())) {
        assert!(inbound.supersedes(&current));
        assert!(!outbound.supersedes(&current));
    }
}

#[test]
fn bounds_the_rate_of_announcements() {
    let [mut connection, _] = connect_pair(None);
    let mut now = Instant::now();
    for _ in 0..100 {
        connection.count_announcement(now).unwrap();
        now += super::dialer::ANNOUNCEMENT_INTERVAL;
    }
    assert_eq!((0..100).take_while(|_| connection.count_announcement(now).is_ok()).count(), 16);
}
