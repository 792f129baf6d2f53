//! What planners know about the firm and its trustlines.

use std::collections::BTreeSet;

use sinbrook_formats::calendar::{read_wall_clock, to_civil_date};
use sinbrook_protocol::ledger::{Document, Setting, Source};
use sinbrook_protocol::{LinkId, Node, TrustlineId};
use sinbrook_reconciliation::payments::{AccountView, FirmView};

use super::Service;
use super::requests::DocumentRequest;
use super::sources::has_default_source;

impl Service {
    /// Returns the firm's own settings.
    pub fn get_firm_view(&self) -> FirmView {
        let local_settings = self.local_settings.get();
        FirmView {
            source: local_settings.source.unwrap_or_default(),
            bank_from: local_settings.bank_from,
            bank_posted_through: local_settings.bank_posted_through,
            currency: self.config.currency.clone(),
            today: to_civil_date(read_wall_clock().get_date()),
        }
    }

    /// Returns the view of each trustline, in the order of their links. The queued documents are durable by then.
    pub async fn read_accounts(&self) -> Vec<AccountView> {
        self.read_selected_accounts(None).await
    }

    /// Does the same for those of the trustlines `ids` that exist, or for all.
    pub(super) async fn read_selected_accounts(&self, ids: Option<BTreeSet<TrustlineId>>) -> Vec<AccountView> {
        let local_settings = self.local_settings.get();
        let read_account = move |node: &mut Node, link| {
            // A report calls these documents queued, also those whose own request still waits.
            node.store_documents(link);
            let view = node.get_trustline(link);
            AccountView {
                link,
                id: view.id,
                side: view.side,
                peer_name: view.get_peer_name().into(),
                account_code: local_settings.account_codes.get(&view.id).cloned(),
                has_caught_up: view.has_caught_up,
                ledger_version: view.record.ledger_version,
                state: view.record.state.clone(),
                queued_documents: node.get_pending_documents(link).cloned().collect(),
            }
        };
        let read_all = move |node: &mut Node| {
            let links: Vec<LinkId> = match ids {
                Some(ids) => ids.into_iter().filter_map(|id| node.find_link(id)).collect(),
                None => node.iter_links().collect(),
            };
            links.into_iter().map(|link| read_account(node, link)).collect()
        };
        self.engine.update(read_all).await
    }

    /// After the answer `all` for collected customers, names each customer that `requests` invoice, so that its payment
    /// runs leave those invoices out. One whose set-offs the owner has switched on is not collected.
    async fn adopt_collection(&self, requests: &[(usize, &DocumentRequest)]) {
        if !self.local_settings.get().collects_all_customers {
            return;
        }
        let invoices = requests.iter().filter(|(_, request)| matches!(request, DocumentRequest::Invoice(_)));
        let ids = BTreeSet::from_iter(invoices.map(|(_, request)| request.get_trustline_id()));
        let list_documents = move |node: &Node| {
            let document = FirmView::build_collected_term();
            let is_due = |link: &LinkId| {
                let view = node.get_trustline(*link);
                let is_enabling = |pending: &Document| pending.get_settings().contains(&Setting::SetOffEnabled(true));
                !view.record.state.parties[view.side].set_off.is_enabled
                    && node.find_own_document(*link, &document).is_none()
                    && !node.get_pending_documents(*link).any(is_enabling)
            };
            let links = ids.into_iter().filter_map(|id| node.find_link(id));
            links.filter(is_due).map(|link| Ok((link, document.clone()))).collect()
        };
        self.submit_documents(list_documents).await;
    }

    /// Gives the firm's source to the trustlines of `requests` that still have the default, so that no typed invoice
    /// of a new trustline is clearable without it.
    pub(super) async fn adopt_source(&self, requests: &[(usize, &DocumentRequest)]) {
        self.adopt_collection(requests).await;
        if self.local_settings.get().source.unwrap_or_default() == Source::Typed {
            return;
        }
        let (ids, document) = (
            BTreeSet::from_iter(requests.iter().map(|(_, request)| request.get_trustline_id())),
            self.get_firm_view().build_source(),
        );
        let list_documents = move |node: &Node| {
            let links = ids.into_iter().filter_map(|id| node.find_link(id));
            links.filter(|link| has_default_source(node, *link)).map(|link| Ok((link, document.clone()))).collect()
        };
        self.submit_documents(list_documents).await;
    }
}
