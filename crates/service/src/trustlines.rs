//! What the firm sees of its trustlines.

use std::sync::Arc;

use serde::Deserialize;
use sinbrook_client::api::{SetOffConsent, Totals, Trustline, TrustlineSide};
use sinbrook_formats::calendar::{read_wall_clock, to_timestamp};
use sinbrook_protocol::ledger::{Document, Party, Side, Terms, TrustlineState};
use sinbrook_protocol::{Amount, LinkId, Node, Signer, TrustlineId};
use sinbrook_reports::accounts::DebtAccount;
use sinbrook_reports::entries::LogEntry;
use sinbrook_reports::{FirmHistory, Page, Search};
use sinbrook_store::database::Reader;
use sinbrook_store::local_settings::LocalSettings;
use utoipa::{IntoParams, ToSchema};

use crate::clearing_state::describe_clearing;
use crate::error::find_closing_firms;
use crate::links::{find_caught_up_link, find_link};
use crate::own_side::list_pending_changes;
use crate::{PageQuery, Service, ServiceError, SortKey};

#[derive(Clone, Copy, Default, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
enum Order {
    /// As added at this node, so no item moves between pages.
    #[default]
    Added,
    /// The largest absolute balance first.
    Exposure,
    /// The highest balance first.
    Receivable,
    /// The lowest balance first.
    Payable,
}

/// Selects and orders trustlines.
#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct TrustlineFilter {
    /// Lists only the trustlines whose `peer_name` or `account_code` contains this text, in any letter case.
    #[serde(default)]
    #[param(value_type = Option<String>, required = false)]
    search: Search,
    /// The order of the items.
    #[serde(default)]
    #[param(inline)]
    order: Order,
}

impl Service {
    /// Returns a page of the trustlines that pass `filter`.
    pub async fn list_trustlines(
        self: Arc<Self>,
        filter: TrustlineFilter,
        page: PageQuery,
    ) -> Result<Page<Trustline>, ServiceError> {
        self.engine.clone().read(move |node| select_trustlines(node, &self, filter, &page)).await
    }

    /// Returns trustline `id`.
    pub async fn get_trustline(self: Arc<Self>, id: TrustlineId) -> Result<Trustline, ServiceError> {
        self.engine.clone().read(move |node| Ok(describe_trustline(node, find_link(node, id)?, &self))).await
    }

    /// Returns a page of the entries of trustline `id` that both ends have written durably.
    pub async fn list_entries(&self, id: TrustlineId, page: PageQuery) -> Result<Page<LogEntry>, ServiceError> {
        let (first_sequence, limit) = (page.parse_cursor()?.unwrap_or(1), page.get_limit()?);
        let find_log = move |node: &Node| {
            let link = find_caught_up_link(node, id)?;
            Ok::<_, ServiceError>((link, node.get_trustline(link).record.peer_key))
        };
        let (link, peer_key) = self.engine.read_uncommitted(find_log).await?;
        let keys = [self.identity.get_public_key(), peer_key];
        let read_page = move |reader: &Reader| {
            let mut entries = reader.read_confirmed_entries(link, first_sequence, limit + 1)?.into_iter();
            let history =
                FirmHistory::read(reader, link, keys, entries.as_slice().last().map_or(0, |stored| stored.sequence))?;
            let items = entries.by_ref().take(limit).map(|stored| LogEntry::new(stored, &history)).collect();
            Ok(Page { items, next_cursor: entries.next().map(|stored| stored.sequence.to_string()) })
        };
        self.read_ledger(read_page).await
    }
}

fn select_trustlines(
    node: &Node,
    service: &Service,
    query: TrustlineFilter,
    page: &PageQuery,
) -> Result<Page<Trustline>, ServiceError> {
    let local_settings = service.local_settings.get();
    let is_match = |&link: &LinkId| {
        let view = node.get_trustline(link);
        let account_code = local_settings.account_codes.get(&view.id).map_or("", String::as_str);
        query.search.is_match([view.get_peer_name(), account_code])
    };
    let get_key = |&link: &LinkId| {
        let view = node.get_trustline(link);
        let own_debt = view.record.state.get_debt(view.side);
        let rank = match query.order {
            Order::Added => return SortKey(link.0.into(), Vec::new()),
            Order::Exposure => -own_debt.abs(),
            Order::Receivable => own_debt,
            Order::Payable => -own_debt,
        };
        SortKey(rank.0, link.0.to_be_bytes().into())
    };
    page.select_page(node.iter_links().filter(is_match), get_key, |link| describe_trustline(node, link, service))
}

