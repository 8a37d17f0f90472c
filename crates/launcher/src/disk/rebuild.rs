//! Moves damaged data out of the way, so that the services fetch it again. Every function blocks on the disk.
//!
//! | Under `damaged/` | Contents |
//! |---|---|
//! | `rebuilding/1` to `rebuilding/3` | What each attempt has set aside since the last rebuild finished |
//! | `rebuilt` | The same, for the last rebuild that has finished |

use std::io;
use std::path::Path;

use borsh::{BorshDeserialize, BorshSerialize};
use interlane_consensus::{LOG_DIRECTORY, set_log_aside};
use interlane_rollup::STATE_DIRECTORY;
use interlane_rpc_types::Role;
use interlane_runtime::{Damage, Directory, STORE_DIRECTORY};
use tracing::warn;

use crate::NodeError;

const DAMAGED_DIRECTORY: &str = "damaged";
const REBUILDING_DIRECTORY: &str = "rebuilding";
const REBUILT_DIRECTORY: &str = "rebuilt";
const REBUILD_MANIFEST: &str = "rebuild.v1";
/// Present once a validator has rebuilt its log in the current attempt.
const REBUILT_LOG_FILE: &str = "rebuilt-log";
/// Damage that returns this often before a rebuild finishes comes from a broken disk.
const MAX_ATTEMPT_COUNT: u32 = 3;
/// The store, and the files that are useless without it. Batches are not among them: their index is derived from them.
const STORE_ENTRIES: [&str; 4] = [STORE_DIRECTORY, "base", "history", STATE_DIRECTORY];

/// How far a node has come in replacing damaged data.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum RebuildStage {
    /// A validator may lack entries or certificates that its peers hold.
    Log,
    /// The node is not ready, which lasts for as long as a peer that it waits for is down.
    Services,
    Finished,
}

/// What to set aside for one damaged file.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(super) struct RebuildPlan {
    description: String,
    entries: Vec<String>,
    file_name: String,
}

#[derive(Default, BorshSerialize, BorshDeserialize)]
struct Rebuild {
    attempt_count: u32,
    /// Present until all of it has been moved.
    plan: Option<RebuildPlan>,
}

impl RebuildPlan {
    pub fn create(data_directory: &Directory, damage: &Damage, replaces_log_with_store: bool) -> Self {
        let path = damage.path.strip_prefix(data_directory.path()).unwrap_or(Path::new(""));
        let mut names = path.iter().map(|name| name.to_string_lossy().into_owned());
        let (entry, file_name) = (names.next().unwrap_or(STORE_DIRECTORY.into()), names.next().unwrap_or_default());
        let mut entries = Vec::from(STORE_ENTRIES.map(String::from));
        // The log replaces damaged entries itself, and recovers from the loss of any one of its other files.
        if entry == LOG_DIRECTORY && !file_name.is_empty() {
            entries = vec![format!("{entry}/{file_name}")];
        } else if entry == STATE_DIRECTORY || (entry != LOG_DIRECTORY && !entries.contains(&entry)) {
            entries = vec![entry];
        } else if entry == LOG_DIRECTORY || replaces_log_with_store {
            entries.push(LOG_DIRECTORY.into());
        }
        Self { description: damage.to_string(), entries, file_name }
    }

    /// Returns whether the plan gives up `name`, an entry of the data directory.
    pub fn includes_entry(&self, name: &str) -> bool {
        self.entries.iter().any(|entry| entry == name)
    }

    /// Records the plan for the next start.
    pub fn schedule(&self, data_directory: &Directory) -> io::Result<()> {
        let directory = open_rebuilding_directory(data_directory)?;
        directory.remove_file(REBUILT_LOG_FILE)?;
        let Rebuild { attempt_count, .. } = directory.read_manifest(REBUILD_MANIFEST)?.unwrap_or_default();
        directory
            .write_manifest(REBUILD_MANIFEST, &Rebuild { attempt_count: attempt_count + 1, plan: Some(self.clone()) })
    }

    fn move_entries(&self, data_directory: &Directory, destination: &Directory) -> io::Result<()> {
        self.entries.iter().try_for_each(|entry| match entry.as_str() {
            LOG_DIRECTORY => set_log_aside(data_directory, destination),
            // Only a lost manifest leaves an earlier attempt's copy in the way.
            _ if data_directory.contains_entry(entry)? => {
                let new_name = entry.replace('/', "-");
                destination.remove_subdirectory(entry)?;
                data_directory.move_entry(entry, destination, &new_name)
            }
            _ => Ok(()),
        })
    }
}

