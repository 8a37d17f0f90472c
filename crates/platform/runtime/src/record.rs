//! The record of every checksummed log: the payload's length, its seeded XXH3 checksum (8 bytes), and the payload.
//! Integers are little-endian.

use bytes::{Buf, BufMut, Bytes};
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// Records whose length takes `LENGTH_BYTES`, which is at most 8.
pub struct RecordFormat<const LENGTH_BYTES: usize>;

impl<const LENGTH_BYTES: usize> RecordFormat<LENGTH_BYTES> {
    /// The bytes before the payload.
    pub const HEADER_BYTES: usize = LENGTH_BYTES + size_of::<u64>();

    /// Appends the record of `payload`, whose length must fit `LENGTH_BYTES`, to `output`. Returns its checksum.
    pub fn encode_record(payload: &[u8], seed: u64, output: &mut Vec<u8>) -> u64 {
        let checksum = xxh3_64_with_seed(payload, seed);
        output.reserve(Self::HEADER_BYTES + payload.len());
        output.put_uint_le(payload.len() as u64, LENGTH_BYTES);
        output.put_u64_le(checksum);
        output.put_slice(payload);
        checksum
    }

    /// Removes the record at the start of `bytes` if it is complete and intact, and returns its payload and checksum.
    pub fn split_record(bytes: &mut Bytes, seed: u64) -> Option<(Bytes, u64)> {
        let mut header = bytes.get(..Self::HEADER_BYTES)?;
        let end = Self::HEADER_BYTES.checked_add(header.get_uint_le(LENGTH_BYTES).try_into().ok()?)?;
        let checksum = header.get_u64_le();
        let is_intact = xxh3_64_with_seed(bytes.get(Self::HEADER_BYTES..end)?, seed) == checksum;
        is_intact.then(|| (bytes.split_to(end).split_off(Self::HEADER_BYTES), checksum))
    }
}

#[cfg(test)]
mod tests {
    use xxhash_rust::xxh3::xxh3_64;

    use super::*;

    #[test]
    fn records_have_the_stored_layout() {
        // A segment log's checksum has no seed. XXH3 has a separate algorithm for inputs above 240 bytes.
        for payload in [&[][..], &[7; 3], &[7; 300]] {
            let (mut short, mut long, length) = (Vec::new(), Vec::new(), (payload.len() as u64).to_le_bytes());
            RecordFormat::<4>::encode_record(payload, 0, &mut short);
            RecordFormat::<8>::encode_record(payload, 5, &mut long);
            assert_eq!(short, [&length[..4], &xxh3_64(payload).to_le_bytes(), payload].concat());
            assert_eq!(long, [&length, &xxh3_64_with_seed(payload, 5).to_le_bytes(), payload].concat());
        }
    }

    #[test]
    fn only_a_complete_and_intact_record_with_its_seed_is_split_off() {
        let mut record = Vec::new();
        let checksum = RecordFormat::<8>::encode_record(b"payload", 5, &mut record);
        let split_record = |input: &[u8], seed| {
            let mut bytes = Bytes::copy_from_slice(input);
            (RecordFormat::<8>::split_record(&mut bytes, seed), input.len() - bytes.len())
        };
        assert_eq!(split_record(&record.repeat(2), 5), (Some(("payload".into(), checksum)), record.len()));
        assert_eq!(split_record(&record, 6), (None, 0));
        assert_eq!(split_record(&[u8::MAX; 32], 5), (None, 0));
        for index in 0..record.len() {
            let mut altered = record.clone();
            altered[index] ^= 1;
            assert_eq!([split_record(&altered, 5), split_record(&record[..index], 5)], [(None, 0), (None, 0)]);
        }
    }
}
