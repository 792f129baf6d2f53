//! The set-up of a new firm.

use serde::{Deserialize, Serialize};
use sinbrook_engine::settings_store::SettingsWriter;
use sinbrook_formats::calendar::read_wall_clock;
use sinbrook_protocol::Node;
use sinbrook_protocol::currency::get_decimal_count;
use sinbrook_store::config::Config;
use sinbrook_store::local_settings::{Invitation, InvitationState};
use utoipa::ToSchema;

use crate::{ErrorCode, Service, ServiceError};

/// What the firm's peers see of it.
#[derive(PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct FirmProfile {
    name: String,
    /// The ISO 4217 code of every amount. The first trustline or invitation fixes it.
    currency: String,
    /// The firm's number in a company or tax register.
    registration_number: Option<String>,
    /// Its postal address on one line.
    postal_address: Option<String>,
}

impl From<Config> for FirmProfile {
    fn from(Config { name, currency, registration_number, postal_address, .. }: Config) -> Self {
        Self { name, currency, registration_number, postal_address }
    }
}

impl Service {
    /// Returns the details with which the node has started.
    pub fn get_profile(&self) -> FirmProfile {
        Config::clone(&self.config).into()
    }

    /// Writes `profile` to `config.toml`. If that is a change, the node then restarts.
    pub async fn set_profile(&self, profile: FirmProfile) -> Result<FirmProfile, ServiceError> {
        let FirmProfile { name, currency, registration_number, postal_address } = profile;
        let (currency, old_config) = (currency.to_ascii_uppercase(), self.config.clone());
        let config = Config { name, currency, registration_number, postal_address, ..Config::clone(&old_config) };
        config.validate().map_err(ServiceError::invalid)?;
        let is_new =
            self.engine.read_uncommitted(|node: &Node| node.iter_links().next().is_none() && !node.is_restored()).await;
        let (data_directory, settings) = (self.data_directory.clone(), self.local_settings.clone());
        let must_restart = self.must_restart.clone();
        let save_config = move |writer: &mut SettingsWriter| {
            let (settings, currency) = (settings.get(), &config.currency);
            if *currency != old_config.currency {
                let has_invitation = settings.invitations.values().any(|record| record.is_pending(read_wall_clock()));
                if !is_new || has_invitation {
                    return Err(ServiceError::invalid(
                        "currency cannot change while the firm has a trustline or an open invitation",
                    ));
                } else if get_decimal_count(currency) > 2 {
                    return Err(ServiceError::invalid(format!("currency {currency} has more than two decimal places")));
                }
            }
            if config != *old_config {
                config.save_profile(&data_directory)?;
                // No invitation may have the old details.
                writer.close();
                must_restart.send_replace(true);
            }
            Ok(config.into())
        };
        self.local_settings.run_exclusively(save_config).await
    }

    /// Returns the id of the invitation `text`, if this firm has made it and it is open.
    pub async fn find_open_invitation(&self, text: &str) -> Result<String, ServiceError> {
        let id = text.parse::<Invitation>().map_err(ServiceError::invalid)?.get_id();
        if let Some(created_at) = self.local_settings.get().invitations.get(&id).map(|record| record.created_at) {
            self.check_restore(created_at).await?;
        }
        match self.local_settings.get().invitations.get(&id) {
            Some(record) if record.state == InvitationState::Open && record.is_pending(read_wall_clock()) => Ok(id),
            _ => Err(ServiceError::new(
                ErrorCode::NotFound,
                "the invitation is used, expired or revoked; ask for a new one",
            )),
        }
    }
}
