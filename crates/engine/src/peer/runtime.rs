//! The threads that dial and accept peers.

use std::{io, thread};

use tokio::runtime::{Builder, Handle, Runtime};

/// With more peers, the handshakes after a restart take one thread for over a third of a second.
const MAX_SHARED_PEER_COUNT: usize = 1000;
/// The engine's thread limits a restart beyond this.
const MAX_THREAD_COUNT: usize = 4;

/// Runs the tasks of handshakes: on the current runtime, or for a hub on threads of their own, which end with this value.
pub struct PeerRuntime {
    handle: Handle,
    own_runtime: Option<Runtime>,
}

impl PeerRuntime {
    /// Returns the runtime for a node that starts with `peer_count` peers. Its threads inherit the caller's priority.
    pub fn start(peer_count: usize) -> io::Result<Self> {
        let build_runtime = || {
            let thread_count = thread::available_parallelism()?.get().min(MAX_THREAD_COUNT);
            Builder::new_multi_thread().worker_threads(thread_count).thread_name("handshake").enable_all().build()
        };
        let own_runtime = (peer_count > MAX_SHARED_PEER_COUNT).then(build_runtime).transpose()?;
        let handle = own_runtime.as_ref().map_or_else(Handle::current, |runtime| runtime.handle().clone());
        Ok(Self { handle, own_runtime })
    }

    /// Returns the result of `function`, whose new sockets belong to this runtime.
    pub fn run_in_context<T>(&self, function: impl FnOnce() -> T) -> T {
        let _context = self.handle.enter();
        function()
    }

    /// Starts `task`.
    pub fn spawn(&self, task: impl Future<Output = ()> + Send + 'static) {
        self.handle.spawn(task);
    }
}

impl Drop for PeerRuntime {
    fn drop(&mut self) {
        self.own_runtime.take().into_iter().for_each(Runtime::shutdown_background);
    }
}
