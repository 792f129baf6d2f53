//! A partner of the hub: the real protocol core and a TLS connection, with its disk and its other trustlines in memory.

use std::io;
use std::net::{Ipv4Addr, SocketAddr};
use std::sync::{Arc, mpsc};
use std::time::Duration;

use sinbrook_engine::peer::messages::{AdmissionRequest, Stream, read_bounded_message, read_message, write_message};
use sinbrook_engine::peer::tls::build_configs;
use sinbrook_engine::transport::{Control, Packet, Selection};
use sinbrook_formats::calendar::read_wall_clock;
use sinbrook_platform::random::generate_random_bytes;
use sinbrook_protocol::discovery::RunQueue;
use sinbrook_protocol::ledger::{Document, DocumentBody, Profile, Side, Terms};
use sinbrook_protocol::node::{DocumentState, DuplicateProof, InstanceId, NodeOptions, Output, RequestId};
use sinbrook_protocol::recovery::RecoveryOptions;
use sinbrook_protocol::wire::MAX_FRAME_BYTES;
use sinbrook_protocol::{Amount, Identity, LinkId, Node, PublicKey, Signer, Time};
use sinbrook_simulator::simulator::SharedDisk;
use tokio::io::{AsyncWriteExt, WriteHalf};
use tokio::net::TcpStream;
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};
use tokio::time::{sleep, timeout};

pub const HUB_LINK: LinkId = LinkId(0);
pub const LIMIT: Amount = Amount(1 << 40);
const TIMED_REQUEST: RequestId = RequestId(1);

type Command = Box<dyn FnOnce(&mut Peer, Time) + Send>;

/// Runs commands on the task of a [`Peer`].
#[derive(Clone)]
pub struct PeerHandle(UnboundedSender<Command>);

impl PeerHandle {
    pub fn send_command(&self, command: impl FnOnce(&mut Peer, Time) + Send + 'static) {
        self.0.send(Box::new(command)).ok();
    }

    /// Issues `document` to the hub, and returns whether it is saved. One call may wait at a time.
    pub fn save_document(&self, document: Document) -> bool {
        let (sender, reply) = mpsc::channel();
        self.send_command(move |peer, now| {
            peer.reply_sender = Some(sender);
            peer.node.submit_document(now, TIMED_REQUEST, HUB_LINK, document);
        });
        reply.recv() == Ok(true)
    }
}

pub struct Peer {
    pub node: Node,
    identity: Identity,
    disk: SharedDisk,
    handle: PeerHandle,
    commands: UnboundedReceiver<Command>,
    hub_stream: Option<WriteHalf<Stream>>,
    hub_packets: Vec<Packet>,
    /// Gets the answer to the document with [`TIMED_REQUEST`].
    reply_sender: Option<mpsc::Sender<bool>>,
    /// The other end of each link after [`HUB_LINK`].
    neighbours: Vec<(PeerHandle, LinkId)>,
}

impl Peer {
    /// Returns a new firm that has opened its side of a trustline with `hub_key`.
    pub fn new(hub_key: PublicKey) -> Self {
        let (identity, disk) = (Identity::from_seed(generate_random_bytes()), SharedDisk::default());
        let options = NodeOptions { seed: generate_random_bytes(), is_clearing_enabled: false };
        let (now, signer, archive) = (read_wall_clock(), Box::new(identity.clone()), Box::new(disk.clone()));
        let mut node = Node::new(now, options, signer, archive, Default::default());
        node.start_recovery(now, RecoveryOptions::default());
        let (sender, commands) = unbounded_channel();
        let (handle, hub_packets, neighbours) = (PeerHandle(sender), Vec::new(), Vec::new());
        let mut peer = Self {
            node,
            identity,
            disk,
            handle,
            commands,
            hub_stream: None,
            reply_sender: None,
            hub_packets,
            neighbours,
        };
        peer.open_trustline(hub_key);
        peer
    }

    pub fn get_public_key(&self) -> PublicKey {
        self.identity.get_public_key()
    }

    fn open_trustline(&mut self, peer_key: PublicKey) -> LinkId {
        let link = self.node.add_trustline(peer_key, None);
        let profile = Profile { name: self.get_public_key().to_string(), currency: "EUR".into(), ..Profile::default() };
        let terms = Terms { granted_limit: LIMIT, accepted_limit: LIMIT, daily_approval_limit: Some(LIMIT) };
        let document = Document { number: "open".into(), body: DocumentBody::build_opening(profile, terms) };
        self.node.submit_document(read_wall_clock(), RequestId(0), link, document);
        link
    }

    /// Opens a trustline with `other`, whose frames pass in memory.
    pub fn connect_in_memory(&mut self, other: &mut Self) {
        let links = (self.open_trustline(other.get_public_key()), other.open_trustline(self.get_public_key()));
        self.add_neighbour(other, links.0, links.1);
        other.add_neighbour(self, links.1, links.0);
    }

