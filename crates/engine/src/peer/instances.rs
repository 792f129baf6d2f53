//! The part of a handshake that keeps a second process with the same key out. The core decides.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use sinbrook_formats::calendar::read_wall_clock;
use sinbrook_protocol::node::{DuplicateProof, InstanceCheck, InstanceId};
use sinbrook_protocol::{LinkId, Node};
use tokio::io::Interest;
use tokio::time::{sleep, timeout};

use super::endpoint::Endpoint;
use super::messages::{AdmissionRequest, HANDSHAKE_TIMEOUT, Stream, read_message, write_message};

/// How often a handshake asks whether the connected instance has answered its challenge, or is gone.
const CHALLENGE_POLL_INTERVAL: Duration = Duration::from_millis(50);
/// How long the end of a stream may follow its last handshake message, if the process has exited before that arrived.
const END_OF_STREAM_TIMEOUT: Duration = Duration::from_secs(2);

/// The listener's instance, or the proof that the dialing process is a duplicate.
type InstanceResult = Result<InstanceId, DuplicateProof>;

impl Endpoint {
    /// Waits until the core admits or refuses `candidate`, which has dialled on `stream`, and tells it the result.
    pub(super) async fn admit_instance(
        &self,
        stream: &mut Stream,
        link: LinkId,
        candidate: InstanceId,
    ) -> io::Result<()> {
        self.check_instance_runs(stream, link, candidate).await?;
        let result: InstanceResult = loop {
            match self.engine.call_node(move |node| (node.check_instance(link, candidate), node.get_instance())).await {
                (InstanceCheck::Admitted, own_instance) => break Ok(own_instance),
                (InstanceCheck::Refused(proof), _) => break Err(proof),
                (InstanceCheck::Pending, _) => sleep(CHALLENGE_POLL_INTERVAL).await,
            }
        };
        write_message(stream, &result).await?;
        result.map(drop).map_err(|_| io::Error::other("another process with the peer's key is connected"))
    }

    /// Fails if `stream` is a delayed handshake of a run of the peer that has ended. Its successor must not get a
    /// challenge, which both ends would report as a duplicate.
    pub(super) async fn check_instance_runs(
        &self,
        stream: &Stream,
        link: LinkId,
        candidate: InstanceId,
    ) -> io::Result<()> {
        if !self.engine.read_uncommitted(move |node| node.has_later_instance(link, candidate)).await {
            return Ok(());
        }
        let wait_for_end = async {
            while !stream.get_ref().0.socket.ready(Interest::READABLE).await?.is_read_closed() {
                sleep(CHALLENGE_POLL_INTERVAL).await;
            }
            Err(io::Error::other("the handshake is of an earlier run of the peer"))
        };
        timeout(END_OF_STREAM_TIMEOUT, wait_for_end).await.unwrap_or(Ok(()))
    }

    /// Returns the listener's instance. A valid refusal stops the engine.
    pub(super) async fn read_instance_result(&self, stream: &mut Stream) -> io::Result<InstanceId> {
        read_message::<InstanceResult>(stream).await?.map_err(|proof| {
            self.engine.stop_if_duplicate(proof);
            io::Error::other("the peer reports another process with this node's key")
        })
    }

    /// Dials the addresses at which peers expect this node. A copy whose peers accept no connections meets its original
    /// in no other way.
    pub async fn dial_own_addresses(self: Arc<Self>) {
        let (addresses, instance) =
            self.engine.read_uncommitted(|node| (list_own_addresses(node), node.get_instance())).await;
        for address in addresses {
            let attempt = async {
                let (mut stream, ..) = self.connect_any(&[address], self.invitations.own_key).await.ok()?;
                write_message(&mut stream, &AdmissionRequest::OwnAddress(instance)).await.ok()?;
                self.read_instance_result(&mut stream).await.ok()
            };
            timeout(HANDSHAKE_TIMEOUT, attempt).await.ok();
        }
    }

    /// Answers `instance`, which has dialled with this node's own key.
    pub(super) async fn answer_own_dial(&self, stream: &mut Stream, instance: InstanceId) -> io::Result<()> {
        let proof = self.engine.call_node(move |node| node.sign_duplicate_proof(instance)).await;
        if proof.is_some() {
            self.duplicate_detected_at.send_replace(Some(read_wall_clock()));
            tracing::warn!("a second process with this node's key has started, and was told to stop");
        }
        write_message(stream, &proof.map_or(InstanceResult::Ok(instance), Err)).await
    }
}

fn list_own_addresses(node: &Node) -> BTreeSet<String> {
    let trustlines = node.iter_links().map(|link| node.get_trustline(link));
    trustlines.filter_map(|trustline| trustline.record.state.parties[trustline.side].profile.address.clone()).collect()
}