fn open_rebuilding_directory(data_directory: &Directory) -> io::Result<Directory> {
    data_directory.open_subdirectory(DAMAGED_DIRECTORY)?.open_subdirectory(REBUILDING_DIRECTORY)
}

/// Carries out a scheduled plan, and reports a missing subdirectory.
pub(crate) fn prepare_data_directory(data_directory: &Directory, role: Role) -> Result<RebuildStage, NodeError> {
    let convert_error = |error| NodeError::for_path(data_directory.path())(error);
    let is_rebuilding = data_directory.contains_entry(&format!("{DAMAGED_DIRECTORY}/{REBUILDING_DIRECTORY}"));
    let mut stage = RebuildStage::Finished;
    if is_rebuilding.map_err(convert_error)? {
        let directory = open_rebuilding_directory(data_directory).map_err(convert_error)?;
        let lacks_log = role == Role::Base && !directory.contains_entry(REBUILT_LOG_FILE).map_err(convert_error)?;
        stage = if lacks_log { RebuildStage::Log } else { RebuildStage::Services };
        let rebuild: Rebuild = directory.read_manifest(REBUILD_MANIFEST).map_err(convert_error)?.unwrap_or_default();
        if let Rebuild { attempt_count, plan: Some(plan) } = rebuild {
            require!(
                attempt_count <= MAX_ATTEMPT_COUNT,
                "{}, after {MAX_ATTEMPT_COUNT} rebuilds in a row; check or replace the disk, then start the node with \
                 an empty {}",
                plan.description,
                data_directory.path().display()
            );
            let set_aside = || {
                let destination = directory.open_subdirectory(&attempt_count.to_string())?;
                plan.move_entries(data_directory, &destination)?;
                let (cause, destination) = (&plan.description, destination.path().display());
                warn!(cause, entries = ?plan.entries, %destination, "set damaged data aside; rebuilding it");
                metrics::counter!("interlane_data_rebuilds_total").increment(1);
                directory.write_manifest(REBUILD_MANIFEST, &Rebuild { attempt_count, plan: None })
            };
            set_aside().map_err(convert_error)?;
        }
    }
    report_missing_entries(data_directory, role).map_err(convert_error)?;
    Ok(stage)
}

/// The store is created before the directories that it indexes, and the log's directory before the base archive.
fn report_missing_entries(data_directory: &Directory, role: Role) -> io::Result<()> {
    let [store, base, history, state] = STORE_ENTRIES;
    for (required, dependent) in [(store, base), (store, history), (store, state), (LOG_DIRECTORY, base)] {
        if data_directory.contains_entry(dependent)? && !data_directory.contains_entry(required)? {
            data_directory.report_damage(required, format!("the directory is missing, although `{dependent}` exists"));
        }
    }
    if role == Role::Base {
        data_directory.open_subdirectory(LOG_DIRECTORY)?;
    }
    Ok(())
}

/// Ends [`RebuildStage::Log`], also for later starts, after which no peer may be left to confirm that again.
pub(super) fn finish_log_rebuild(data_directory: &Directory) -> io::Result<()> {
    open_rebuilding_directory(data_directory)?.write_file(REBUILT_LOG_FILE, &[])
}

/// Ends the rebuild. What it has set aside replaces what the previous one had.
pub(super) fn finish_rebuild(data_directory: &Directory) -> io::Result<()> {
    remove_rebuilt_copy(data_directory)?;
    let directory = data_directory.open_subdirectory(DAMAGED_DIRECTORY)?;
    directory.move_entry(REBUILDING_DIRECTORY, &directory, REBUILT_DIRECTORY)
}

/// Deletes what the last finished rebuild has set aside.
pub(super) fn remove_rebuilt_copy(data_directory: &Directory) -> io::Result<()> {
    data_directory.remove_subdirectory(&format!("{DAMAGED_DIRECTORY}/{REBUILT_DIRECTORY}"))
}

/// Deletes what the current rebuild has set aside, except a log and its store unless `removes_logs`.
pub(super) fn remove_rebuilding_copies(data_directory: &Directory, removes_logs: bool) -> io::Result<()> {
    for attempt in 1..=MAX_ATTEMPT_COUNT {
        let path = format!("{DAMAGED_DIRECTORY}/{REBUILDING_DIRECTORY}/{attempt}");
        if removes_logs || !data_directory.contains_entry(&format!("{path}/{LOG_DIRECTORY}"))? {
            data_directory.remove_subdirectory(&path)?;
        }
    }
    Ok(())
}