    fn add_neighbour(&mut self, other: &Self, link: LinkId, other_link: LinkId) {
        self.neighbours.push((other.handle.clone(), other_link));
        let instance = other.node.get_instance();
        self.handle.send_command(move |peer, now| peer.node.handle_connected(now, link, instance));
    }

    /// Starts the tasks that run the node and keep it connected to `hub_address`.
    pub fn spawn_tasks(self, hub_address: SocketAddr) -> PeerHandle {
        let (handle, identity, instance) = (self.handle.clone(), self.identity.clone(), self.node.get_instance());
        let (result, side) = (handle.clone(), self.node.get_trustline(HUB_LINK).side);
        tokio::spawn(self.run_turns());
        tokio::spawn(async move {
            let mut selection = Selection::start_run();
            loop {
                selection = selection.get_next();
                let own_selection = (side == Side::Sequencer).then_some(selection);
                read_connection(&handle, hub_address, &identity, instance, own_selection).await.ok();
                handle.send_command(|peer, now| {
                    peer.hub_stream = None;
                    peer.node.handle_disconnected(now, HUB_LINK);
                });
                // A node's delay between two dials.
                sleep(Duration::from_millis(500 + 4 * u64::from(generate_random_bytes::<1>()[0]))).await;
            }
        });
        result
    }

    async fn run_turns(mut self) {
        loop {
            self.advance_node();
            for packet in std::mem::take(&mut self.hub_packets) {
                if let Some(stream) = &mut self.hub_stream {
                    write_message(stream, &packet).await.ok();
                }
            }
            // The hub then closes its end, and the peer dials again.
            if let Some(mut stream) = self.hub_stream.take_if(|_| !self.node.get_trustline(HUB_LINK).is_connected) {
                stream.shutdown().await.ok();
            }
            let idle_start = read_wall_clock();
            let duration = self.node.poll_timeout().map_or(Duration::MAX, |time| time - idle_start);
            let mut next_command = timeout(duration, self.commands.recv()).await.ok().flatten();
            self.node.handle_wakeup(read_wall_clock(), read_wall_clock() - idle_start, RunQueue::default());
            while let Some(command) = next_command {
                command(&mut self, read_wall_clock());
                next_command = self.commands.try_recv().ok();
            }
        }
    }

    fn advance_node(&mut self) {
        let now = read_wall_clock();
        self.node.advance(now);
        while let Some(batch) = self.node.poll_write() {
            batch.writes.into_iter().for_each(|write| self.disk.lock().apply_write(write));
            self.node.handle_write_done(now, None);
            self.node.advance(now);
        }
        while let Some(output) = self.node.poll_output() {
            match output {
                Output::Frame(HUB_LINK, frame) => self.hub_packets.push(Packet::Frame(frame)),
                Output::Frame(link, frame) => {
                    let (ref handle, link) = self.neighbours[link.get_index() - 1];
                    handle.send_command(move |peer, now| _ = peer.node.handle_frame(now, link, frame));
                }
                Output::Reply(TIMED_REQUEST, result) => {
                    self.reply_sender.take().and_then(|sender| sender.send(result == Ok(DocumentState::Saved)).ok());
                }
                Output::Disconnect(link, reason) => eprintln!("a peer has closed its {link:?}: {reason}"),
                _ => {}
            }
        }
    }
}

/// Dials `hub_address`, and passes the hub's packets to `handle` until the connection ends.
async fn read_connection(
    handle: &PeerHandle,
    hub_address: SocketAddr,
    identity: &Identity,
    instance: InstanceId,
    own_selection: Option<Selection>,
) -> io::Result<()> {
    let socket = TcpStream::connect(hub_address).await?;
    socket.set_nodelay(true)?;
    let connector = tokio_rustls::TlsConnector::from(Arc::new(build_configs(identity).0));
    let mut stream = Stream::from(connector.connect(Ipv4Addr::UNSPECIFIED.into(), socket.into()).await?);
    write_message(&mut stream, &AdmissionRequest::Trustline { credential: None, instance }).await?;
    read_message::<Result<(), String>>(&mut stream).await?.map_err(io::Error::other)?;
    let hub_instance: Result<InstanceId, DuplicateProof> = read_message(&mut stream).await?;
    let hub_instance = hub_instance.map_err(|_| io::Error::other("the hub reports a duplicate instance"))?;
    match own_selection {
        Some(selection) => write_message(&mut stream, &selection).await?,
        None => _ = read_message::<Selection>(&mut stream).await?,
    }
    let (mut reader, writer) = tokio::io::split(stream);
    handle.send_command(move |peer, now| {
        (peer.hub_stream, peer.hub_packets) = (Some(writer), Vec::new());
        peer.node.handle_connected(now, HUB_LINK, hub_instance);
    });
    loop {
        let packet = read_bounded_message(&mut reader, MAX_FRAME_BYTES).await?;
        handle.send_command(move |peer, now| match packet {
            Packet::Frame(frame) => _ = peer.node.handle_frame(now, HUB_LINK, frame),
            Packet::Control(Control::Heartbeat) => peer.hub_packets.push(Packet::Control(Control::HeartbeatReply)),
            Packet::Control(_) => {}
        });
    }
}
