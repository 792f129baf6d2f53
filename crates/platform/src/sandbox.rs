//! Confines a hosted firm to its own files, with Landlock.

use std::io;
use std::path::{Path, PathBuf};

use landlock::{
    ABI, Access, AccessFs, CompatLevel, Compatible, Ruleset, RulesetAttr, RulesetCreatedAttr, RulesetError, Scope,
    path_beneath_rules,
};

/// An earlier kernel enforces the part that it knows.
const LANDLOCK_VERSION: ABI = ABI::V9;
/// What the resolver, the time zones, the scheduler's statistics and a static program's random numbers need. A rule for
/// one file of `/etc` would end when that is replaced. Landlock denies the memory and descriptors of others in `/proc`.
const SYSTEM_PATHS: [&str; 10] = [
    "/dev/random",
    "/dev/urandom",
    "/etc",
    "/lib",
    "/lib64",
    "/proc",
    "/sys/devices",
    "/sys/fs/cgroup",
    "/usr/lib",
    "/usr/share",
];
/// Symbolic links whose targets may be outside [`SYSTEM_PATHS`].
const SYSTEM_LINKS: [&str; 2] = ["/etc/resolv.conf", "/etc/localtime"];

/// Returns whether the kernel has Landlock 2 (Linux 5.19). Version 1 would deny each move between two directories.
pub fn has_sandbox() -> bool {
    let ruleset = Ruleset::default().set_compatibility(CompatLevel::HardRequirement);
    ruleset.handle_access(AccessFs::from_all(ABI::V2)).and_then(Ruleset::create).is_ok()
}

/// Lets this thread and its later ones open only system files and those in `data_directory`, or beside the target of the
/// link `ledger_path`. They can execute no program, and from Linux 6.12 signal no other process.
pub fn enter_sandbox(data_directory: &Path, ledger_path: &Path) -> io::Result<()> {
    let own_paths = [data_directory.into()].into_iter().chain(find_target_directory(ledger_path));
    let link_paths = SYSTEM_LINKS.iter().filter_map(|link| find_target_directory(Path::new(link)));
    let system_paths = SYSTEM_PATHS.iter().map(PathBuf::from).chain(link_paths);
    let restrict_thread = || -> Result<_, RulesetError> {
        let all_access = AccessFs::from_all(LANDLOCK_VERSION);
        Ruleset::default()
            .handle_access(all_access)?
            .scope(Scope::from_all(LANDLOCK_VERSION))?
            .create()?
            // A new link at `ledger_path` would open another directory at the next start.
            .add_rules(path_beneath_rules(own_paths, all_access & !(AccessFs::Execute | AccessFs::MakeSym)))?
            .add_rules(path_beneath_rules(system_paths, AccessFs::ReadFile | AccessFs::ReadDir))?
            .add_rules(path_beneath_rules(["/dev/null"], AccessFs::ReadFile | AccessFs::WriteFile))?
            .restrict_self()
    };
    has_sandbox().then(restrict_thread).transpose().map(drop).map_err(io::Error::other)
}

fn find_target_directory(link: &Path) -> Option<PathBuf> {
    Some(link.canonicalize().ok()?.parent()?.into())
}
