//! Interrupts a verifier's first start on the files of a release at each of its writes, without any peer.

use std::collections::BTreeSet;
use std::fs;
use std::process::Command;

use super::{ARCHIVE_DIRECTORY, Release};
use crate::program::{Daemon, Workspace, wait_until};

const DATA_DIRECTORY: &str = "devnet/data/verifier-0";
const OPENED_MESSAGE: &str = "opened the stored state";

fn run_tool(workspace: &Workspace, command_line: &str) {
    let (program, arguments) = command_line.split_once(' ').unwrap();
    let status = Command::new(program).args(arguments.split(' ')).current_dir(workspace.get_path("")).status();
    assert!(status.unwrap().success(), "{command_line}");
}

/// Starts the verifier, which appends to the file `log`. The fault occurs only while the file `armed` exists.
fn start_verifier(workspace: &Workspace, fault: &str, operation_index: u32) -> Daemon {
    let log_file = fs::File::options().append(true).create(true).open(workspace.get_path("log")).unwrap();
    let mut command = workspace.create_command("node --config devnet/config/verifier-0.toml");
    command.env("LD_PRELOAD", workspace.get_path("interrupt_write.so")).env("RUST_LOG", "info");
    command.env("DATA_DIRECTORY", workspace.get_path(DATA_DIRECTORY)).env("FAULT", fault);
    Daemon(command.env("OPERATION_INDEX", operation_index.to_string()).stderr(log_file).spawn().unwrap())
}

/// Returns the chain, the block and the root of each state that the verifier has opened, once it has opened both rollups.
fn read_opened_states(workspace: &Workspace) -> Result<BTreeSet<String>, String> {
    let log = fs::read_to_string(workspace.get_path("log")).unwrap();
    assert!(!log.contains("damage") && !log.contains("panicked"), "{log}");
    let states = log.lines().filter_map(|line| Some(line.split_once(OPENED_MESSAGE)?.1.to_owned()));
    Some(BTreeSet::from_iter(states)).filter(|states| states.len() >= 2).ok_or(log)
}

fn has_deleted_old_states(workspace: &Workspace) -> bool {
    fs::read_to_string(workspace.get_path("log")).unwrap().contains("deleted the states in the format")
}

/// Returns the number of faults that have occurred before the end of the migration.
async fn interrupt_migration(fault: &str, operation_step: usize) -> usize {
    let Release { workspace, .. } = &Release::unpack(format!("{ARCHIVE_DIRECTORY}/639ee01.tar.xz").as_ref()).await;
    let source_path = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/operations/upgrade/interrupt_write.c");
    fs::copy(source_path, workspace.get_path("interrupt_write.c")).unwrap();
    run_tool(workspace, "cc -shared -fPIC interrupt_write.c -o interrupt_write.so");
    run_tool(workspace, &format!("cp -R {DATA_DIRECTORY} original"));
    let verifier = start_verifier(workspace, fault, 0);
    let expected = wait_until(async || read_opened_states(workspace)).await;
    assert!(expected.iter().all(|state| !state.contains("number=0 ")), "{expected:?}");
    drop(verifier);

    let [armed_path, triggered_path, log_path] = ["armed", "triggered", "log"].map(|name| workspace.get_path(name));
    for (fault_count, operation_index) in (0..).step_by(operation_step).enumerate() {
        run_tool(workspace, &format!("rm -r {DATA_DIRECTORY} log"));
        run_tool(workspace, &format!("cp -R original {DATA_DIRECTORY}"));
        fs::write(&armed_path, "").unwrap();
        let mut verifier = start_verifier(workspace, fault, operation_index);
        wait_until(async || {
            (triggered_path.exists() || has_deleted_old_states(workspace)).then_some(()).ok_or(operation_index)
        })
        .await;
        if fs::remove_file(&armed_path).is_ok() {
            return fault_count;
        }
        if fault == "kill" {
            verifier.0.wait().unwrap();
            fs::remove_file(&triggered_path).unwrap();
        } else {
            // The verifier must recover by itself. It has finished if the fault came after its last write.
            let has_failed = || fs::read_to_string(&log_path).unwrap().contains("No space left on device");
            wait_until(async || {
                (has_failed() || has_deleted_old_states(workspace)).then_some(()).ok_or(operation_index)
            })
            .await;
            fs::remove_file(&triggered_path).unwrap();
            assert_eq!(
                wait_until(async || read_opened_states(workspace)).await,
                expected,
                "operation {operation_index}"
            );
        }
        drop(verifier);
        fs::remove_file(&log_path).unwrap();
        let _verifier = start_verifier(workspace, fault, 0);
        assert_eq!(wait_until(async || read_opened_states(workspace)).await, expected, "operation {operation_index}");
    }
    unreachable!("the operation indexes do not end")
}

#[tokio::test]
async fn a_migration_survives_a_kill_at_each_write() {
    let fault_count = interrupt_migration("kill", 1).await;
    assert!(fault_count >= 40, "{fault_count} faults");
}

#[tokio::test]
async fn a_migration_survives_a_full_disk() {
    let fault_count = interrupt_migration("full", 3).await;
    assert!(fault_count >= 13, "{fault_count} faults");
}
