//! A TCP proxy in front of a node, which simulates faulty links.

use std::io::{self, Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::sync::{Arc, Mutex, MutexGuard, mpsc};
use std::thread;
use std::time::{Duration, Instant};

use crate::support::TestNode;

/// The faults of a [`Proxy`]. A stalled connection stays open, and forwards neither data nor a close.
#[derive(Clone, Copy, Default)]
pub struct ProxyState {
    /// The number of connections that were forwarded.
    pub connection_count: usize,
    /// The connections with a lower index are stalled.
    pub stalled_count: usize,
    /// Each direction of a connection stalls after this many bytes.
    pub max_bytes: Option<usize>,
    /// The rate of each direction of a connection.
    pub bytes_per_second: Option<u32>,
    /// The time that each chunk of a new connection takes, in each direction.
    pub latency: Duration,
    /// New connections are closed at once.
    pub is_refusing: bool,
    /// The number of chunks that were read, in both directions of all connections.
    pub chunk_count: usize,
    /// The chunks from this index on wait until it is raised.
    pub chunk_limit: Option<usize>,
}

#[derive(Clone, Default)]
pub struct Proxy(Arc<Mutex<ProxyState>>);

impl Proxy {
    /// Starts `node` with the address of a new proxy as its advertised one.
    pub fn launch_node(node: &mut TestNode) -> Self {
        let (listener, proxy) = (TcpListener::bind("127.0.0.1:0").unwrap(), Self::default());
        node.config.advertised_address = Some(listener.local_addr().unwrap().to_string());
        node.save_config_and_start();
        let (acceptor, target) = (proxy.clone(), node.config.listen_address.unwrap());
        thread::spawn(move || {
            for inbound in listener.incoming().flatten().filter(|_| !acceptor.lock_state().is_refusing) {
                if let Ok(outbound) = TcpStream::connect(target) {
                    acceptor.start_forwarding(&inbound, &outbound);
                }
            }
        });
        proxy
    }

    pub fn lock_state(&self) -> MutexGuard<'_, ProxyState> {
        self.0.lock().unwrap()
    }

    /// Stalls the existing connections.
    pub fn stall_connections(&self) {
        let mut state = self.lock_state();
        state.stalled_count = state.connection_count;
    }

    fn start_forwarding(&self, inbound: &TcpStream, outbound: &TcpStream) {
        let index = self.lock_state().connection_count;
        self.lock_state().connection_count += 1;
        for sockets in [[inbound, outbound], [outbound, inbound]] {
            let (proxy, [source, sink]) = (self.clone(), sockets.map(|socket| socket.try_clone().unwrap()));
            let source = delay_stream(source, self.lock_state().latency);
            thread::spawn(move || proxy.forward_bytes(index, source, sink));
        }
    }

    fn wait_for_chunk_limit(&self) {
        let chunk_index = {
            let mut state = self.lock_state();
            state.chunk_count += 1;
            state.chunk_count - 1
        };
        while self.lock_state().chunk_limit.is_some_and(|limit| chunk_index >= limit) {
            thread::sleep(Duration::from_millis(1));
        }
    }

    fn forward_bytes(&self, index: usize, mut source: impl Read, mut sink: TcpStream) {
        let (mut buffer, mut total_bytes) = ([0; 256], 0);
        loop {
            let byte_count = source.read(&mut buffer).unwrap_or(0);
            self.wait_for_chunk_limit();
            let state = *self.lock_state();
            total_bytes += byte_count;
            if index < state.stalled_count || state.max_bytes.is_some_and(|max_bytes| total_bytes > max_bytes) {
                return std::mem::forget((source, sink));
            }
            if let Some(rate) = state.bytes_per_second {
                thread::sleep(Duration::from_secs(byte_count as u64) / rate);
            }
            if byte_count == 0 || sink.write_all(&buffer[..byte_count]).is_err() {
                return drop(sink.shutdown(Shutdown::Both));
            }
        }
    }
}

/// Returns a reader that has each byte of `source` after `latency`.
fn delay_stream(mut source: TcpStream, latency: Duration) -> Box<dyn Read + Send> {
    if latency.is_zero() {
        return Box::new(source);
    }
    let ((sender, chunks), (reader, mut writer)) = (mpsc::channel(), io::pipe().unwrap());
    thread::spawn(move || {
        let mut buffer = [0; 4096];
        while let Ok(byte_count @ 1..) = source.read(&mut buffer) {
            sender.send((Instant::now() + latency, buffer[..byte_count].to_vec())).ok();
        }
        thread::sleep(latency);
    });
    thread::spawn(move || {
        chunks.into_iter().try_for_each(|(time, chunk): (Instant, Vec<u8>)| {
            thread::sleep(time.saturating_duration_since(Instant::now()));
            writer.write_all(&chunk)
        })
    });
    Box::new(reader)
}
