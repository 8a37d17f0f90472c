//! The subcommands.

mod coordination;
pub mod load;
pub mod prepare;
pub mod run;

use std::path::{Path, PathBuf};

use anyhow::{Context, Result};

use crate::workload::{Overrides, Workload};

/// A workload file and the changes to it.
#[derive(clap::Args)]
pub struct WorkloadArguments {
    /// The workload file, in the format of workloads/README.md.
    #[arg(value_name = "WORKLOAD")]
    path: PathBuf,
    #[command(flatten)]
    overrides: Overrides,
}

impl WorkloadArguments {
    fn load_workload(&self) -> Result<Workload> {
        Workload::load(&self.path, &self.overrides)
    }
}

/// The read replicas that take the wallets' requests.
#[derive(clap::Args)]
struct ReplicaArguments {
    /// A replica of all rollups, http://HOST:PORT, or of one, http://HOST:PORT/CHAIN_ID. Several share the wallets.
    #[arg(long = "replica", value_name = "URL", value_delimiter = ',')]
    urls: Vec<String>,
}

/// Fails before the run, not after it, if the report cannot be written. An earlier run's report is emptied.
fn prepare_report_path(path: &Path) -> Result<()> {
    let result = path.parent().map_or(Ok(()), std::fs::create_dir_all);
    let result = result.and_then(|()| std::fs::write(path, ""));
    result.with_context(|| format!("cannot write the report {}", path.display()))
}
