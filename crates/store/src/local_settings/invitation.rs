//! The invitation string that one firm sends to another.

use std::fmt;
use std::str::FromStr;

use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use serde::{Deserialize, Serialize};
use sinbrook_protocol::ledger::{Document, DocumentBody, Profile, SET_OFF_CLAUSE_VERSION, SetOffTerms, Setting, Terms};
use sinbrook_protocol::{Amount, Digest, PublicKey, Time, wire};

use crate::address::{AddressAnnouncement, validate_dial_address, validate_peer_address, validate_relays};

/// The digit is the version of the first part, [`BaseFields`].
const PREFIX: &str = "sinbrook1:";
const CHECKSUM_BYTES: usize = 4;

/// An offer of a trustline. Whoever holds it can accept it, once.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Invitation {
    /// The inviter's identity.
    pub inviter_key: PublicKey,
    /// The inviter's name, currency and address.
    pub profile: Profile,
    /// The terms with which the inviter opens its side.
    pub terms: Terms,
    /// The inviter's wall clock from which it refuses the invitation.
    pub expires_at: Time,
    /// The address of the invited firm, which the inviter dials until the invitation is accepted.
    pub peer_address: Option<String>,
    /// Makes the proof unguessable.
    pub nonce: [u8; 16],
    /// `None` in an invitation of format 1.
    #[serde(default)]
    pub extension: Option<Extension>,
}

/// The fields that format 2 appends.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Extension {
    /// The `host:port` of each relay that forwards to the inviter.
    pub relays: Vec<String>,
    /// The set-off terms that both firms accept.
    pub set_off: SetOffTerms,
}

/// The encoding of format 1, with which every invitation starts. Proofs are hashes of it, so it never changes.
#[derive(Serialize, Deserialize)]
struct BaseFields {
    inviter_key: PublicKey,
    name: String,
    address: Option<String>,
    currency: String,
    granted_limit: Amount,
    accepted_limit: Amount,
    daily_approval_limit: Option<Amount>,
    expires_at: Time,
    peer_address: Option<String>,
    nonce: [u8; 16],
}

impl Invitation {
    fn encode(&self) -> Vec<u8> {
        let Self { inviter_key, profile, terms, expires_at, peer_address, nonce, extension } = self.clone();
        let (Profile { name, address, currency, .. }, Terms { granted_limit, accepted_limit, daily_approval_limit }) =
            (profile, terms);
        let mut bytes = wire::encode(&BaseFields {
            inviter_key,
            name,
            address,
            currency,
            granted_limit,
            accepted_limit,
            daily_approval_limit,
            expires_at,
            peer_address,
            nonce,
        });
        bytes.extend(extension.iter().flat_map(wire::encode));
        bytes
    }

    fn decode(bytes: &[u8]) -> Option<Self> {
        let (base, extension) = postcard::take_from_bytes::<BaseFields>(bytes).ok()?;
        let BaseFields { name, address, currency, granted_limit, accepted_limit, daily_approval_limit, .. } = base;
        Some(Self {
            inviter_key: base.inviter_key,
            profile: Profile { name, address, currency, ..Profile::default() },
            terms: Terms { granted_limit, accepted_limit, daily_approval_limit },
            expires_at: base.expires_at,
            peer_address: base.peer_address,
            nonce: base.nonce,
            extension: if extension.is_empty() { None } else { Some(wire::decode(extension).ok()?) },
        })
    }

    /// Returns the `host:port` of each relay that forwards to the inviter.
    pub fn get_relays(&self) -> &[String] {
        self.extension.as_ref().map_or(&[], |extension| &extension.relays)
    }

    /// Returns the set-off terms that the invitation states.
    pub fn get_set_off_terms(&self) -> SetOffTerms {
        self.extension.as_ref().map(|extension| extension.set_off).unwrap_or_default()
    }

    /// Returns every address of the inviter, the direct one first.
    pub fn list_addresses(&self) -> Vec<String> {
        let (address, relays) = (self.profile.address.clone(), self.get_relays().into());
        AddressAnnouncement { address, relays, is_relay: false }.list_addresses(self.inviter_key)
    }

    /// Returns the secret that shows possession. It covers every field, so the inviter refuses an altered invitation.
    pub fn get_proof(&self) -> Digest {
        Digest::compute(&[b"sinbrook invitation 1", &self.encode()])
    }

    /// Returns the identifier, which is not secret.
    pub fn get_id(&self) -> String {
        get_invitation_id(self.get_proof())
    }

    /// Returns the number of the document with which either firm opens its side.
    pub fn get_document_number(&self) -> String {
        format!("invitation-{}", self.get_id())
    }

