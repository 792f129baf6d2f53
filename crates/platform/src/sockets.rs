//! TCP options, addresses and name resolution.

use std::io;
use std::net::IpAddr;
use std::time::Duration;

use socket2::{SockRef, TcpKeepalive};
use tokio::net::{TcpSocket, TcpStream};

/// Whether further input causes a new event after a read that did not fill its buffer. Windows arms a socket again only
/// after a read that would block.
pub const SHORT_READ_REARMS_SOCKET: bool = cfg!(unix);

const IPV6_NETWORK_MASK: u128 = u128::MAX << 64;

/// Returns the IPv4 address or the IPv6 network of `address`, which is what one client controls.
pub fn get_client_network(address: IpAddr) -> IpAddr {
    match address.to_canonical() {
        IpAddr::V6(address) => IpAddr::V6((address.to_bits() & IPV6_NETWORK_MASK).into()),
        address => address,
    }
}

/// Makes a program with a static glibc resolve names by `/etc/hosts` and DNS alone. Any other source in `nsswitch.conf`
/// is a shared library of the system's own glibc, which such a program cannot load safely.
pub fn configure_resolver() {
    #[cfg(all(target_os = "linux", target_env = "gnu", target_feature = "crt-static"))]
    #[expect(unsafe_code, reason = "only glibc has this function")]
    // SAFETY: The declaration is that of `nss.h`, and both arguments are static C strings.
    unsafe {
        unsafe extern "C" {
            fn __nss_configure_lookup(database: *const libc::c_char, sources: *const libc::c_char) -> libc::c_int;
        }
        __nss_configure_lookup(c"hosts".as_ptr(), c"files dns".as_ptr());
    }
}

/// Sets the options of a new `socket`, before it is bound or connected.
pub fn configure_socket(socket: &TcpSocket) -> io::Result<()> {
    // BBR, the default of some hosts, arms a high-resolution timer to pace even a few small frames. Reno is always
    // built in, and accepted sockets inherit it. A refusal only leaves the default.
    #[cfg(target_os = "linux")]
    SockRef::from(socket).set_tcp_congestion(b"reno").ok();
    // A listener can then bind while connections of an earlier run are closing, or while an outbound socket has its
    // port. Windows needs no option for the first, and there it would let two programs listen on one port.
    socket.set_reuseaddr(cfg!(unix))
}

/// Makes the kernel probe `stream` every `interval` once it has been silent for `idle_time`.
pub fn set_keepalive(stream: &TcpStream, idle_time: Duration, interval: Duration) -> io::Result<()> {
    SockRef::from(stream).set_tcp_keepalive(&TcpKeepalive::new().with_time(idle_time).with_interval(interval))
}

/// Ends `stream` once its output has been unacknowledged or unread for `timeout`. Only Linux has that option.
#[cfg_attr(not(target_os = "linux"), expect(unused_variables))]
pub fn set_user_timeout(stream: &TcpStream, timeout: Duration) -> io::Result<()> {
    #[cfg(target_os = "linux")]
    SockRef::from(stream).set_tcp_user_timeout(Some(timeout))?;
    Ok(())
}
