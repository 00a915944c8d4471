//! What must hold for the flags of every command.

use super::Cli;
use clap::error::{ContextKind, ErrorKind};
use clap::{Arg, Command, CommandFactory};

#[test]
fn no_two_flags_clash() {
    Cli::command().debug_assert();
}

/// clap stops requiring a flag once one that conflicts with it is given. It never stops requiring a group, so a flag
/// that has conflicts is required through a group of its own.
#[test]
fn no_flag_lets_another_go_without_what_it_requires() {
    assert_eq!(waivers(&Cli::command()), [""; 0]);
}

fn waivers(command: &Command) -> Vec<String> {
    let lenient = command.clone().mut_args(|arg| match arg.get_action().takes_values() {
        true => arg.required(false).value_parser(clap::value_parser!(String)),
        false => arg,
    });
    let parse = |flags: &[&Arg]| {
        lenient.clone().no_binary_name(true).try_get_matches_from(flags.iter().copied().flat_map(typed))
    };
    let flags = Vec::from_iter(command.get_arguments().filter(|arg| arg.get_long().is_some()));
    let mut found = Vec::from_iter(command.get_subcommands().flat_map(waivers));
    for &flag in &flags {
        let Some(error) = parse(&[flag]).err().filter(|it| it.kind() == ErrorKind::MissingRequiredArgument) else {
            continue;
        };
        let needed = error.get(ContextKind::InvalidArg).unwrap().to_string();
        let needed = Vec::from_iter(needed.split([' ', '<', '>', '|', ',']).filter(|word| word.starts_with("--")));
        let others = flags.iter().filter(|other| !needed.is_empty() && !needed.contains(&&*typed(other)[0]));
        let waiving = others.filter(|other| parse(&[flag, other]).is_ok());
        found.extend(waiving.map(|other| format!("{command} {} {}", typed(flag)[0], typed(other)[0])));
    }
    found
}

fn typed(flag: &Arg) -> Vec<String> {
    let value = flag.get_action().takes_values().then(|| "1".to_owned());
    [format!("--{}", flag.get_long().unwrap())].into_iter().chain(value).collect()
}