    /// Returns the document with which either firm opens its side. Its number makes a repeat harmless.
    pub fn build_open_document(&self, profile: Profile, terms: Terms, own_set_off: SetOffTerms) -> Document {
        let mut settings = Setting::list_opening(profile, terms);
        settings.extend(self.get_set_off_terms().intersect_terms(own_set_off).list_restrictions());
        if let Some(Extension { set_off, .. }) = self.extension {
            settings.push(Setting::Consent { clause_version: SET_OFF_CLAUSE_VERSION, terms: set_off });
        }
        settings.retain(|setting| *setting != Setting::DailyApprovalLimit(None));
        Document { number: self.get_document_number(), body: DocumentBody::Amend(settings) }
    }

    /// Checks the ranges of all fields.
    pub fn validate(&self) -> Result<(), String> {
        self.profile.address.as_deref().map_or(Ok(()), validate_dial_address)?;
        self.peer_address.iter().try_for_each(|address| validate_peer_address(address, None))?;
        validate_relays(self.get_relays())?;
        self.build_open_document(self.profile.clone(), self.terms, SetOffTerms::default())
            .validate()
            .map_err(|error| error.to_string())
    }
}

/// Returns the identifier of the invitation that has `proof`.
pub fn get_invitation_id(proof: Digest) -> String {
    hex::encode(&Digest::compute(&[&proof.0]).0[..8])
}

fn compute_checksum(content: &[u8]) -> [u8; CHECKSUM_BYTES] {
    let digest = Digest::compute(&[content]);
    std::array::from_fn(|index| digest.0[index])
}

impl fmt::Display for Invitation {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut bytes = self.encode();
        bytes.extend(compute_checksum(&bytes));
        write!(formatter, "{PREFIX}{}", URL_SAFE_NO_PAD.encode(bytes))
    }
}

impl FromStr for Invitation {
    type Err = String;

    /// Ignores the line breaks and quotation marks that mail programs add, and the URL of a hosted inviter.
    fn from_str(text: &str) -> Result<Self, String> {
        let text = text.replace(|character: char| character.is_whitespace() || "<>\"'".contains(character), "");
        let text = text.rsplit("#join=").next().unwrap_or_default();
        let Some(encoded) = text.strip_prefix(PREFIX) else {
            return Err(format!("an invitation starts with {PREFIX:?}"));
        };
        let bytes = URL_SAFE_NO_PAD.decode(encoded).unwrap_or_default();
        let invitation: Self = (bytes.split_last_chunk())
            .filter(|(content, checksum)| compute_checksum(content) == **checksum)
            .and_then(|(content, _)| Self::decode(content))
            .ok_or("the invitation is truncated or altered; copy all of it")?;
        invitation.validate()?;
        Ok(invitation)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_invitation(name: &str) -> Invitation {
        Invitation {
            inviter_key: PublicKey([1; 32]),
            profile: Profile {
                name: name.into(),
                address: Some("127.0.0.1:2000".into()),
                currency: "EUR".into(),
                ..Profile::default()
            },
            terms: Terms::default(),
            expires_at: Time(1),
            peer_address: None,
            nonce: [2; 16],
            extension: Some(Extension {
                relays: vec!["127.0.0.1:2002".into()],
                set_off: SetOffTerms { delay_hours: 48, ..SetOffTerms::default() },
            }),
        }
    }

    #[test]
    fn parses_a_wrapped_and_quoted_invitation() {
        let text = build_invitation("Mill").to_string();
        let quoted_text = format!("> {}\r\n> {}\n", &text[..70], &text[70..]);
        assert_eq!(quoted_text.parse::<Invitation>().unwrap(), build_invitation("Mill"));
    }

    #[test]
    fn keeps_the_text_and_the_proof_of_format_1() {
        let text = "sinbrook1:IAlzh6dZCOEOaRvzkwrf8LPOT85lDosn6__zCbPZPHPABE1pbGwBDzEyNy4wLjAuMToyNTUwMANFVVKgjQYAAfgKtvz\
                    CusDqsgYAumw8rwvyQ-B8QtjpgOdoWsbYNic";
        let invitation: Invitation = text.parse().unwrap();
        assert_eq!((invitation.get_id(), invitation.to_string()), ("5755a7b0e3d3724c".into(), text.into()));
        assert_eq!((invitation.terms.granted_limit, invitation.extension), (Amount(50_000), None));
    }

    #[test]
    fn refuses_every_truncation_and_changed_character() {
        let text = build_invitation("Mill").to_string();
        for index in 0..text.len() {
            let replacement = if text.as_bytes()[index] == b'A' { "B" } else { "A" };
            assert!(text[..index].parse::<Invitation>().is_err());
            assert!([&text[..index], replacement, &text[index + 1..]].concat().parse::<Invitation>().is_err());
        }
    }

    #[test]
    fn refuses_a_name_with_control_characters() {
        let error = build_invitation("Mill\u{1b}[2J").to_string().parse::<Invitation>().unwrap_err();
        assert!(error.to_string().contains("control characters"));
    }
}
