//! The commands that decide when debt is set off.

use anyhow::Context;
use clap::{Args, Subcommand, ValueEnum};
use serde_json::{Value, json};
use sinbrook_client::api::{Clearing, SetOffChange, Trustline, TrustlineClearing, TrustlineSide};
use sinbrook_protocol::ledger::SET_OFF_CLAUSE;
use sinbrook_reports::settings::SetOffControl;
use sinbrook_store::clearing::ClearingHours;

use crate::action::{ActionArguments, PeerArguments};

#[derive(Subcommand)]
pub enum Command {
    /// Show why and when a trustline's debt clears, or change this firm's terms. The stricter firm's terms apply
    SetOff {
        #[command(flatten)]
        peer: PeerArguments,
        #[command(flatten)]
        terms: SetOffArguments,
        /// Keep set-offs provisional until the cut-off, so that better loops can replace them
        #[arg(long)]
        corrections: Option<Switch>,
        /// Attest that this firm announces each transfer to the peer first, so that invoices can be set off whatever their dates
        #[arg(long)]
        payment_run: Option<Switch>,
    },
    /// Make a trustline's provisional amount a final set-off now, which pays invoices
    Finalize(PeerArguments),
    /// Show or change the set-off terms with which this firm opens new trustlines
    DefaultSetOff {
        #[command(flatten)]
        terms: SetOffArguments,
        #[command(flatten)]
        action: ActionArguments,
    },
    /// Record that this firm accepts the clause that `set-off` shows, on a trustline that no invitation did that for
    Consent(PeerArguments),
    /// Show or change whether this node takes part in clearing
    Clearing {
        /// The switch. Set-offs that have started still finish
        switch: Option<Switch>,
        /// Clear only in these hours of each day, in the time zone of the node's computer
        #[arg(long, value_name = "HH:MM-HH:MM", value_parser = parse_hours)]
        hours: Option<ClearingHours>,
        /// Remove the clearing hours
        #[arg(long, conflicts_with = "hours")]
        all_day: bool,
        #[command(flatten)]
        action: ActionArguments,
    },
}

#[derive(Clone, Copy, PartialEq, ValueEnum)]
pub enum Switch {
    On,
    Off,
}

/// When invoices may be set off.
#[derive(Args, Clone, Copy, Default, PartialEq)]
pub struct SetOffArguments {
    /// Whether anything is set off
    #[arg(long)]
    set_off: Option<Switch>,
    /// Set no invoice off before its due date
    #[arg(long, num_args = 0..=1, default_missing_value = "on")]
    after_due_date: Option<Switch>,
    /// Set no invoice off until this many hours after it was saved
    #[arg(long, value_name = "HOURS")]
    delay_hours: Option<u16>,
}

impl From<SetOffArguments> for SetOffChange {
    fn from(SetOffArguments { set_off, after_due_date, delay_hours }: SetOffArguments) -> Self {
        let [enabled, after_due_date] = [set_off, after_due_date].map(|switch| Some(switch? == Switch::On));
        Self { enabled, after_due_date, delay_hours }
    }
}

fn parse_hours(text: &str) -> anyhow::Result<ClearingHours> {
    let times = text.split_once('-').and_then(|(start, end)| {
        let [start, end] = [start, end].map(|time| jiff::civil::Time::strptime("%H:%M", time.trim()).ok());
        Some(ClearingHours { start: start?, end: end? })
    });
    times.context("expected two times of day, such as 08:00-17:00")
}

