//! Connects to hosts whose round trip exceeds [`CONNECT_TIMEOUT`], without a longer timeout for those that are down.
//!
//! A few of the attempts that have timed out continue in the background. If one succeeds, the next attempts at its
//! address get [`HANDSHAKE_TIMEOUT`].

use std::collections::BTreeMap;
use std::io;
use std::net::SocketAddr;
use std::sync::{LazyLock, Mutex, MutexGuard};
use std::time::Duration;

use futures_util::future::select_all;
use sinbrook_platform::descriptors::get_file_limit;
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use super::messages::HANDSHAKE_TIMEOUT;

/// Shorter than the kernel's later SYN retransmissions, so that a healed network is noticed soon.
pub const CONNECT_TIMEOUT: Duration = Duration::from_secs(3);
/// How long an address counts as slow. It exceeds the dialer's longest retry delay.
const SLOW_ADDRESS_LIFETIME: Duration = Duration::from_secs(120);

/// Each attempt in the background holds a socket.
static BACKGROUND_PERMITS: LazyLock<Semaphore> =
    LazyLock::new(|| Semaphore::new((get_file_limit() / 64).clamp(1, 64) as usize));

/// Returns when each slow address last accepted a connection.
fn lock_slow_addresses() -> MutexGuard<'static, BTreeMap<SocketAddr, Instant>> {
    static ADDRESSES: Mutex<BTreeMap<SocketAddr, Instant>> = Mutex::new(BTreeMap::new());
    ADDRESSES.lock().expect("no holder of the lock panics")
}

fn record_connect_time(address: SocketAddr, connect_time: Duration) {
    let mut addresses = lock_slow_addresses();
    addresses.remove(&address);
    if connect_time >= CONNECT_TIMEOUT {
        addresses.retain(|_, time| time.elapsed() < SLOW_ADDRESS_LIFETIME);
        addresses.insert(address, Instant::now());
    }
}

/// Returns the result of `connect` for `address`, or an error of kind `TimedOut`.
pub async fn connect_with_timeout<T, F: Future<Output = io::Result<T>> + Send + 'static>(
    address: SocketAddr,
    connect: impl Fn() -> F,
) -> io::Result<T> {
    let is_slow = lock_slow_addresses().get(&address).is_some_and(|time| time.elapsed() < SLOW_ADDRESS_LIFETIME);
    let (started_at, limit) = (Instant::now(), if is_slow { HANDSHAKE_TIMEOUT } else { CONNECT_TIMEOUT });
    // A healed network looks like a slow one, so fresh attempts start as often as for any other address.
    let delays = (0..).map(|index| index * CONNECT_TIMEOUT).take_while(|delay| *delay + CONNECT_TIMEOUT <= limit);
    let mut attempts = select_all(delays.map(|delay| {
        let attempt = connect();
        Box::pin(async move {
            if !delay.is_zero() {
                sleep(delay).await;
            }
            attempt.await.inspect(|_| record_connect_time(address, started_at.elapsed() - delay))
        })
    }));
    let result = timeout(limit, &mut attempts).await;
    if let (Err(_), Ok(permit)) = (&result, BACKGROUND_PERMITS.try_acquire()) {
        tokio::spawn(async move {
            timeout_at(started_at + HANDSHAKE_TIMEOUT, attempts).await.ok();
            drop(permit);
        });
    }
    result?.0
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicBool, Ordering};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn second_attempt_reaches_a_slow_host_and_a_healed_network_is_noticed_as_soon() {
        let (address, round_trip) = (SocketAddr::from(([127, 0, 0, 1], 1)), Duration::from_secs(8));
        let connect_slowly = || async move {
            sleep(round_trip).await;
            Ok(())
        };
        let started_at = Instant::now();
        assert_eq!(connect_with_timeout(address, connect_slowly).await.unwrap_err().kind(), io::ErrorKind::TimedOut);
        assert_eq!(started_at.elapsed(), CONNECT_TIMEOUT);
        sleep(round_trip).await;
        for _ in 0..2 {
            connect_with_timeout(address, connect_slowly).await.unwrap();
        }

        let (started_at, is_first) = (Instant::now(), AtomicBool::new(true));
        let connect_after_one_loss = || {
            let is_lost = is_first.swap(false, Ordering::Relaxed);
            async move { if is_lost { std::future::pending().await } else { Ok(()) } }
        };
        connect_with_timeout(address, connect_after_one_loss).await.unwrap();
        assert_eq!(started_at.elapsed(), CONNECT_TIMEOUT);
        assert!(!lock_slow_addresses().contains_key(&address));
    }
}
