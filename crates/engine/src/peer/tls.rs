//! TLS 1.3 with Ed25519 raw public keys (RFC 7250).
//!
//! The handshake proves that the peer holds the key that it presents. Which keys may connect is decided afterwards.

use std::sync::Arc;

use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::{AlwaysResolvesClientRawPublicKeys, Resumption};
use rustls::crypto::{CryptoProvider, ring};
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::server::{AlwaysResolvesServerRawPublicKeys, NoServerSessionStorage};
use rustls::sign::{CertifiedKey, SigningKey};
use rustls::{
    CertificateError, ClientConfig, CommonState, DigitallySignedStruct, DistinguishedName, Error, PeerIncompatible,
    ServerConfig, SignatureAlgorithm, SignatureScheme,
};
use sinbrook_protocol::{Identity, PublicKey, Signature, Signer};

/// Names the version of the messages that precede the first frame.
pub const APPLICATION_PROTOCOL: &[u8] = b"sinbrook/2";
/// The same after an exchange of introductions, which a firm with a replaced key needs.
pub const INTRODUCTION_PROTOCOL: &[u8] = b"sinbrook/2+introduction";
/// Selected by the shared port of a host, which passes the socket on and so is no relay.
pub const HOST_PROTOCOL: &[u8] = b"sinbrook/2+host";
/// That of release 0.1.0. A listener selects it only to learn which peer needs an upgrade.
pub const FIRST_PROTOCOL: &[u8] = b"sinbrook/1";
/// The DER of an Ed25519 SubjectPublicKeyInfo up to the key (RFC 8410, section 4).
const KEY_INFO_PREFIX: [u8; 12] = [0x30, 0x2a, 0x30, 0x05, 0x06, 0x03, 0x2b, 0x65, 0x70, 0x03, 0x21, 0x00];

/// Returns the settings for outbound and inbound connections. Sessions are never resumed.
pub fn build_configs(identity: &Identity) -> (ClientConfig, ServerConfig) {
    #[expect(deprecated, reason = "ring has no post-quantum key exchange, but aws-lc-rs costs 50 ms at each start")]
    let provider = Arc::new(CryptoProvider {
        cipher_suites: vec![ring::cipher_suite::TLS13_AES_128_GCM_SHA256],
        kx_groups: vec![ring::kx_group::X25519],
        ..ring::default_provider()
    });
    let key_info = [KEY_INFO_PREFIX.as_slice(), &identity.get_signing_key().0].concat();
    let key = Arc::new(CertifiedKey::new(vec![key_info.into()], Arc::new(HandshakeSigner(Arc::new(identity.clone())))));

    let mut client = ClientConfig::builder_with_provider(provider.clone())
        .with_protocol_versions(&[&rustls::version::TLS13])
        .expect("the cipher suite is one of TLS 1.3")
        .dangerous()
        .with_custom_certificate_verifier(Arc::new(RawKeyVerifier))
        .with_client_cert_resolver(Arc::new(AlwaysResolvesClientRawPublicKeys::new(key.clone())));
    client.alpn_protocols = list_protocols(identity.get_signing_key() != identity.get_public_key());
    client.resumption = Resumption::disabled();

    let mut server = ServerConfig::builder_with_provider(provider)
        .with_protocol_versions(&[&rustls::version::TLS13])
        .expect("the cipher suite is one of TLS 1.3")
        .with_client_cert_verifier(Arc::new(RawKeyVerifier))
        .with_cert_resolver(Arc::new(AlwaysResolvesServerRawPublicKeys::new(key)));
    server.alpn_protocols.clone_from(&client.alpn_protocols);
    server.alpn_protocols.push(FIRST_PROTOCOL.into());
    server.session_storage = Arc::new(NoServerSessionStorage {});
    server.send_tls13_tickets = 0;
    (client.enable_secret_extraction, server.enable_secret_extraction) = (true, true);
    (client, server)
}

/// Returns the application protocols in the order of preference.
pub fn list_protocols(needs_introduction: bool) -> Vec<Vec<u8>> {
    [APPLICATION_PROTOCOL, INTRODUCTION_PROTOCOL].into_iter().skip(needs_introduction.into()).map(Vec::from).collect()
}

/// Returns the key that the peer of a finished handshake has proved.
pub fn get_peer_key(connection: &CommonState) -> Result<PublicKey, Error> {
    // rustls refuses another protocol, but not a peer that names none.
    connection.alpn_protocol().ok_or(Error::NoApplicationProtocol)?;
    parse_key(connection.peer_certificates().and_then(<[_]>::first).ok_or(Error::NoCertificatesPresented)?)
}

fn parse_key(key_info: &CertificateDer<'_>) -> Result<PublicKey, Error> {
    let key = key_info.strip_prefix(&KEY_INFO_PREFIX).and_then(|key| key.try_into().ok());
    key.map(PublicKey).ok_or(CertificateError::BadEncoding.into())
}

/// Signs handshakes with the node's identity. TLS prefixes what it signs with 64 spaces, so no log head can match.
#[derive(Clone)]
struct HandshakeSigner(Arc<Identity>);

impl std::fmt::Debug for HandshakeSigner {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.0.get_public_key().fmt(formatter)
    }
}

impl SigningKey for HandshakeSigner {
    fn choose_scheme(&self, offered: &[SignatureScheme]) -> Option<Box<dyn rustls::sign::Signer>> {
        offered.contains(&SignatureScheme::ED25519).then(|| Box::new(self.clone()) as _)
    }

    fn algorithm(&self) -> SignatureAlgorithm {
        SignatureAlgorithm::ED25519
    }
}

impl rustls::sign::Signer for HandshakeSigner {
    fn sign(&self, message: &[u8]) -> Result<Vec<u8>, Error> {
        Ok(self.0.sign(message).0.into())
    }

    fn scheme(&self) -> SignatureScheme {
        SignatureScheme::ED25519
    }
}

#[derive(Debug)]
struct RawKeyVerifier;

/// The methods that rustls declares identically in its client and server verifier traits.
macro_rules! define_signature_methods {
    () => {
        fn verify_tls12_signature(
            &self,
            _: &[u8],
            _: &CertificateDer<'_>,
            _: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            Err(PeerIncompatible::Tls12NotOffered.into())
        }

        fn verify_tls13_signature(
            &self,
            message: &[u8],
            key_info: &CertificateDer<'_>,
            signed: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            let key = parse_key(key_info)?;
            match signed.signature().try_into().map(Signature) {
                Ok(signature) if signed.scheme == SignatureScheme::ED25519 && key.verify(message, &signature) => {
                    Ok(HandshakeSignatureValid::assertion())
                }
                _ => Err(CertificateError::BadSignature.into()),
            }
        }

        fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
            vec![SignatureScheme::ED25519]
        }

        fn requires_raw_public_keys(&self) -> bool {
            true
        }
    };
}

impl ServerCertVerifier for RawKeyVerifier {
    define_signature_methods!();

    fn verify_server_cert(
        &self,
        key_info: &CertificateDer<'_>,
        _: &[CertificateDer<'_>],
        _: &ServerName<'_>,
        _: &[u8],
        _: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        parse_key(key_info).map(|_| ServerCertVerified::assertion())
    }
}

impl ClientCertVerifier for RawKeyVerifier {
    define_signature_methods!();

    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &[]
    }

    fn verify_client_cert(
        &self,
        key_info: &CertificateDer<'_>,
        _: &[CertificateDer<'_>],
        _: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        parse_key(key_info).map(|_| ClientCertVerified::assertion())
    }
}
