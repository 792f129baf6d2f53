//! Tells people what needs attention, and each day which bills no longer need paying.
//!
//! A channel records what it has sent only after the delivery, so a crash can repeat a notification, but loses none.

mod delivery;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use jiff::Timestamp;
use serde::{Deserialize, Serialize};
use serde_json::json;
use sinbrook_formats::calendar::{read_wall_clock, to_timestamp};
use sinbrook_protocol::storage::{Record, format_setting_key};
use sinbrook_protocol::{Amount, Time};
use sinbrook_reports::attention::{AttentionFilter, AttentionItem, AttentionKind};
use sinbrook_reports::notices::{
    SetOffBill, SetOffCursors, find_unapproved_bills, get_first_provisional_date, list_set_off_bills,
};
use sinbrook_store::database::Reader;
use sinbrook_store::local_settings::{LocalSettings, NotificationChannel};
use utoipa::ToSchema;

use self::delivery::{Notification, send_notification};
use crate::{Service, ServiceError};

const PROGRESS_SECTION: &str = "notifications";
const ATTENTION_TITLES: (&str, &str) = ("attention", "needs attention");
const CHECK_INTERVAL: Duration = Duration::from_mins(1);
const RETRY_DELAY: Duration = Duration::from_mins(10);
/// The most items of one notification. The rest follows in further ones.
const MAX_ITEM_COUNT: usize = 1000;
/// The most items of the attention list that are read at once.
const ATTENTION_PAGE_SIZE: usize = 20_000;

/// A channel, and how its deliveries have gone.
#[derive(Serialize, Deserialize, ToSchema)]
pub struct ChannelStatus {
    /// Without its `secret`.
    pub channel: NotificationChannel,
    /// When it last delivered a notification.
    pub delivered_at: Option<Timestamp>,
    /// Why the last attempt has failed. It is repeated every ten minutes.
    pub error: Option<String>,
}

/// What one channel has sent.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
struct Progress {
    /// The keys of the attention items that are reported and still listed.
    reported: BTreeSet<String>,
    /// Their last levels, unless those are zero.
    #[serde(default)]
    levels: BTreeMap<String, i64>,
    /// When the last summary was made.
    summarized_at: Option<Time>,
    /// A summary has stored a cursor for each trustline with a set-off, as a setting of its own.
    #[serde(default)]
    has_cursors: bool,
    delivered_at: Option<Timestamp>,
    error: Option<String>,
}

impl Progress {
    fn set_reported(&mut self, key: String, level: i64) {
        self.levels.extend((level != 0).then(|| (key.clone(), level)));
        self.reported.insert(key);
    }
}

fn describe_bill(SetOffBill { peer, number, set_off, remainder }: &SetOffBill) -> String {
    let rest = if *remainder == Amount::ZERO { "do not pay it".into() } else { format!("{remainder} is left") };
    format!("{}, invoice {number}: {set_off} is set off; {rest}.", peer.peer_name)
}

impl Service {
    /// Returns the firm's channels.
    pub async fn list_channels(&self) -> Result<Vec<ChannelStatus>, ServiceError> {
        let mut statuses = Vec::new();
        for channel in self.local_settings.get().notification_channels.values() {
            let Progress { delivered_at, error, .. } = self.read_progress(channel.get_kind()).await?;
            statuses.push(ChannelStatus { channel: channel.clone().remove_secret(), delivered_at, error });
        }
        Ok(statuses)
    }

    /// Sends a test through `channel`, and if that succeeds replaces the channel of its kind.
    pub async fn set_channel(self: &Arc<Self>, channel: NotificationChannel) -> Result<ChannelStatus, ServiceError> {
        let text = "You will hear here what needs attention, and each day which bills are set off.".into();
        let delivered_at = self.deliver_items(&channel, ("test", "notifications are on"), text, json!([])).await?;
        let status =
            ChannelStatus { channel: channel.clone().remove_secret(), delivered_at: Some(delivered_at), error: None };
        self.replace_channel(channel.get_kind().into(), Some(channel)).await.map(|()| status)
    }

