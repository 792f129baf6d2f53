//! The list of trustlines.

use axum::extract::State;
use serde::{Deserialize, Serialize};
use sinbrook_engine::profile::list_pending_changes;
use sinbrook_engine::transport::ConnectionStatus;
use sinbrook_formats::calendar::{read_wall_clock, to_timestamp};
use sinbrook_protocol::ledger::{Document, Party, Side, Terms, TrustlineState};
use sinbrook_protocol::node::TrustlineView;
use sinbrook_protocol::{Amount, Digest, LinkId, Node, PublicKey, TrustlineId};
use sinbrook_reports::PeerReference;
use sinbrook_reports::accounts::DebtAccount;
use sinbrook_reports::settings::{SetOffControl, SettingChanges};
pub use sinbrook_service::ClosedBy;
use sinbrook_store::local_settings::{Block, LocalSettings, WriteOff};
use utoipa::{IntoParams, ToSchema};
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use super::clearing_state::TrustlineClearing;
use super::totals::Totals;
use super::{ApiError, AppState, Json, Page, PageQuery, Path, Query, Search};

/// A trustline after the entries that both ends have.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Trustline {
    /// The identifier, which is equal at both ends.
    #[schema(value_type = String)]
    pub id: TrustlineId,
    /// The name that the peer gave. It is empty until the peer has opened its side.
    pub peer_name: String,
    /// The peer's code in this firm's accounting system.
    pub account_code: Option<String>,
    /// Set if this firm has written the peer off.
    pub write_off: Option<WriteOff>,
    /// The peer's identity.
    #[schema(value_type = String)]
    pub peer_key: PublicKey,
    /// The only key with which the peer may connect. It is `peer_key` until this firm approves another.
    #[schema(value_type = String)]
    pub peer_signing_key: PublicKey,
    /// Set while that key is blocked.
    pub block: Option<Block>,
    /// The `host:port` in the peer's profile, or else the address that the user gave.
    pub peer_address: Option<String>,
    /// Positive if the peer owes this firm.
    #[schema(value_type = String)]
    pub balance: Amount,
    /// What lifts have taken off `balance`, and a later lift may restore until it is final. Positive if that was the
    /// peer's debt.
    #[schema(value_type = String, required)]
    #[serde(default)]
    pub provisional: Amount,
    /// When the oldest part of it becomes final, at the first connection from then on.
    #[schema(value_type = Option<String>, format = DateTime)]
    pub cut_off: Option<jiff::Timestamp>,
    /// This firm's invoices to the peer, and why they are more than their clearable amount.
    #[serde(default)]
    #[schema(required)]
    pub receivables: DebtAccount,
    /// The same for the peer's invoices.
    #[serde(default)]
    #[schema(required)]
    pub payables: DebtAccount,
    /// What each firm is owed.
    #[serde(flatten)]
    pub totals: Totals,
    /// The sum of the reservations of unfinished lifts.
    #[schema(value_type = String)]
    #[serde(deserialize_with = "Amount::deserialize_total")]
    pub reserved: Amount,
    /// The sum of the reservations that lock no debt any longer, because their lifts await an absent firm.
    #[schema(value_type = String, required)]
    #[serde(default, deserialize_with = "Amount::deserialize_total")]
    pub unlocked: Amount,
    /// The sum of all committed lifts, in both directions. `/v1/cleared` has the debt that the firm has cleared.
    #[schema(value_type = String)]
    #[serde(deserialize_with = "Amount::deserialize_total")]
    pub cleared: Amount,
    /// The most that the peer may owe.
    #[schema(value_type = String)]
    pub receivable_limit: Amount,
    /// The most that this firm may owe.
    #[schema(value_type = String)]
    pub payable_limit: Amount,
    /// This firm's terms and holds.
    pub own: TrustlineSide,
    /// The peer's terms and holds.
    pub peer: TrustlineSide,
    /// The stricter of the two firms' set-off terms, which apply.
    pub set_off: SetOffControl,
    /// Lifts stay provisional until the cut-off, because both firms allow that.
    #[serde(default)]
    #[schema(required)]
    pub corrections: bool,
    /// Why the debt has not been set off in a loop, and when that can happen.
    // Only the answer of a node of an earlier release lacks it.
    #[schema(value_type = TrustlineClearing)]
    pub clearing: Option<TrustlineClearing>,
    /// This firm's changes of its terms that are not saved yet.
    pub pending_changes: SettingChanges,
    /// The length of the log.
    pub entry_count: u64,
    /// The chain hash of the last entry.
    #[schema(value_type = String)]
    pub head_hash: Digest,
    /// This node's documents that are not saved yet.
    pub pending_count: usize,
    /// Both sides are open, so invoices are accepted.
    pub open: bool,
    /// Who has closed the trustline, and must reopen it.
    pub closed_by: Option<ClosedBy>,
    /// There is a connection.
    pub connected: bool,
    /// The kind of connection, or the duration and cause of the outage.
    pub connection: ConnectionStatus,
    /// The connection has found both logs equal. Otherwise the other fields may be out of date.
    pub synced: bool,
    /// The peer's last protocol violation since the trustline was last synced. Null while its key is blocked.
    pub violation: Option<String>,
}

