//! The TLS 1.3 records of an established connection (RFC 8446, section 5).
//!
//! A `rustls::Connection` keeps 6 KB for each link, and copies each frame twice. So a connection keeps only the two
//! ciphers of rustls after its handshake, as one does that passes them to the kernel. It does not update their keys: it
//! ends instead, and its successor has new ones.

use std::collections::VecDeque;
use std::io::{self, ErrorKind, Read};

use rustls::crypto::cipher::{InboundOpaqueMessage, MessageDecrypter, MessageEncrypter, OutboundPlainMessage};
use rustls::{ConnectionTrafficSecrets, ContentType, ProtocolVersion};

const HEADER_BYTES: usize = 5;
const MAX_PLAINTEXT_BYTES: usize = 1 << 14;

/// Returns the size of the first record of `bytes`, if that is complete. It is at most 64 KiB and a header.
pub fn find_record_size(bytes: &[u8]) -> Option<usize> {
    let &[.., high, low] = bytes.first_chunk::<HEADER_BYTES>()?;
    Some(HEADER_BYTES + usize::from(u16::from_be_bytes([high, low]))).filter(|&size| size <= bytes.len())
}

/// The cipher and the sequence number of each direction.
pub struct RecordLayer {
    encrypter: Box<dyn MessageEncrypter>,
    decrypter: Box<dyn MessageDecrypter>,
    write_sequence: u64,
    read_sequence: u64,
    /// The most records that one key may encrypt.
    max_record_count: u64,
    /// Received bytes that do not form a whole record yet.
    partial_record: Vec<u8>,
}

impl RecordLayer {
    /// Continues `tls`, which has no unsent output and whose input ends with `partial_record`. Also returns the
    /// plaintext that `tls` has read ahead.
    pub fn new(mut tls: rustls::Connection, partial_record: Vec<u8>) -> io::Result<(Self, Vec<u8>)> {
        let mut plaintext = vec![0; tls.process_new_packets().map_err(io::Error::other)?.plaintext_bytes_to_read()];
        tls.reader().read_exact(&mut plaintext)?;
        let suite = tls.negotiated_cipher_suite().and_then(|suite| suite.tls13());
        let secrets = tls.dangerous_extract_secrets().map_err(io::Error::other)?;
        let (
            Some(suite),
            (write_sequence, ConnectionTrafficSecrets::Aes128Gcm { key: write_key, iv: write_iv }),
            (read_sequence, ConnectionTrafficSecrets::Aes128Gcm { key: read_key, iv: read_iv }),
        ) = (suite, secrets.tx, secrets.rx)
        else {
            return Err(io::Error::other("the cipher suite is not TLS_AES_128_GCM_SHA256"));
        };
        let encrypter = suite.aead_alg.encrypter(write_key, write_iv);
        let decrypter = suite.aead_alg.decrypter(read_key, read_iv);
        let max_record_count = suite.common.confidentiality_limit;
        Ok((Self { encrypter, decrypter, write_sequence, read_sequence, max_record_count, partial_record }, plaintext))
    }

    /// Appends the records of `plaintext` to `output`.
    pub fn encrypt_bytes(&mut self, plaintext: &[u8], output: &mut VecDeque<u8>) -> io::Result<()> {
        for chunk in plaintext.chunks(MAX_PLAINTEXT_BYTES) {
            if self.write_sequence >= self.max_record_count {
                return Err(io::Error::new(ErrorKind::ConnectionAborted, "the connection needs new keys"));
            }
            let (typ, version) = (ContentType::ApplicationData, ProtocolVersion::TLSv1_2);
            let message = OutboundPlainMessage { typ, version, payload: chunk.into() };
            let record = self.encrypter.encrypt(message, self.write_sequence).map_err(io::Error::other)?.encode();
            self.write_sequence += 1;
            if output.is_empty() { *output = record.into() } else { output.extend(&record) }
        }
        Ok(())
    }

    /// Takes the next received bytes, which it overwrites. Appends the content of each complete record to `plaintext`.
    pub fn decrypt_bytes(&mut self, input: &mut [u8], plaintext: &mut Vec<u8>) -> io::Result<()> {
        if self.partial_record.is_empty() {
            self.partial_record = self.decrypt_records(input, plaintext)?.to_vec();
            return Ok(());
        }
        self.partial_record.extend_from_slice(input);
        if find_record_size(&self.partial_record).is_some() {
            let mut joined_input = std::mem::take(&mut self.partial_record);
            self.partial_record = self.decrypt_records(&mut joined_input, plaintext)?.to_vec();
        }
        Ok(())
    }