    /// Deletes the channel of `kind`.
    pub async fn delete_channel(self: &Arc<Self>, kind: String) -> Result<(), ServiceError> {
        if !self.local_settings.get().notification_channels.contains_key(&kind) {
            return Err(ServiceError::not_found(format!("there is no channel {kind:?}")));
        }
        self.replace_channel(kind, None).await
    }

    async fn replace_channel(
        self: &Arc<Self>,
        kind: String,
        channel: Option<NotificationChannel>,
    ) -> Result<(), ServiceError> {
        let change = move |local_settings: &mut LocalSettings| {
            local_settings.notification_channels.remove(&kind);
            local_settings.notification_channels.extend(channel.map(|channel| (kind, channel)));
            Ok::<_, ServiceError>(())
        };
        self.local_settings.update(change).await?;
        self.engine.store_decisions().await;
        self.follow_channels();
        Ok(())
    }

    /// Starts one task for each channel, in place of the earlier tasks. Each checks at once, and then every minute.
    pub(crate) fn follow_channels(self: &Arc<Self>) {
        let mut tasks = self.notification_tasks.lock().expect("no holder of the lock panics");
        *tasks = Default::default();
        for channel in self.local_settings.get().notification_channels.clone().into_values() {
            let service = self.clone();
            tasks.spawn(async move {
                service.wait_for_holders().await;
                // It is not stored, because that would replace the later progress of the record.
                let mut is_wait_reported = false;
                loop {
                    // The owner may have deleted the channel since. The record's arrival restarts these tasks.
                    if service.is_awaiting_record().await {
                        is_wait_reported = is_wait_reported || service.send_restore_notice(&channel).await.is_ok();
                        tokio::time::sleep(CHECK_INTERVAL).await;
                        continue;
                    }
                    let is_delivered = service.check_channel(&channel).await.is_ok();
                    tokio::time::sleep(if is_delivered { CHECK_INTERVAL } else { RETRY_DELAY }).await;
                }
            });
        }
    }

    async fn read_progress(&self, kind: &'static str) -> Result<Progress, ServiceError> {
        let settings = self.read_ledger(|ledger| Ok(ledger.read_settings(PROGRESS_SECTION)?)).await?;
        let bytes = settings.into_iter().find_map(|(key, bytes)| (key == kind).then_some(bytes));
        Ok(bytes.and_then(|bytes| serde_json::from_slice(&bytes).ok()).unwrap_or_default())
    }

    /// Sends what is due, and stores how far it has come.
    async fn check_channel(&self, channel: &NotificationChannel) -> Result<(), ServiceError> {
        let old_progress = self.read_progress(channel.get_kind()).await?;
        let mut progress = old_progress.clone();
        let result = match self.send_attention(channel, &mut progress).await {
            Ok(()) => self.send_summary(channel, &mut progress).await,
            failure => failure,
        };
        progress.error = result.as_ref().err().map(ToString::to_string);
        if progress != old_progress {
            self.write_progress(PROGRESS_SECTION, [(channel.get_kind(), progress)]).await;
        }
        result
    }

    async fn write_progress(&self, section: &str, values: impl IntoIterator<Item = (impl ToString, impl Serialize)>) {
        let records = Vec::from_iter(values.into_iter().map(|(key, value)| Record {
            key: format_setting_key(section, &key.to_string()),
            stamp: read_wall_clock(),
            value: serde_json::to_vec(&value).ok(),
        }));
        self.engine.update(|node| records.into_iter().for_each(|record| node.write_record(record))).await;
    }

    /// Sends only the item `restored`, which has no business data.
    async fn send_restore_notice(&self, channel: &NotificationChannel) -> Result<Timestamp, ServiceError> {
        let item = AttentionItem::for_restore();
        self.deliver_items(channel, ATTENTION_TITLES, item.message.clone(), json!([item])).await
    }

