//! The list of commands in `sinbrook --help`, in groups. Clap has headings only for options.

use clap::Command;
use clap::builder::StyledStr;

/// Each heading with the names of its commands.
const GROUPS: [(&str, &str); 13] = [
    ("Node", "init run page login audit status attention notify"),
    ("Invitations", "invite accept invitations revoke accounts"),
    ("Trustlines", "trustlines trustline limit account close reopen write-off addresses dial connections"),
    ("Invoices", "source import connector exclude invoice credit-note approve dispute release"),
    ("Payments", "announce-payment confirm-payment bank-statement posted-through transfers resolve-transfer"),
    (
        "Payment runs",
        "payment-run payment-runs run-payments payment-file cancel-payment bank-details supplier-accounts approve-account",
    ),
    ("Outbox", "outbox withdraw refusals dismiss"),
    ("Clearing", "clearing set-off finalize default-set-off consent cleared signed-total add-totals splits"),
    (
        "Reports",
        "invoices ageing documents adjustments history holds notices changes statement export exports journal verify",
    ),
    ("Keys", "key block unblock replace-key approve-key"),
    ("Recovery", "recovery recovery-phrase recover backup restore confirm-date"),
    ("Hosting", "host"),
    ("Tests", "demo scenario testnet simulate"),
];

/// The heading of the commands that no group names.
const LAST_HEADING: &str = "Other";

/// Returns `command` with a help text that lists its subcommands by group.
pub fn group_subcommands(command: Command) -> Command {
    let is_grouped = |name: &&str| GROUPS.iter().any(|(_, names)| names.split(' ').any(|other| other == *name));
    let other_names = command.get_subcommands().map(Command::get_name).filter(|name| !is_grouped(name));
    let other_names = Vec::from_iter(other_names).join(" ");
    let (header, literal) = (command.get_styles().get_header(), command.get_styles().get_literal());
    let width = command.get_subcommands().map(|subcommand| subcommand.get_name().len()).max().unwrap_or(0);
    let mut template = String::from("{about-with-newline}\n{usage-heading} {usage}\n");
    for (heading, names) in GROUPS.into_iter().chain([(LAST_HEADING, &*other_names)]) {
        // A build without the feature `testnet` lacks a whole group.
        if names.split(' ').all(|name| command.find_subcommand(name).is_none()) {
            continue;
        }
        template += &format!("\n{header}{heading}:{header:#}\n");
        for name in names.split(' ') {
            let about = command.find_subcommand(name).and_then(Command::get_about).map(StyledStr::to_string);
            template += &format!("  {literal}{name:width$}{literal:#}  {}\n", about.unwrap_or_default());
        }
    }
    template += &format!("\n{header}Options:{header:#}\n{{options}}\n\nSee `sinbrook help COMMAND` for its options.");
    command.help_template(template)
}

#[cfg(test)]
mod tests {
    use clap::CommandFactory;

    use super::*;

    #[test]
    fn help_lists_exactly_the_commands() {
        let command = crate::Arguments::command();
        let help = group_subcommands(command.clone()).render_help().to_string();
        let rows = help.lines().take_while(|line| *line != "Options:").filter_map(|line| line.strip_prefix("  "));
        let mut listed = Vec::from_iter(rows.filter_map(|row| row.split(' ').next()));
        let mut expected = Vec::from_iter(command.get_subcommands().map(Command::get_name));
        listed.sort_unstable();
        expected.sort_unstable();
        assert_eq!(listed, expected);
    }
}
