//! Keeps earlier invitations and acceptances from overriding what this firm has stated about a trustline since.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::mem::discriminant;

use sinbrook_protocol::TrustlineId;
use sinbrook_protocol::ledger::Setting;
use sinbrook_store::config::ConfigError;
use sinbrook_store::local_settings::{IssuedInvitation, LocalSettings};

use super::Invitations;

/// What a request states about this firm's side of one trustline.
#[derive(Clone)]
pub enum Statement {
    /// It changes or closes a side that has opened, which supersedes every earlier invitation.
    Change,
    /// It opens the side with these settings, or finds them saved. Only an invitation with other values is superseded.
    Settings(Vec<Setting>),
}

impl Statement {
    fn supersedes(&self, offered_settings: &[Setting]) -> bool {
        let Self::Settings(settings) = self else { return true };
        settings.iter().any(|stated| {
            offered_settings.iter().any(|offered| discriminant(offered) == discriminant(stated) && offered != stated)
        })
    }
}

impl Invitations {
    /// Keeps the unused invitations and waiting acceptances from undoing a closure or a change of `trustlines`.
    pub async fn supersede_invitations(&self, trustlines: Vec<TrustlineId>) -> Result<(), ConfigError> {
        self.record_statements(trustlines.into_iter().map(|id| (id, Statement::Change)).collect()).await
    }

    /// Ends the invitations and acceptances that would override `statements`. It must precede their documents, so that
    /// no crash and no concurrent acceptance undoes one.
    pub async fn record_statements(&self, statements: Vec<(TrustlineId, Statement)>) -> Result<(), ConfigError> {
        if statements.is_empty() {
            return Ok(());
        }
        let own_key = self.own_key;
        let supersede = move |local_settings: &mut LocalSettings| {
            let list_settings = |issued: &IssuedInvitation| {
                issued.invitation.list_offered_settings(issued.invitation.terms, issued.omitted_limits)
            };
            // The latest first, by the trustline that has used them.
            let mut offers = BTreeMap::<_, Vec<_>>::new();
            for issued in local_settings.invitations.values() {
                let trustline = issued.accepted_by.map(|key| TrustlineId::from_keys(own_key, key));
                offers.entry(trustline).or_default().push((issued.created_at, list_settings(issued)));
            }
            for list in offers.values_mut() {
                list.sort_by_key(|(created_at, _)| Reverse(*created_at));
                list.dedup_by(|(_, settings), (_, later_settings)| settings == later_settings);
            }
            let inviter_keys = BTreeMap::from_iter(
                local_settings.acceptances.keys().map(|&key| (TrustlineId::from_keys(own_key, key), key)),
            );
            for (id, statement) in statements {
                let find_time = |trustline| {
                    let offer = offers.get(&trustline)?.iter().find(|(_, settings)| statement.supersedes(settings));
                    offer.map(|(created_at, _)| *created_at)
                };
                if let Some(created_at) = find_time(None).max(find_time(Some(id))) {
                    local_settings.supersede_invitations(id, created_at);
                }
                if let Some(key) = inviter_keys.get(&id)
                    && let Some(waiting) = local_settings.acceptances.get(key)
                    && statement
                        .supersedes(&waiting.invitation.list_offered_settings(waiting.terms, waiting.omitted_limits))
                {
                    local_settings.acceptances.remove(key);
                }
            }
            Ok(())
        };
        self.local_settings.update(supersede).await
    }
}
