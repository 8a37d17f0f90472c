//! Classifies fjall's errors, and reports them to the process's [`DiskHealth`].

use std::{error::Error, io, path::PathBuf};

use crate::{DiskHealth, health::is_device_error, is_resource_error};

#[derive(Clone)]
pub(super) struct ErrorReporter {
    /// The store's directory. fjall's errors name no file.
    pub path: PathBuf,
    pub health: DiskHealth,
}

fn find_io_error(error: &fjall::Error) -> Option<&io::Error> {
    std::iter::successors(Some(error as &dyn Error), |&error| error.source()).find_map(|error| error.downcast_ref())
}

impl ErrorReporter {
    /// Whatever the operating system has not refused is a file that fjall cannot find, read or parse.
    pub fn report_read_error(&self, error: fjall::Error) -> io::Error {
        match (&error, find_io_error(&error)) {
            (fjall::Error::Locked, _) => io::Error::other("the data directory is in use by another process"),
            (fjall::Error::Poisoned, _) => self.report_write_error(error),
            (_, Some(cause)) if is_resource_error(cause) => self.health.report_resource_error(&self.path, cause),
            (_, Some(cause)) => self.health.report_damage(&self.path, cause),
            (_, None) => self.health.report_damage(&self.path, error),
        }
    }

    pub fn report_ingestion_error(&self, error: fjall::Error) -> io::Error {
        match find_io_error(&error) {
            Some(cause) => self.health.report_resource_error(&self.path, cause),
            None => self.report_write_error(error),
        }
    }

    /// After one failed write, its own or a background thread's, fjall refuses all others until it is opened again.
    pub fn report_write_error(&self, error: fjall::Error) -> io::Error {
        let cause = find_io_error(&error);
        let description = cause.map_or_else(|| "an earlier write has failed".into(), ToString::to_string);
        let message = format!("cannot write {}: {description}", self.path.display());
        let refusal = cause.filter(|cause| is_resource_error(cause) || is_device_error(cause));
        let refusal = refusal.map(|cause| self.health.report_resource_error(&self.path, cause));
        self.health.report_fatal_write_error(&message);
        refusal.unwrap_or_else(|| io::Error::other(message))
    }
}
