//! The metrics of the host and of all its firms, in the Prometheus text format.

use std::collections::BTreeMap;
use std::time::Duration;

use futures_util::StreamExt;
use sinbrook_client::Client;
use sinbrook_store::config::Config;

use crate::control::{FirmStatus, ProcessState};
use crate::directory::HostDirectory;
use crate::supervisor::Supervisor;

const CONCURRENT_REQUESTS: usize = 8;
const FIRM_TIMEOUT: Duration = Duration::from_secs(2);

/// Returns every firm's metrics with the label `firm`.
pub async fn collect_metrics(supervisor: &Supervisor) -> String {
    let requests = futures_util::stream::iter(supervisor.list_firms()).map(|firm| {
        let directory = supervisor.directory.clone();
        tokio::task::spawn_blocking(move || (firm.id.clone(), read_metrics(&directory, &firm.id, &firm.get_status())))
    });
    let (mut responses, mut families) = (requests.buffer_unordered(CONCURRENT_REQUESTS), BTreeMap::new());
    while let Some(Ok((id, text))) = responses.next().await {
        add_samples(&mut families, &id, &text);
    }
    families.into_values().collect()
}

/// Returns what the host knows about the firm `id`, and the node's own metrics if it answers.
fn read_metrics(directory: &HostDirectory, id: &str, status: &FirmStatus) -> String {
    let request_metrics = || {
        let config = Config::load(&directory.get_firm_path(id)).ok()?;
        let client = Client::new(&config.get_api_url(), &config.read_only_api_token).with_timeout(FIRM_TIMEOUT);
        std::io::read_to_string(client.get_stream("/metrics", &[]).ok()?).ok()
    };
    let node_text = (status.state == ProcessState::Running).then(request_metrics).flatten();
    let own_metrics = [
        ("up", "gauge", "1 if the firm's node has answered", node_text.is_some().into()),
        ("failures_total", "counter", "Processes that have ended by themselves", status.failure_count),
        ("disk_bytes", "gauge", "Size of the firm's files", directory.measure_disk_bytes(id)),
    ];
    let format_metric = |(name, metric_type, help, value)| {
        let name = format!("sinbrook_firm_{name}");
        format!("# HELP {name} {help}\n# TYPE {name} {metric_type}\n{name} {value}\n")
    };
    own_metrics.map(format_metric).concat() + &node_text.unwrap_or_default()
}

/// Adds the samples in `text` to the text of their `families`, because the format keeps each family together.
fn add_samples(families: &mut BTreeMap<String, String>, id: &str, text: &str) {
    let mut comments = String::new();
    for line in text.lines() {
        if line.starts_with('#') {
            comments.extend([line, "\n"]);
        } else if let Some(index) = line.find(['{', ' ']) {
            let (name, rest) = line.split_at(index);
            let rest = rest.strip_prefix('{').map_or_else(|| format!("}}{rest}"), |labels| format!(",{labels}"));
            let family = families.entry(name.into()).or_insert_with(|| select_comments(name, &comments));
            family.extend([name, "{firm=\"", id, "\"", &rest, "\n"]);
            comments.clear();
        }
    }
}

/// Returns the lines of `comments` that describe the family `name`. Those before them are of a family without samples.
fn select_comments(name: &str, comments: &str) -> String {
    comments.split_inclusive('\n').filter(|line| line.split(' ').nth(2) == Some(name)).collect()
}
