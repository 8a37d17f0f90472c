//! A log of records in two files that take turns and are overwritten in place.
//!
//! A sync of bytes that a file already has needs no commit of the file system's journal, so it does not wait for other
//! files' writes (journal/decisions/log-storage.md).
//!
//! Each checksum is seeded with the previous one, so what remains of a file's earlier turns never reads as a record.
//! The first record of a file is a generation number and a salt (8 bytes each), then an image of the whole state.

use std::io;
use std::sync::Arc;

use bytes::{Buf, Bytes};
use interlane_runtime::{Directory, File, RecordFormat};

type Format = RecordFormat<4>;

/// A file's turn ends once it holds this much beyond twice the current state.
const MIN_TURN_BYTES: u64 = 2 << 20;
/// Files grow by writing zeros in steps of this size, so that few syncs follow a change of length.
const GROWTH_STEP_BYTES: u64 = 512 << 10;

pub(super) struct WriteAheadLog {
    files: [Arc<dyn File>; 2],
    /// Its parity selects the current file.
    generation: u64,
    /// Distinguishes this process's records from those of an earlier attempt at the same generation.
    salt: u64,
    offset: u64,
    checksum: u64,
    /// False until the first image and after a failed write, because the end of the current file is then unknown.
    can_append: bool,
}

/// Returns the files of the log `name`.
pub(super) fn list_file_names(name: &str) -> [String; 2] {
    [0, 1].map(|parity| format!("{name}-{parity}.wal"))
}

impl WriteAheadLog {
    /// Opens the log `name`, and returns it with the newest image followed by the payloads after that image.
    pub fn open(directory: &Directory, name: &str, salt: u64) -> io::Result<(Self, Vec<Bytes>)> {
        let [even_name, odd_name] = list_file_names(name);
        let files = [directory.open_file(&even_name)?, directory.open_file(&odd_name)?];
        let turns = [read_turn(&*files[0])?, read_turn(&*files[1])?];
        let (generation, payloads) = turns.into_iter().max_by_key(|(generation, _)| *generation).unwrap_or_default();
        Ok((Self { files, generation, salt, offset: 0, checksum: 0, can_append: false }, payloads))
    }

    /// Returns whether the next write must be [`Self::write_image`], for a state of `state_bytes`.
    ///
    /// Consensus waits for an image, so this favors the moment at which the state has just shrunk.
    pub fn needs_image(&self, state_bytes: u64) -> bool {
        !self.can_append || self.offset >= 2 * state_bytes + MIN_TURN_BYTES
    }

    /// Durably replaces every record with `image`. Until that succeeds, the current file stays intact.
    pub fn write_image(&mut self, image: &[u8]) -> io::Result<()> {
        let generation = self.generation + 1;
        (self.offset, self.checksum, self.can_append) = (0, 0, false);
        self.write_record(generation, &[&generation.to_le_bytes(), &self.salt.to_le_bytes(), image].concat())?;
        (self.generation, self.can_append) = (generation, true);
        Ok(())
    }

    /// Durably appends `payload`.
    pub fn append_record(&mut self, payload: &[u8]) -> io::Result<()> {
        self.write_record(self.generation, payload).inspect_err(|_| self.can_append = false)
    }

    fn write_record(&mut self, generation: u64, payload: &[u8]) -> io::Result<()> {
        let file = &self.files[(generation % 2) as usize];
        u32::try_from(payload.len()).map_err(io::Error::other)?;
        let mut record = Vec::new();
        let checksum = Format::encode_record(payload, self.checksum, &mut record);
        let end_offset = self.offset + record.len() as u64;
        if end_offset > file.get_length()? {
            record.resize((end_offset.next_multiple_of(GROWTH_STEP_BYTES) - self.offset) as usize, 0);
        }
        file.write_at(self.offset, &record)?;
        file.sync()?;
        (self.offset, self.checksum) = (end_offset, checksum);
        Ok(())
    }
}

/// Returns the generation of `file` and its intact payloads. A file without an intact image has generation 0.
fn read_turn(file: &dyn File) -> io::Result<(u64, Vec<Bytes>)> {
    // The other file is overwritten next, so what a killed process left in the page cache must be durable first.
    file.sync()?;
    let mut bytes = file.read_at(0, file.get_length()? as usize)?;
    let mut previous_checksum = 0;
    let read_record = || {
        let (payload, checksum) = Format::split_record(&mut bytes, previous_checksum)?;
        previous_checksum = checksum;
        Some(payload)
    };
    let mut payloads: Vec<_> = std::iter::from_fn(read_record).collect();
    let Some(image) = payloads.first_mut() else { return Ok((0, payloads)) };
    let (generation, _salt) = (image.try_get_u64_le()?, image.try_get_u64_le()?);
    Ok((generation, payloads))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn f25_torn_record_or_image_falls_back_to_the_last_synced_state() -> io::Result<()> {
        let temporary = tempfile::tempdir()?;
        let directory = Directory::open(temporary.path())?;
        let read_payloads = || WriteAheadLog::open(&directory, "test", 2).map(|(_, payloads)| payloads);
        let (mut log, _) = WriteAheadLog::open(&directory, "test", 1)?;
        for (image, record) in [(b"a", b"1"), (b"b", b"2")] {
            log.write_image(image)?;
            log.append_record(record)?;
        }
        // The third image has the length of the first, so record 1 directly follows it.
        log.write_image(b"c")?;
        assert_eq!(read_payloads()?, ["c"]);
        let image_end = log.offset;
        log.append_record(b"3")?;
        assert_eq!(read_payloads()?, ["c", "3"]);

        log.files[1].write_at(log.offset - 1, b"?")?;
        assert_eq!(read_payloads()?, ["c"]);
        log.files[1].write_at(image_end - 1, b"?")?;
        assert_eq!(read_payloads()?, ["b", "2"]);
        Ok(())
    }
}
