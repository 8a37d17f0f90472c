//! Topologies, genesis assembly the files of a node, and damage to its data.

mod archive;
mod damage;
mod files;
mod import;
mod planner;
mod topology;

use std::path::Path;

use interlane_launcher::topology::Topology;

fn read_example() -> Topology {
    Topology::read(&Path::new(env!("CARGO_MANIFEST_DIR")).join("../../deploy/topology.toml")).unwrap()
}

#[track_caller]
fn assert_error<T>(result: Result<T, interlane_launcher::NodeError>, expected: &str) {
    let actual = result.err().map(|error| error.to_string());
    assert!(
        actual.as_ref().is_some_and(|actual| actual.contains(expected)),
        "expected an error with {expected:?}, actual {actual:?}"
    );
}