/// What one firm has set on a trustline.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct TrustlineSide {
    /// The firm has opened its side, and has not closed it.
    pub open: bool,
    /// The most that the firm lets the other owe.
    #[schema(value_type = String)]
    pub granted_limit: Amount,
    /// The most that the firm is willing to owe.
    #[schema(value_type = String)]
    pub accepted_limit: Amount,
    /// The sum of received invoices that the firm approves automatically per day. Null means `accepted_limit`.
    #[schema(value_type = Option<String>)]
    pub daily_approval_limit: Option<Amount>,
    /// The part of the firm's debt that either firm holds, or that awaits approval.
    #[schema(value_type = String)]
    #[serde(deserialize_with = "Amount::deserialize_total")]
    pub held: Amount,
    /// The unheld part of the firm's debt that is too recent or not due under the set-off terms.
    #[schema(value_type = String)]
    pub immature: Amount,
    /// The part of the firm's debt that a new lift may cancel. It is zero while the trustline's clearing state is
    /// `written_off`, `key_blocked`, `other_currency`, `peer_paused` or `other_version`.
    #[schema(value_type = String)]
    pub clearable: Amount,
    /// When the firm allows set-offs.
    pub set_off: SetOffControl,
    /// The firm lets a later lift restore what a lift has cancelled, until the cut-off.
    #[serde(default)]
    #[schema(required)]
    pub corrections: bool,
    /// The firm attests that it announces each of its transfers before it sends it.
    #[serde(default)]
    #[schema(required)]
    pub payment_run: bool,
    /// The firm's latest acceptance of the set-off clause.
    pub consent: Option<SetOffConsent>,
    /// The number that the firm gave as its own in a company or tax register.
    pub registration_number: Option<String>,
    /// The postal address that the firm gave.
    pub postal_address: Option<String>,
}

/// The log's record that a firm has accepted the set-off clause.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct SetOffConsent {
    /// The booking time of the entry.
    #[schema(value_type = String, format = DateTime)]
    pub accepted_at: jiff::Timestamp,
    /// The terms that it accepted.
    pub set_off: SetOffControl,
}

