//! Lists the commands in `leasehold --help` by task. clap can only list them under one heading.

use clap::Command;
use std::fmt::Write;

const GROUPS: &[(&str, &[&str])] = &[
    ("Try it", &["demo", "up"]),
    ("Set up a cluster", &["certs", "node", "init", "gateway"]),
    ("Read and write rows", &["get", "put", "delete", "scan", "shell", "import", "outcome"]),
    ("Snapshots and the change feed", &["snapshot", "snapshots", "drop-snapshot", "watch", "drop-consumer"]),
    ("Inspect and intervene", &["status", "locks", "dashboard", "scrub", "abort"]),
    ("Grow, shrink and upgrade", &["add-node", "drain-node", "remove-node", "split", "lead-from", "finalize"]),
    ("Back up and restore", &["backup", "restore"]),
    ("Measure and test", &["bench", "chaos", "check"]),
    ("Last resorts, which can LOSE DATA", &["accept-risk", "abandon-range", "abandon-shard", "reopen"]),
];

pub fn grouped(cli: Command) -> Command {
    let (heading, literal) = (cli.get_styles().get_header(), cli.get_styles().get_literal());
    let width = cli.get_subcommands().map(|command| command.get_name().len()).max().unwrap_or(0);
    let mut template = String::from("{about-with-newline}\n{usage-heading} {usage}\n");
    for (task, names) in GROUPS {
        _ = writeln!(template, "\n{heading}{task}:{heading:#}");
        for command in names.iter().filter_map(|name| cli.find_subcommand(name)) {
            let about = command.get_about().unwrap_or_default();
            _ = writeln!(template, "  {literal}{:width$}{literal:#}  {about}", command.get_name());
        }
    }
    _ = write!(template, "\n{heading}Options:{heading:#}\n{{options}}\n\n");
    cli.help_template(template + "`leasehold help COMMAND` shows a command's flags.")
}

#[cfg(test)]
mod tests {
    use super::*;
    use clap::CommandFactory;

    #[test]
    fn every_command_is_in_one_group() {
        let cli = crate::Cli::command();
        let mut commands = Vec::from_iter(cli.get_subcommands().filter(|it| !it.is_hide_set()).map(Command::get_name));
        let mut listed = Vec::from_iter(GROUPS.iter().flat_map(|(_, names)| names.iter().copied()));
        commands.sort();
        listed.sort();
        assert_eq!(listed, commands);
    }

    /// Such a command only says what it would do, unless it is given `--yes`.
    #[test]
    fn the_help_lists_the_commands_that_lose_data_apart() {
        let mut cli = grouped(crate::Cli::command());
        let help = cli.render_help().to_string();
        let (_, rest) = help.split_once("LOSE DATA:\n").unwrap();
        let mut apart = Vec::from_iter(rest.lines().map_while(|line| line.split_whitespace().next()));
        let asks = |command: &&Command| command.get_arguments().any(|arg| arg.get_long() == Some("yes"));
        let mut asking = Vec::from_iter(cli.get_subcommands().filter(asks).map(Command::get_name));
        apart.sort();
        asking.sort();
        assert_eq!(apart, asking);
    }
}
