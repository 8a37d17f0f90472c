//! Reads what earlier releases have cut from the archives, at a damaged value, and kept in `truncated/`.

use std::io;

use bytes::Bytes;
use commonware_cryptography::Crc32;
use interlane_runtime::Directory;

use super::ArchivedValue;
use super::section::CHECKSUM_BYTES;

pub(super) const TRUNCATED_DIRECTORY: &str = "truncated";

/// Returns the values of the archive of `V` that have a correct checksum. It blocks on the disk.
///
/// It tries every offset of a damaged value, whose transactions may imitate another, so the caller must verify each.
pub(super) fn read_truncated_values<V: ArchivedValue>(directory: &Directory, config: &V::Cfg) -> io::Result<Vec<V>> {
    let directory = directory.open_subdirectory(TRUNCATED_DIRECTORY)?.without_damage_reports();
    let (prefix, mut values) = (format!("{}-values.", V::ARCHIVE_NAME), Vec::new());
    for name in directory.list_files()?.iter().filter(|name| name.starts_with(&prefix)) {
        let (bytes, mut offset) = (Bytes::from(directory.read_replaceable_file(name)?.unwrap_or_default()), 0);
        while offset < bytes.len() {
            let (value, length) = decode_first_value(bytes.slice(offset..), config).unzip();
            values.extend(value);
            offset += length.unwrap_or(1);
        }
    }
    Ok(values)
}

/// Returns the value at the start of `bytes`, and its length with the checksum.
fn decode_first_value<V: ArchivedValue>(bytes: Bytes, config: &V::Cfg) -> Option<(V, usize)> {
    let mut rest = bytes.clone();
    let value = V::read_cfg(&mut rest, config).ok()?;
    let length = bytes.len() - rest.len();
    rest.starts_with(&Crc32::checksum(&bytes[..length]).to_be_bytes()).then_some((value, length + CHECKSUM_BYTES))
}