    /// Sends each item that is new, or whose level has risen.
    async fn send_attention(&self, channel: &NotificationChannel, progress: &mut Progress) -> Result<(), ServiceError> {
        let (mut cursor, mut listed_keys) = (None, BTreeSet::new());
        loop {
            let page = self.list_attention(AttentionFilter::default(), cursor, ATTENTION_PAGE_SIZE).await?;
            let (books, mut unapproved_bills) = (self.books.clone(), BTreeMap::new());
            if page.items.iter().any(|item| item.kind == AttentionKind::Held) {
                unapproved_bills =
                    self.read_ledger(move |ledger| Ok(books.run_query(ledger, find_unapproved_bills)?)).await?;
            }
            let mut new_items = Vec::new();
            for item in &page.items {
                let (key, Some(level)) = (item.compute_key(), item.get_level(&unapproved_bills)) else { continue };
                if progress.reported.contains(&key) && progress.levels.get(&key).is_none_or(|old| *old >= level) {
                    progress.set_reported(key.clone(), level);
                } else {
                    new_items.push((item, key.clone(), level));
                }
                listed_keys.insert(key);
            }
            for chunk in new_items.chunks(MAX_ITEM_COUNT) {
                let items = Vec::from_iter(chunk.iter().map(|(item, ..)| item));
                let text = Vec::from_iter(items.iter().map(|item| item.message.as_str())).join("\n");
                progress.delivered_at = Some(self.deliver_items(channel, ATTENTION_TITLES, text, json!(items)).await?);
                chunk.iter().for_each(|(_, key, level)| progress.set_reported(key.clone(), *level));
            }
            let Some(next_cursor) = page.next_cursor else { break };
            cursor = Some(next_cursor.parse().map_err(ServiceError::internal)?);
        }
        progress.reported.retain(|key| listed_keys.contains(key));
        progress.levels.retain(|key, _| listed_keys.contains(key));
        Ok(())
    }

    /// Sends the set-offs that no summary has, once a day after the cut-off. The first summary covers 24 hours.
    async fn send_summary(&self, channel: &NotificationChannel, progress: &mut Progress) -> Result<(), ServiceError> {
        let (books, now) = (self.books.clone(), read_wall_clock());
        if progress.summarized_at.map(get_first_provisional_date) == Some(get_first_provisional_date(now))
            || self.read_freshness().await == crate::Freshness::Restored
        {
            return Ok(());
        }
        let first_start = progress.summarized_at.filter(|time| *time <= now).unwrap_or(now - Duration::from_hours(24));
        let start = if progress.has_cursors { Time(i64::MIN) } else { first_start };
        let section = format!("summarized_{}", channel.get_kind());
        let read_section = section.clone();
        let list_bills = move |ledger: &Reader| {
            let parse_row = |(id, bytes): (String, Vec<u8>)| id.parse().ok().zip(serde_json::from_slice(&bytes).ok());
            let cursors =
                SetOffCursors::from_iter(ledger.read_settings(&read_section)?.into_iter().filter_map(parse_row));
            Ok(books.run_query(ledger, |snapshot| list_set_off_bills(snapshot, &cursors, start))?)
        };
        let (bills, cursors) = self.read_ledger(list_bills).await?;
        for chunk in bills.chunks(MAX_ITEM_COUNT) {
            let text = Vec::from_iter(chunk.iter().map(describe_bill)).join("\n");
            let titles = ("daily_summary", "bills that no longer need paying");
            progress.delivered_at = Some(self.deliver_items(channel, titles, text, json!(chunk)).await?);
        }
        self.write_progress(&section, cursors).await;
        (progress.summarized_at, progress.has_cursors) = (Some(now), true);
        Ok(())
    }

    /// Returns the time of the delivery.
    async fn deliver_items(
        &self,
        channel: &NotificationChannel,
        (kind, title): (&'static str, &str),
        text: String,
        items: serde_json::Value,
    ) -> Result<Timestamp, ServiceError> {
        let notification =
            Notification { kind, subject: format!("Sinbrook, {}: {title}", self.config.name), text, items };
        let (channel, policy) = (channel.clone(), self.outbound.clone());
        let send = move || {
            let result = send_notification(&channel, &policy, &notification);
            result.map_err(|error| ServiceError::invalid(format!("the {} failed: {error}", channel.get_kind())))
        };
        self.run_blocking(send).await?.map(|()| to_timestamp(read_wall_clock()))
    }
}
