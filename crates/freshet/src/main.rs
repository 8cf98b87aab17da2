//! The `freshet` command.

mod adopt;
mod allocator;
mod aws;
mod backup;
mod bucket_name;
mod check_store;
mod cli;
mod flags;
mod init;
mod listen;
mod log_queue;
mod log_store;
mod logging;
mod memory_limit;
mod names;
mod rebuild;
mod replace_file;
mod restore;
mod runtime;
mod security;
mod serve;
mod stall;
mod store;
mod text;
mod timing;
mod tokens;
mod traces;
mod verify;

use std::process::ExitCode;

use clap::error::{ContextKind, ContextValue, ErrorKind};
use clap::{CommandFactory, FromArgMatches, Parser, Subcommand};

use crate::logging::ProcessLog;

/// The release and its commit, such as `0.1.0 (67822936)`.
const VERSION: &str = concat!(env!("CARGO_PKG_VERSION"), " (", env!("BUILT_FROM_COMMIT"), ")");

#[derive(Parser)]
#[command(version = VERSION, about, args_conflicts_with_subcommands = true)]
struct Cli {
    #[command(subcommand)]
    command: Option<TopLevelCommand>,
    #[command(flatten)]
    serve: flags::ServeFlags,
}

#[derive(Subcommand)]
enum TopLevelCommand {
    /// Run a node (the default)
    Serve(Box<flags::ServeFlags>),
    /// Create a cluster, unless the database has one, for nodes that run with --must-exist
    Init(flags::LocationFlags),
    #[command(flatten)]
    Client(Box<cli::ClientCommand>),
    /// Make and retire the keys that sign tokens
    #[command(subcommand)]
    Key(tokens::KeyCommand),
    /// Print a signed token that allows some things for some time
    Token(tokens::TokenFlags),
    /// Check every checksum in the bucket and that no stream has a gap, and list what is unreferenced
    Verify(verify::VerifyFlags),
    /// Test that a store behaves as Freshet needs, and measure its latency
    CheckStore(check_store::CheckStoreFlags),
    /// Make a cluster of its own out of a copy of a database and a copy of its bucket
    AdoptCopy(adopt::AdoptCopyFlags),
    /// Give the bucket to its database at a new address, in place of the one at the old address
    AdoptDatabase(flags::LocationFlags),
    /// Write a new database from the bucket alone, with every acknowledged record
    Rebuild(rebuild::RebuildFlags),
    /// Copy a running cluster as it is now to another bucket, or list, check and prune such backups
    Backup(backup::BackupFlags),
    /// Make a new cluster from a backup, or bring some of its streams back into a running one
    Restore(Box<restore::RestoreFlags>),
    /// Print a script that completes this command in a shell
    Completions { shell: clap_complete::Shell },
}

fn main() -> ExitCode {
    let cli = parse().unwrap_or_else(|error| with_better_tip(error).exit());
    let log = match &cli.command {
        None => ProcessLog::start_for_node(cli.serve.log_format),
        Some(TopLevelCommand::Serve(flags)) => ProcessLog::start_for_node(flags.log_format),
        Some(_) => ProcessLog::start_for_command(),
    };
    let outcome = match cli.command {
        None => serve::run(cli.serve, VERSION),
        Some(TopLevelCommand::Serve(flags)) => serve::run(*flags, VERSION),
        Some(TopLevelCommand::Init(flags)) => init::run(flags),
        Some(TopLevelCommand::Key(command)) => command.run(),
        Some(TopLevelCommand::Token(flags)) => flags.run(),
        Some(TopLevelCommand::Verify(flags)) => verify::run(flags),
        Some(TopLevelCommand::CheckStore(flags)) => check_store::run(flags),
        Some(TopLevelCommand::AdoptCopy(flags)) => adopt::copy(flags),
        Some(TopLevelCommand::AdoptDatabase(flags)) => adopt::database(flags),
        Some(TopLevelCommand::Rebuild(flags)) => rebuild::run(flags),
        Some(TopLevelCommand::Backup(flags)) => backup::run(flags),
        Some(TopLevelCommand::Restore(flags)) => restore::run(*flags),
        Some(TopLevelCommand::Client(command)) => return cli::run(*command),
        Some(TopLevelCommand::Completions { shell }) => {
            return cli::print_completions(shell, Cli::command());
        }
    };
    let outcome = outcome.inspect_err(|error| log.log_fatal_error(error));
    log.finish();
    if outcome.is_ok() { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}

fn parse() -> Result<Cli, clap::Error> {
    let given = ignore_false_variables(Cli::command()).try_get_matches()?;
    if let Some(Err(advice)) = given.subcommand_matches("restore").map(restore::check_destination) {
        return Err(clap::Error::raw(ErrorKind::ArgumentConflict, format!("{advice}\n")));
    }
    Cli::from_arg_matches(&given)
}

/// Makes a switch whose variable is `false` count as not given. Clap would count it as given, and so refuse the flags
/// that conflict with it, and ask for those that it requires.
fn ignore_false_variables(command: clap::Command) -> clap::Command {
    let is_false = |arg: &clap::Arg| {
        matches!(arg.get_action(), clap::ArgAction::SetTrue)
            && arg.get_env().and_then(std::env::var_os).is_some_and(|value| value == "false")
    };
    command
        .mut_args(|arg| if is_false(&arg) { arg.env(None) } else { arg })
        .mut_subcommands(ignore_false_variables)
}

/// Replaces the tip for a misplaced flag, as in `freshet --server URL ls`. Otherwise clap would
/// suggest the flag of `serve` that is spelt most like it.
fn with_better_tip(error: clap::Error) -> clap::Error {
    let Some(ContextValue::String(flag)) = error.get(ContextKind::InvalidArg) else { return error };
    let comes_first = std::env::args_os()
        .nth(1)
        .is_some_and(|first| first.to_string_lossy().split('=').next() == Some(flag));
    if !comes_first || !["--server", "--admin", "--token", "--ca", "--json"].contains(&&**flag) {
        return error;
    }
    Cli::command().error(ErrorKind::UnknownArgument, format!("put {flag} after the command"))
}