fn describe_trustline(node: &Node, link: LinkId, service: &Service) -> Trustline {
    let (view, local_settings) = (node.get_trustline(link), &service.local_settings.get());
    let state = &view.record.state;
    let clearing = describe_clearing(service, node, link);
    let (own, peer) = (view.side, view.side.get_opposite());
    let find_export = |issuer, sequence| {
        let mut exports = local_settings.set_off_exports.values().rev().filter(|_| issuer == own);
        Some(exports.find(|export| export.ends_with_set_off(view.id, sequence))?.number)
    };
    let mut accounts = [own, peer].map(|creditor| DebtAccount::new(state, creditor, read_wall_clock(), find_export));
    accounts.iter_mut().filter(|_| clearing.state.is_excluded()).for_each(DebtAccount::exclude_from_clearing);
    let [receivables, payables] = accounts;
    let sum_reservations = |is_unlocked| {
        state.reservations.iter().filter(|open| open.is_unlocked == is_unlocked).map(|open| open.reserve.amount).sum()
    };
    Trustline {
        id: view.id,
        peer_name: view.get_peer_name().into(),
        account_code: local_settings.account_codes.get(&view.id).cloned(),
        write_off: local_settings.write_offs.get(&view.id).cloned(),
        peer_key: view.record.peer_key,
        peer_signing_key: view.peer_signing_key,
        block: local_settings.find_block(&view).cloned(),
        peer_address: view.get_dial_address().map(Into::into),
        balance: state.get_debt(peer),
        totals: compute_totals(node, link, local_settings),
        provisional: state.get_provisional_amount(peer) - state.get_provisional_amount(own),
        cut_off: state.get_cut_off_time().map(|time| to_timestamp(time.max(state.booked_at))),
        reserved: sum_reservations(false),
        unlocked: sum_reservations(true),
        cleared: state.lifted_amount,
        receivable_limit: state.get_limit(peer),
        payable_limit: state.get_limit(own),
        own: describe_side(state, own, payables.clearable),
        peer: describe_side(state, peer, receivables.clearable),
        receivables,
        payables,
        clearing: Some(clearing),
        set_off: state.get_set_off_terms().into(),
        corrections: state.allows_corrections(),
        pending_changes: list_pending_changes(node, link).flat_map(Document::get_settings).collect(),
        entry_count: state.head.entry_count,
        head_hash: state.head.hash,
        pending_count: view.pending_count,
        open: state.is_open(),
        closed_by: find_closing_firms(&view),
        connected: view.is_connected,
        connection: service.endpoint.peers.get_connection(view.record.peer_key),
        synced: view.is_synced,
        violation: view.violation.filter(|_| !view.is_blocked).map(Into::into),
    }
}

fn describe_side(state: &TrustlineState, side: Side, clearable: Amount) -> TrustlineSide {
    let Party { profile, terms, set_off, consent, is_open, forbids_corrections, .. } = &state.parties[side];
    let Terms { granted_limit, accepted_limit, daily_approval_limit } = *terms;
    TrustlineSide {
        open: *is_open,
        granted_limit,
        accepted_limit,
        daily_approval_limit,
        held: state.get_held_amount(side),
        immature: state.get_immature_amount(side),
        clearable,
        set_off: (*set_off).into(),
        corrections: !forbids_corrections,
        payment_run: state.parties[side].has_payment_run,
        consent: consent.map(|consent| SetOffConsent {
            accepted_at: to_timestamp(consent.accepted_at),
            set_off: consent.terms.into(),
        }),
        registration_number: profile.registration_number.clone(),
        postal_address: profile.postal_address.clone(),
    }
}

/// Returns the totals of `link`.
pub(crate) fn compute_totals(node: &Node, link: LinkId, local_settings: &LocalSettings) -> Totals {
    let view = node.get_trustline(link);
    let (state, peer) = (&view.record.state, view.side.get_opposite());
    // The claims of each side include the credit that it has received. Here a credit lowers its own account instead.
    let credits: Amount = Side::ALL.into_iter().map(|creditor| state.get_account(creditor).credit).sum();
    let sum_debt = |debtor: Side| {
        let deferred = state.get_over_limit_amount(debtor).max(Amount::ZERO);
        let awaited = node.sum_awaited_set_offs(link, debtor);
        let debt = state.get_claims(debtor.get_opposite()) - credits - state.get_provisional_amount(debtor) - deferred;
        (debt - awaited, awaited)
    };
    let [(receivable, receivable_awaiting_peer), (payable, payable_awaiting_peer)] = [peer, view.side].map(sum_debt);
    // What exceeds the invoices of an account is owed in the other direction.
    let excess = receivable.min(payable).min(Amount::ZERO);
    let (receivable, payable) = (receivable - excess, payable - excess);
    let written_off = if local_settings.write_offs.contains_key(&view.id) { receivable } else { Amount::ZERO };
    Totals {
        receivable: receivable - written_off,
        payable,
        written_off,
        receivable_awaiting_peer,
        payable_awaiting_peer,
        receivable_provisional: state.get_provisional_amount(peer),
        payable_provisional: state.get_provisional_amount(view.side),
    }
}