    /// Returns the bytes that follow the last complete record of `input`.
    fn decrypt_records<'a>(&mut self, mut input: &'a mut [u8], plaintext: &mut Vec<u8>) -> io::Result<&'a [u8]> {
        while let Some(size) = find_record_size(input) {
            let record;
            (record, input) = input.split_at_mut(size);
            let (typ, payload) = (ContentType::from(record[0]), &mut record[HEADER_BYTES..]);
            let message = InboundOpaqueMessage::new(typ, ProtocolVersion::TLSv1_2, payload);
            let message = self.decrypter.decrypt(message, self.read_sequence).map_err(io::Error::other)?;
            self.read_sequence += 1;
            if [typ, message.typ] != [ContentType::ApplicationData; 2] {
                return Err(io::Error::new(ErrorKind::ConnectionAborted, "the peer sent an alert or updated its key"));
            }
            plaintext.extend_from_slice(message.payload);
        }
        Ok(input)
    }
}

#[cfg(test)]
mod tests {
    use std::io::Write;

    use super::*;
    use crate::peer::tests::connect_tls_pair;

    fn write_records(tls: &mut rustls::Connection, plaintext: &[u8]) -> Vec<u8> {
        let mut records = Vec::new();
        tls.writer().write_all(plaintext).unwrap();
        while tls.wants_write() {
            tls.write_tls(&mut records).unwrap();
        }
        records
    }

    #[test]
    fn exchanges_records_with_rustls() {
        let [(_, mut peer), (_, own)] = connect_tls_pair();
        let (mut layer, mut received) = RecordLayer::new(own, Vec::new()).unwrap();
        let expected = Vec::from_iter((0..40_000).map(|index| index as u8));
        for piece in write_records(&mut peer, &expected).chunks_mut(7_000) {
            layer.decrypt_bytes(piece, &mut received).unwrap();
        }
        assert!(std::mem::take(&mut received) == expected);

        let mut records = VecDeque::new();
        layer.encrypt_bytes(&expected, &mut records).unwrap();
        while !records.is_empty() {
            peer.read_tls(&mut records).unwrap();
            peer.process_new_packets().unwrap();
            assert_eq!(peer.reader().read_to_end(&mut received).unwrap_err().kind(), ErrorKind::WouldBlock);
        }
        assert!(received == expected);
    }

    #[test]
    fn refuses_changed_replayed_and_skipped_records_and_key_updates() {
        type Change = fn(&mut rustls::Connection, Vec<u8>) -> Vec<u8>;
        let changes: [Change; 6] = [
            |_, record| [&record[..9], &[!record[9]], &record[10..]].concat(),
            |_, record| [&[22], &record[1..]].concat(),
            |_, record| record.repeat(2),
            |peer, _| write_records(peer, b"second"),
            |_, _| vec![23, 3, 3, 0, 0],
            |peer, record| {
                [record, peer.refresh_traffic_keys().map(|()| write_records(peer, b"second")).unwrap()].concat()
            },
        ];
        for (index, change) in changes.into_iter().enumerate() {
            let [(_, mut peer), (_, own)] = connect_tls_pair();
            let (mut layer, mut received) = RecordLayer::new(own, Vec::new()).unwrap();
            let record = write_records(&mut peer, b"first");
            assert!(layer.decrypt_bytes(&mut change(&mut peer, record), &mut received).is_err(), "change {index}");
            assert!(received.is_empty() || received == b"first", "change {index}");
        }
    }

    #[test]
    fn encrypts_nothing_beyond_the_limit_of_its_key() {
        let [(_, own), _] = connect_tls_pair();
        let (mut layer, mut records) = (RecordLayer::new(own, Vec::new()).unwrap().0, VecDeque::new());
        layer.write_sequence = (1 << 24) - 1;
        assert_eq!([(); 2].map(|()| layer.encrypt_bytes(b"frame", &mut records).is_ok()), [true, false]);
    }
}