pub fn run_command(command: Command) -> anyhow::Result<()> {
    match command {
        Command::SetOff { peer, terms, corrections: None, payment_run: None }
            if terms == SetOffArguments::default() =>
        {
            print_terms(&peer)
        }
        Command::Finalize(peer) => peer.post_action("finalize"),
        Command::SetOff { peer, terms, corrections, payment_run } => {
            let ((client, id), mut change) = (peer.connect()?, json!(SetOffChange::from(terms)));
            change["corrections"] = json!(corrections.map(|switch| switch == Switch::On));
            change["payment_run"] = json!(payment_run.map(|switch| switch == Switch::On));
            peer.action.print_receipt(client.put(&format!("/v1/trustlines/{id}/set-off"), &change)?)
        }
        Command::DefaultSetOff { terms, action } => {
            let (client, change) =
                (action.connection.connect()?, json!({"default_set_off": SetOffChange::from(terms)}));
            let is_read = terms == SetOffArguments::default();
            let response: Value =
                if is_read { client.get("/v1/clearing", &[]) } else { client.put("/v1/clearing", &change) }?;
            let terms = describe_terms(serde_json::from_value(response["default_set_off"].clone())?);
            action.print_result(
                &response,
                &format!("Set-off on new trustlines: {terms}. Existing ones keep their terms."),
            )
        }
        Command::Consent(peer) => peer.post_action("consent"),
        Command::Clearing { switch, hours, all_day, action } => {
            let client = action.connection.connect()?;
            let mut change = serde_json::Map::new();
            change.extend(switch.map(|switch| ("enabled".into(), json!(switch == Switch::On))));
            change.extend((all_day || hours.is_some()).then(|| ("hours".into(), json!(hours))));
            let clearing =
                if change.is_empty() { client.get("/v1/clearing", &[]) } else { client.put("/v1/clearing", &change) }?;
            action.print_result(&json!(clearing), &describe_clearing(clearing))
        }
    }
}

fn describe_clearing(Clearing { enabled, hours, active, time_zone, .. }: Clearing) -> String {
    let note = if enabled && hours.is_none() {
        ""
    } else {
        " Only set-off terms stop the set-off of two firms' opposite invoices."
    };
    let text: String = match hours {
        _ if !enabled => "Clearing is off.".into(),
        None => "Clearing is on all day.".into(),
        Some(ClearingHours { start, end }) => {
            let (start, end) = (start.strftime("%R"), end.strftime("%R"));
            let (zone, state) =
                (time_zone.as_deref().unwrap_or("node's time"), if active { "running" } else { "paused" });
            format!("Clearing is on from {start} to {end} ({zone}), so it is {state} now.")
        }
    };
    text + note
}

/// Returns set-off terms in words.
pub fn describe_terms(SetOffControl { enabled, after_due_date, delay_hours }: SetOffControl) -> String {
    match (enabled, after_due_date, delay_hours) {
        (false, ..) => "never".into(),
        (true, false, 0) => "at once".into(),
        (true, true, 0) => "from the due date".into(),
        (true, false, hours) => format!("{hours} h after an invoice is saved"),
        (true, true, hours) => format!("from the due date, and at least {hours} h after an invoice is saved"),
    }
}

fn print_terms(peer: &PeerArguments) -> anyhow::Result<()> {
    let (client, id) = peer.connect()?;
    let response: Value = client.get(&format!("/v1/trustlines/{id}"), &[])?;
    let trustline: Trustline = serde_json::from_value(response.clone())?;
    let describe_terms =
        |terms, corrections| describe_terms(terms) + if corrections { "" } else { ", without corrections" };
    let describe_side = |TrustlineSide { set_off, consent, corrections, payment_run, .. }: TrustlineSide| {
        let terms = describe_terms(set_off, corrections) + if payment_run { "; announces each transfer" } else { "" };
        match consent {
            Some(consent) => format!("{terms}; accepted the clause at {:.0}", consent.accepted_at),
            None => format!("{terms}; no acceptance of the clause is recorded"),
        }
    };
    let [own, other] = [trustline.own, trustline.peer].map(describe_side);
    let terms = describe_terms(trustline.set_off, trustline.corrections);
    let clearing = trustline.clearing.map_or(String::new(), |TrustlineClearing { message, until, amount, .. }| {
        let until = until.map_or(String::new(), |time| format!("Until       {time}\n"));
        format!("Clearing    {message}\n{until}Clearable   {amount}\n")
    });
    let text =
        format!("{clearing}Set-off     {terms}\nThis firm   {own}\nOther firm  {other}\nClause      {SET_OFF_CLAUSE}");
    peer.action.print_result(&response, &text)
}
