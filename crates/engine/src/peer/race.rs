//! Staggered attempts at several addresses, of which the first complete one is used (RFC 8305, section 5).
//!
//! An attempt includes the handshake, because a stale address may be silent or belong to another node.

use std::collections::BTreeMap;
use std::io;
use std::net::SocketAddr;
use std::sync::{Mutex, MutexGuard};
use std::time::Duration;

use futures_util::future::BoxFuture;
use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use tokio::time::timeout;

use super::messages::DialError;
use super::socket::resolve_address;
use crate::transport::DisconnectionCause;

/// The head start of each address over the next. A failure starts the next one at once.
const ATTEMPT_DELAY: Duration = Duration::from_secs(1);
/// Bounds the memory that peers can take by announcing new host names.
const MAX_CACHED_NAME_COUNT: usize = 65_536;

/// Returns the result of the first of `attempts` that succeeds, or the most specific cause of their failures.
pub(super) async fn race_attempts<T>(
    attempts: Vec<impl Future<Output = Result<T, DialError>>>,
) -> Result<T, DialError> {
    let (mut unstarted, mut running) = (attempts.into_iter(), FuturesUnordered::new());
    let (mut cause, mut details, mut is_port_closed) = (DisconnectionCause::NoAddress, Vec::new(), true);
    loop {
        running.extend(unstarted.next());
        match timeout(ATTEMPT_DELAY, running.next()).await {
            Ok(Some(Ok(value))) => return Ok(value),
            Ok(Some(Err(error))) => {
                cause = cause.max(error.cause);
                details.push(error.detail);
                is_port_closed &= error.is_port_closed;
            }
            Ok(None) => return Err(DialError { cause, detail: details.join("; "), is_port_closed }),
            Err(_) => {}
        }
    }
}

/// Returns the IP address of the last successful attempt for each `host:port`.
fn lock_cache() -> MutexGuard<'static, BTreeMap<String, SocketAddr>> {
    static CACHE: Mutex<BTreeMap<String, SocketAddr>> = Mutex::new(BTreeMap::new());
    CACHE.lock().expect("no holder of the lock panics")
}

/// Races `connect` over the IP addresses of `host_and_port`. The one that last succeeded starts before the lookup,
/// which can take longer than a relay waits for a callback.
pub(super) async fn connect_host<'a, T: Send>(
    host_and_port: &str,
    convert_lookup_error: fn(io::Error) -> DialError,
    connect: &(dyn Fn(SocketAddr) -> BoxFuture<'a, Result<T, DialError>> + Sync),
) -> Result<T, DialError> {
    if let Ok(address) = host_and_port.parse() {
        return connect(address).await;
    }
    let cached_address = lock_cache().get(host_and_port).copied();
    let start_attempt = |address| async move { Ok((address, connect(address).await?)) };
    let try_other_addresses = async {
        let mut addresses = resolve_address(host_and_port).await.map_err(convert_lookup_error)?;
        addresses.retain(|&address| Some(address) != cached_address);
        race_attempts(addresses.into_iter().map(start_attempt).collect()).await
    };
    let cached_attempt = cached_address.map(|address| start_attempt(address).boxed());
    let attempts = cached_attempt.into_iter().chain([try_other_addresses.boxed()]).collect();
    let (address, value) = race_attempts(attempts).await?;
    let mut cache = lock_cache();
    if cache.len() == MAX_CACHED_NAME_COUNT {
        cache.pop_first();
    }
    cache.insert(host_and_port.into(), address);
    Ok(value)
}
