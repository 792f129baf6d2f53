//! TCP options.

use std::io;
use std::net::{SocketAddr, ToSocketAddrs};
use std::time::Duration;

use sinbrook_platform::descriptors::{SocketKind, check_descriptor};
use sinbrook_platform::sockets::{configure_socket, set_keepalive, set_user_timeout};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::sync::Semaphore;

use super::slow_hosts::connect_with_timeout;

/// The kernel lowers it to `net.core.somaxconn`.
const LISTEN_BACKLOG: u32 = 16_384;
/// A slow name server leaves most of the runtime's 512 blocking threads to the API.
const MAX_LOOKUPS: usize = 128;
/// Keepalives end a relay's session whose two ends have lost power. The heartbeats of a working connection precede them.
const KEEPALIVE_IDLE: Duration = Duration::from_secs(90);
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(30);
/// Ends such a session also while it has unacknowledged data. The kernel applies it to a closed receive window too, which
/// a slow link can have for minutes.
const USER_TIMEOUT: Duration = Duration::from_secs(300);

fn create_socket(address: SocketAddr) -> io::Result<TcpSocket> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    check_descriptor(&socket, SocketKind::Peer)?;
    configure_socket(&socket)?;
    Ok(socket)
}

/// Listens on `address`, also while connections of an earlier run are closing.
pub fn bind_listener(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = create_socket(address)?;
    socket.bind(address)?;
    socket.listen(LISTEN_BACKLOG)
}

/// Returns the addresses of `host_and_port`. A lookup holds a thread until it ends, also if its caller has gone.
pub async fn resolve_address(host_and_port: &str) -> io::Result<Vec<SocketAddr>> {
    static LOOKUP_PERMITS: Semaphore = Semaphore::const_new(MAX_LOOKUPS);
    if let Ok(address) = host_and_port.parse() {
        return Ok(vec![address]);
    }
    let (permit, name) = (LOOKUP_PERMITS.acquire().await, host_and_port.to_owned());
    let look_up_name = move || {
        let _permit = permit;
        name.to_socket_addrs().map(Vec::from_iter)
    };
    tokio::task::spawn_blocking(look_up_name).await?
}

/// Returns a configured connection to `address`.
pub async fn connect_socket(address: SocketAddr) -> io::Result<TcpStream> {
    let stream =
        connect_with_timeout(address, || async move { create_socket(address)?.connect(address).await }).await?;
    configure_stream(&stream)?;
    Ok(stream)
}

/// Returns whether no address of `host_and_port` accepts or refuses a connection in time.
pub async fn is_host_silent(host_and_port: &str) -> bool {
    let Ok(addresses) = resolve_address(host_and_port).await else { return false };
    for address in addresses {
        if !connect_socket(address).await.is_err_and(|error| error.kind() == io::ErrorKind::TimedOut) {
            return false;
        }
    }
    true
}

/// Sets the options of a peer connection.
pub fn configure_stream(stream: &TcpStream) -> io::Result<()> {
    stream.set_nodelay(true)?;
    set_user_timeout(stream, USER_TIMEOUT)?;
    set_keepalive(stream, KEEPALIVE_IDLE, KEEPALIVE_INTERVAL)
}
