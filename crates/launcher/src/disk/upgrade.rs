//! Refuses an upgrade for whose pause of pruning the disk is too small.
//!
//! An earlier release pruned by its own setting. This one prunes only below the floor, which first moves one retention
//! after the network has activated rules version 4 and set a retention.

use std::io;
use std::path::Path;

use interlane_consensus::LOG_DIRECTORY;

use super::estimate::format_bytes;
use super::space::measure_space;
use crate::{NodeError, Settings};

const DEFAULT_PAUSE_MS: u64 = 24 * 3_600_000;
/// Of each directory, the files in use, which no release prunes.
const UNPRUNED_BYTES: u64 = 64 << 20;

fn measure_directory(path: &Path) -> io::Result<u64> {
    match std::fs::read_dir(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(0),
        entries => entries?.map(|entry| Ok(entry?.metadata()?.len())).sum(),
    }
}

/// Returns how much a directory of `size_bytes` grows until the floor moves. The network is `age_ms` old.
fn estimate_growth(size_bytes: u64, retention_ms: u64, pause_ms: u64, age_ms: u64) -> u64 {
    // Earlier releases kept at least a quarter more than their retention.
    let kept_ms = (1.25 * retention_ms as f64).min(age_ms as f64).max(1.0);
    (size_bytes.saturating_sub(UNPRUNED_BYTES) as f64 / kept_ms * (pause_ms as f64 + retention_ms as f64)) as u64
}

/// Reads the sizes in `data_directory`, which an earlier release has written, and changes nothing.
pub(crate) fn check_upgrade_space(data_directory: &Path, settings: &Settings, age_ms: u64) -> Result<(), NodeError> {
    let (pause_ms, mut expected) = (settings.upgrade_pause_ms.unwrap_or(DEFAULT_PAUSE_MS), 0u64);
    let (base, storage) = (settings.base.retention_ms, settings.storage.retention_ms);
    for (name, retention_ms) in [(LOG_DIRECTORY, base), ("base", base), ("batches", storage)] {
        if let Some(retention_ms) = retention_ms.or(settings.retention_ms) {
            let size_bytes =
                measure_directory(&data_directory.join(name)).map_err(NodeError::for_path(data_directory))?;
            expected = expected.saturating_add(estimate_growth(size_bytes, retention_ms, pause_ms, age_ms));
        }
    }
    let (actual, _) = measure_space(data_directory).map_err(NodeError::for_path(data_directory))?;
    require!(
        actual >= expected,
        "this release prunes nothing until one retention after rules version 4 and `interlane change set-history`, so \
         {} needs about {} of free space, but has {}; add space, or set upgrade_pause_ms if those steps follow sooner than \
         {pause_ms} ms after this start. No data has been changed, so the earlier release still runs",
        data_directory.display(),
        format_bytes(expected as f64),
        format_bytes(actual as f64)
    );
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_growth_follows_from_what_the_retention_has_kept() {
        let (size_bytes, hour_ms) = (UNPRUNED_BYTES + 5_000_000_000, 3_600_000);
        assert_eq!(estimate_growth(size_bytes, 4 * hour_ms, 24 * hour_ms, 1000 * hour_ms) / 1_000_000, 28_000);
        assert_eq!(estimate_growth(size_bytes, 4 * hour_ms, 24 * hour_ms, hour_ms) / 1_000_000, 140_000);
        assert_eq!(estimate_growth(UNPRUNED_BYTES, 1, 24 * hour_ms, 0), 0);
    }

    #[test]
    fn only_a_node_that_has_pruned_needs_space_for_the_pause() {
        let directory = tempfile::tempdir().unwrap();
        std::fs::create_dir(directory.path().join("batches")).unwrap();
        // The file is sparse.
        std::fs::File::create(directory.path().join("batches/segment"))
            .unwrap()
            .set_len(UNPRUNED_BYTES + (1 << 20))
            .unwrap();
        let check_space =
            |settings: &str| check_upgrade_space(directory.path(), &toml::from_str(settings).unwrap(), u64::MAX);
        let error = check_space("retention_ms = 1\nupgrade_pause_ms = 1_000_000_000_000").unwrap_err().to_string();
        assert!(error.contains("of free space") && error.contains("upgrade_pause_ms"), "{error}");
        for settings in ["", "base.retention_ms = 1", "retention_ms = 1\nupgrade_pause_ms = 1"] {
            check_space(settings).unwrap();
        }
    }
}