impl TrustlineSide {
    fn new(state: &TrustlineState, side: Side, clearable: Amount) -> Self {
        let Party { profile, terms, set_off, consent, is_open, forbids_corrections, .. } = &state.parties[side];
        let Terms { granted_limit, accepted_limit, daily_approval_limit } = *terms;
        Self {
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
}

impl Trustline {
    fn new(node: &Node, link: LinkId, app: &AppState) -> Self {
        let (view, local_settings) = (node.get_trustline(link), &app.local_settings.get());
        let state = &view.record.state;
        let clearing = TrustlineClearing::new(app, node, link);
        let (own, peer) = (view.side, view.side.get_opposite());
        let find_export = |issuer, sequence| {
            let mut exports = local_settings.set_off_exports.values().rev().filter(|_| issuer == own);
            Some(exports.find(|export| export.ends_with_set_off(view.id, sequence))?.number)
        };
        let mut accounts =
            [own, peer].map(|creditor| DebtAccount::new(state, creditor, read_wall_clock(), find_export));
        accounts.iter_mut().filter(|_| clearing.state.is_excluded()).for_each(DebtAccount::exclude_from_clearing);
        let [receivables, payables] = accounts;
        let sum_reservations = |is_unlocked| {
            state
                .reservations
                .iter()
                .filter(|open| open.is_unlocked == is_unlocked)
                .map(|open| open.reserve.amount)
                .sum()
        };
        Self {
            id: view.id,
            peer_name: view.get_peer_name().into(),
            account_code: local_settings.account_codes.get(&view.id).cloned(),
            write_off: local_settings.write_offs.get(&view.id).cloned(),
            peer_key: view.record.peer_key,
            peer_signing_key: view.peer_signing_key,
            block: local_settings.find_block(&view).cloned(),
            peer_address: view.get_dial_address().map(Into::into),
            balance: state.get_debt(peer),
            totals: Totals::new(node, link, local_settings),
            provisional: state.get_provisional_amount(peer) - state.get_provisional_amount(own),
            cut_off: state.get_cut_off_time().map(|time| to_timestamp(time.max(state.booked_at))),
            reserved: sum_reservations(false),
            unlocked: sum_reservations(true),
            cleared: state.lifted_amount,
            receivable_limit: state.get_limit(peer),
            payable_limit: state.get_limit(own),
            own: TrustlineSide::new(state, own, payables.clearable),
            peer: TrustlineSide::new(state, peer, receivables.clearable),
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
            closed_by: ClosedBy::from_view(&view),
            connected: view.is_connected,
            connection: app.peers.get_connection(view.record.peer_key),
            synced: view.is_synced,
            violation: view.violation.filter(|_| !view.is_blocked).map(Into::into),
        }
    }
}

/// Returns how lists name the peer.
pub(super) fn build_peer_reference(view: &TrustlineView<'_>, local_settings: &LocalSettings) -> PeerReference {
    let account_code = local_settings.account_codes.get(&view.id).cloned();
    PeerReference { trustline_id: view.id, peer_name: view.get_peer_name().into(), account_code }
}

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

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
struct SearchQuery {
    /// Lists only the trustlines whose `peer_name` or `account_code` contains this text, in any letter case.
    #[serde(default)]
    #[param(value_type = Option<String>, required = false)]
    search: Search,
    /// The order of the items.
    #[serde(default)]
    #[param(inline)]
    order: Order,
}

pub(super) fn build_router() -> OpenApiRouter<AppState> {
    OpenApiRouter::new().routes(routes!(list_trustlines)).routes(routes!(get_trustline))
}

/// List the trustlines
#[utoipa::path(get, path = "/v1/trustlines", tag = "trustlines", params(PageQuery, SearchQuery),
    responses((status = 200, body = Page<Trustline>)))]
async fn list_trustlines(
    State(state): State<AppState>,
    Query(page): Query<PageQuery>,
    Query(query): Query<SearchQuery>,
) -> Result<Json<Page<Trustline>>, ApiError> {
    state.engine.clone().read(move |node| read_page(node, &state, query, &page)).await.map(Json)
}

fn read_page(node: &Node, app: &AppState, query: SearchQuery, page: &PageQuery) -> Result<Page<Trustline>, ApiError> {
    let local_settings = app.local_settings.get();
    let is_match = |&link: &LinkId| {
        let view = node.get_trustline(link);
        let account_code = local_settings.account_codes.get(&view.id).map_or("", String::as_str);
        query.search.is_match([view.get_peer_name(), account_code])
    };
    let mut links: Vec<_> = node.iter_links().filter(is_match).collect();
    links.sort_by_cached_key(|&link| {
        let view = node.get_trustline(link);
        let own_debt = view.record.state.get_debt(view.side);
        match query.order {
            Order::Added => Amount::ZERO,
            Order::Exposure => -own_debt.abs(),
            Order::Receivable => own_debt,
            Order::Payable => -own_debt,
        }
    });
    page.select_page(links.into_iter(), |link| Trustline::new(node, link, app))
}

/// Show one trustline
#[utoipa::path(get, path = "/v1/trustlines/{id}", tag = "trustlines", params(("id" = String, Path)),
    responses((status = 200, body = Trustline)))]
async fn get_trustline(
    State(state): State<AppState>,
    Path(id): Path<TrustlineId>,
) -> Result<Json<Trustline>, ApiError> {
    let engine = state.engine.clone();
    let read_trustline = move |node: &Node| Ok(Trustline::new(node, state.links.find_link(node, id)?, &state));
    engine.read(read_trustline).await.map(Json)
}
